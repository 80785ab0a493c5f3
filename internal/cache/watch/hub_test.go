package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/watching"
	"github.com/freshet/freshet/internal/protocol"
)

// The simulator has the tests of the promise. These are of the hub's bounds.

// rig is a hub whose reads all get one row, or all miss.
type rig struct {
	*Hub
	now     clock.Instant
	row     string
	tries   int
	waiting []cache.Caller
	urgent  int
	missed  []string
	// connection is that of the next calls.
	connection int

	calls   map[string]uint64
	replies []Reply
	told    map[read.Status]int
	// heard counts the events of each key.
	heard map[string]int
}

func newRig(bytes int64) *rig {
	r := &rig{now: clock.Instant(time.Hour), row: "{}", calls: map[string]uint64{}, told: map[read.Status]int{}, heard: map[string]int{}}
	empty := cache.New(cache.Options{Memory: memory.NewSeeded(1<<16, 1)})
	r.Hub = New(Options{Cache: empty, Reader: r, Wake: func() {}, Bytes: bytes})
	return r
}

func (r *rig) Try(_ *cache.Read, answer *cache.Answer) bool {
	r.tries++
	*answer = cache.Answer{Status: read.Found, Row: []byte(r.row), FreshUntil: r.now.Add(protocol.Usable)}
	return r.row != ""
}

func (r *rig) Await(_ clock.Instant, miss *cache.Read, _ clock.Instant, caller cache.Caller) {
	r.missed = append(r.missed, string(miss.Key))
	if r.waiting = append(r.waiting, caller); !miss.Asker.Background {
		r.urgent++
	}
}

// call adds so many watches to a set, and then lets the hub do all that is due.
func (r *rig) call(set string, watches int) {
	call := &Call{Set: Name{Connection: r.connection, Chosen: set}, Sequence: r.calls[set], Reply: func(reply Reply) { r.replies = append(r.replies, reply) }}
	call.Encode = func(dst []byte, e *watching.Event) []byte {
		r.told[e.Status]++
		r.heard[string(e.Key)]++
		return append(append(dst, 0), e.Text...)
	}
	for i := range watches {
		call.Entries = append(call.Entries, watching.Entry{ID: watching.ID(call.Sequence<<32 + uint64(i)), Key: fmt.Append(nil, set+":", i)})
	}
	r.calls[set]++
	r.Call(call)
	r.pass(0)
}

func (r *rig) pass(d time.Duration) {
	for end := r.now.Add(d); ; {
		next := r.Step(r.now)
		if r.now = min(max(next, r.now), end); next > end {
			return
		}
	}
}

func TestAGreedySetIsRefusedAndLeavesRoomForAnother(t *testing.T) {
	const limit = 1 << 20
	r := newRig(limit)
	r.call("greedy", 10_000)
	greedy, bytes := r.Size()
	if refused := r.told[read.Elsewhere]; greedy == 0 || greedy+refused != 10_000 || bytes > limit || !strings.Contains(string(r.replies[0].Events), noRoom) {
		t.Fatalf("%d watches take %d bytes, and %d were refused", greedy, bytes, refused)
	}
	r.call("modest", 100)
	if all, _ := r.Size(); all != greedy+100 {
		t.Errorf("the second set got %d watches", all-greedy)
	}
	r.pass(forgetAfter)
	if watches, bytes := r.Size(); watches != 0 || bytes != 0 {
		t.Errorf("sets with no calls still have %d watches in %d bytes", watches, bytes)
	}
	if r.call("modest", 0); r.replies[len(r.replies)-1].Refusal == "" {
		t.Error("a forgotten set was taken up again, without its watches")
	}
}

func TestASetWhoseClientFallsBehindHoldsLittleAndGetsNoLease(t *testing.T) {
	r := newRig(0)
	r.call("slow", 1000)
	for r.told[read.Found] < 1000 {
		r.call("slow", 0)
	}
	_, before := r.Size()
	changedAt := r.now
	r.row = strings.Repeat("x", 10_000)
	r.pass(3 * time.Second)
	if _, bytes := r.Size(); bytes-before > 2*replyBytes {
		t.Errorf("untold changes take %d bytes", bytes-before)
	}
	for r.told[read.Found] < 1990 {
		if r.call("slow", 0); r.replies[len(r.replies)-1].Lease > changedAt.Add(protocol.Bound) {
			t.Fatalf("the lease was renewed with %d changes untold", 2000-r.told[read.Found])
		}
	}
}

