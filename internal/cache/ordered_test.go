package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// A stock client's replies are in order, so one held read would hold up those of healthy shards.
func TestAnOrderedReadThatWillBeSlowIsRefusedAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		proofs        protocol.Proofs
		guard         bool
		mode          Mode
		ordered, wait bool
	}{
		"a miss of a healthy shard":     {protocol.Flowing, true, Bounded, true, true},
		"a miss with no proof":          {protocol.Expired, true, Bounded, true, false},
		"a miss with no guard":          {protocol.Flowing, false, Bounded, true, false},
		"a miss with an aging proof":    {protocol.Stalled, true, Bounded, true, true},
		"a strict read, proofs stalled": {protocol.Stalled, true, Strict, true, false},
		"a read that holds up no other": {protocol.Expired, true, Bounded, false, true},
	} {
		c := newLateFeed()
		c.report.Proofs, c.report.Guard, c.report.Problem = test.proofs, test.guard, "the reason"
		c.hear(nil, nil)
		var h heard
		c.Await(c.now, &Read{Key: []byte("t:3"), Mode: test.mode, Ordered: test.ordered, Arrived: c.now}, c.now.Add(time.Second), &h)
		if waits := len(h.answers) == 0; waits != test.wait || !waits && (h.answers[0].Status != Refused || h.answers[0].Reason != "shard 0: the reason") {
			t.Errorf("%s got %+v", name, h.answers)
		}
	}
}

func TestAnOrderedReadStopsWaitingWhenTheProofsDo(t *testing.T) {
	c := newLateFeed()
	c.hear(nil, nil)
	var h heard
	c.Await(c.now, &Read{Key: []byte("t:3"), Ordered: true, Arrived: c.now}, c.now.Add(time.Second), &h)
	c.now, c.report.Proofs = c.now.Add(retryInterval), protocol.Stalled
	c.hear(nil, nil)
	if c.Tick(c.now); len(h.answers) != 1 || h.answers[0].Status != Refused {
		t.Errorf("got %+v", h.answers)
	}
}

func TestAfterADropTheMostReadKeysAreWantedMost(t *testing.T) {
	c, _ := twoTables()
	for range 100 {
		c.Try(&Read{Key: []byte("t:1"), Arrived: c.now}, new(Answer))
	}
	c.alter(130, func(c *origin.Catalog) { c.Tables[0].Version.Shape++ })
	weight := func(key string) uint8 {
		c.Await(c.now, &Read{Key: []byte(key), Arrived: c.now}, c.now.Add(time.Second), new(heard))
		return c.wanted.Weight
	}
	if hot, cold := weight("t:1"), weight("t:0"); hot < cold+6 {
		t.Errorf("a key that was read 100 times weighs %d, and an unread one %d", hot, cold)
	}
}

func TestASickShardHoldsFewReads(t *testing.T) {
	for proofs, want := range map[protocol.Proofs]int{protocol.Flowing: maxWaiters, protocol.Stalled: maxStalled, protocol.Expired: maxHopeless} {
		c := newLateFeed()
		c.report.Proofs = proofs
		c.hear(nil, nil)
		var h heard
		const reads = maxWaiters + 1
		for i := range reads {
			c.Await(c.now, &Read{Key: fmt.Append(nil, "t:", 3+i), Arrived: c.now}, c.now.Add(time.Second), &h)
		}
		if held := reads - len(h.answers); held != want {
			t.Errorf("with proofs in state %d it holds %d reads, want %d", proofs, held, want)
		}
	}
}

func TestFloodsOfMissesLeaveRoomToWait(t *testing.T) {
	c := newLateFeed()
	c.hear(nil, nil)
	id := 3
	held := func(waiting int) bool {
		var h heard
		id++
		c.Await(c.now, &Read{Key: fmt.Append(nil, "t:", id), Arrived: c.now, Waiting: waiting}, c.now.Add(time.Second), &h)
		return len(h.answers) == 0
	}
	for range 4 {
		for waiting := 0; held(waiting); {
			waiting++
		}
	}
	if !held(100) {
		t.Error("a client with few reads waiting is turned away")
	}
}
