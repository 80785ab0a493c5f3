package warm

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// joiner copies from a holder whose entries never end.
type joiner struct {
	Warmer
	now   clock.Instant
	asked []protocol.Message
	had   int
}

func newJoiner() *joiner {
	j := &joiner{now: clock.Instant(time.Hour)}
	j.Self, j.Knowledge = "joiner", new(fresh.Knowledge)
	j.Knowledge.Change(func(*fresh.Layout) {})
	j.Send = func(_ placement.NodeID, ask protocol.Message) { j.asked = append(j.asked, ask) }
	j.Take = func(clock.Instant, []protocol.Entry) Taken { return Taken{Had: j.had} }
	j.join()
	return j
}

func (j *joiner) join() {
	holder := placement.Node{ID: "holder", State: placement.Active}
	j.Start(j.now, placement.New([]placement.Node{holder}))
	j.Start(j.now, placement.New([]placement.Node{holder, {ID: j.Self, State: placement.Joining, Seat: 1}}))
	j.Tick(j.now)
	j.now = j.now.Add(delay)
	j.Tick(j.now)
}

// sample answers the last request with copies of which the node has a share already.
func (j *joiner) sample(share float64) {
	ask := j.asked[len(j.asked)-1]
	j.had = int(share * sampleSize)
	reply := &protocol.WarmReply{From: ask.WarmAsk.Cursor, Next: ask.WarmAsk.Cursor + 1, Entries: make([]protocol.Entry, sampleSize)}
	j.Replied(j.now, "holder", protocol.Message{Registration: ask.Registration, WarmReply: reply})
}

func TestANodeThatHasMostOfItsCopiesIsWarmAndCopiesOn(t *testing.T) {
	j := newJoiner()
	if j.sample(0.8); j.Done() {
		t.Error("it is warm though it lacks a fifth")
	}
	if j.sample(0.9); !j.Done() || len(j.asked) != 3 {
		t.Errorf("with nine tenths, warm is %t after %d requests", j.Done(), len(j.asked))
	}
	if j.join(); j.Done() {
		t.Error("the sample outlasted another absence")
	}
	if j.sample(1); !j.Done() {
		t.Error("it is not warm, though that absence cost it nothing")
	}
}

func TestWhatAnUnfinishedScanCopiedIsNoSignOfWarmth(t *testing.T) {
	j := newJoiner()
	j.sample(0)
	j.join()
	if j.sample(1); j.Done() {
		t.Error("it is warm with only the beginning of a scan")
	}
}

func TestHalfOfItsCopiesWillDoWhenTheRestWouldTakeMinutes(t *testing.T) {
	j := newJoiner()
	j.now = j.now.Add(slowReply)
	if j.sample(0.4); j.Done() {
		t.Error("it is warm with less than half")
	}
	j.now = j.now.Add(slowReply)
	if j.sample(0.6); !j.Done() {
		t.Error("it leaves its reads to the others")
	}
}