func TestAStepReadsOnlyAFewOfALargeSet(t *testing.T) {
	r := newRig(0)
	r.call("large", 20_000)
	r.call("large", 0)
	r.now, r.tries = r.now.Add(roundInterval), 0
	if next := r.Step(r.now); r.tries == 0 || r.tries > 2*stepWork || next > r.now {
		t.Errorf("one step made %d reads, and the next is due in %v", r.tries, next.Sub(r.now))
	}
}

func TestMissesWaitInTheBackgroundAndAFewAtATime(t *testing.T) {
	r := newRig(0)
	r.row = ""
	r.call("cold", 5000)
	for r.told[read.Absent] < 5000 {
		if len(r.waiting) == 0 || len(r.waiting) > shardAsks || r.urgent > 0 {
			t.Fatalf("after %d answers, %d reads wait, and %d were not in the background", r.told[read.Absent], len(r.waiting), r.urgent)
		}
		for _, caller := range r.waiting {
			caller.Answer(cache.Answer{Status: read.Absent, FreshUntil: r.now.Add(protocol.Usable)})
		}
		r.waiting = nil
		r.call("cold", 0)
	}
}

func TestAChangedKeysMissGoesAheadOfAColdStart(t *testing.T) {
	r := newRig(0)
	r.call("warm", 1)
	r.row = ""
	r.call("cold", 1000)
	r.hint([]origin.Commit{{Changes: []origin.Change{{Key: "warm:0"}}}})
	r.pass(0)
	r.waiting[0].Answer(cache.Answer{Status: read.Elsewhere})
	if r.pass(0); r.missed[len(r.missed)-1] != "warm:0" {
		t.Errorf("the next read was of %s", r.missed[len(r.missed)-1])
	}
}

func TestOnlyTroubleThatAnotherNodeMayNotHaveHandsAWatchBack(t *testing.T) {
	for cause, want := range map[read.Cause]int{read.ShardProblem: 1000, read.OriginLimit: 0} {
		r := newRig(0)
		r.call("set", 1000)
		r.row = ""
		for range 30 {
			r.call("set", 0)
			r.pass(100 * time.Millisecond)
			if len(r.waiting) > 0 {
				r.waiting[0].Answer(cache.Answer{Status: read.Refused, Cause: cause, Reason: "trouble"})
				r.waiting = r.waiting[1:]
			}
		}
		if r.told[read.Refused] < 1000 || r.told[read.Elsewhere] != want {
			t.Errorf("%v: the events were %v", cause, r.told)
		}
	}
}

func TestOneConnectionsSetsTakeAtMostHalfOfTheRoom(t *testing.T) {
	const limit = 1 << 20
	r := newRig(limit)
	r.connection = 1
	for set := range 20 {
		r.call(fmt.Sprint("set", set), 200)
	}
	var broken error
	if _, bytes := r.Size(); bytes > limit*6/10 {
		broken = fmt.Errorf("one connection has %d bytes of %d", bytes, limit)
	}
	knownbug.Expect(t, "V804", broken)
}

// Each reply has room for one row, and the old watch's row changes before each call.
func TestNewWatchesAndABusyLargeRowTakeTurns(t *testing.T) {
	const replies = 20
	r := newRig(0)
	r.call("set", 1)
	change := func(version int) {
		r.row = fmt.Sprint(version, strings.Repeat("x", replyBytes))
		r.hint([]origin.Commit{{Changes: []origin.Change{{Key: "set:0"}}}})
	}
	for version := range replies {
		change(version)
		r.pass(0)
		change(-version - 1) // This turn finds no room.
		r.pass(0)
		if version == 0 {
			r.call("set", 100)
		} else {
			r.call("set", 0)
		}
	}
	if busy, others := r.heard["set:0"], len(r.heard)-1; min(busy, others) < replies/3 {
		t.Errorf("the busy row had %d events, and %d new watches had one", busy, others)
	}
}
