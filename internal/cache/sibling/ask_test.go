package sibling

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

func TestAMissWaitsOnlyForAnOwnerThatMayHaveMore(t *testing.T) {
	m := placement.NewWithCopies([]placement.Node{
		{ID: "a", State: placement.Active}, {ID: "b", State: placement.Active}, {ID: "c", State: placement.Active},
	}, placement.All)
	now := clock.Instant(time.Hour)
	var sent []protocol.Message
	owner := m.Nodes[m.Serving(0)[0]].ID
	s := &Siblings{Self: m.Nodes[m.Serving(0)[2]].ID, Memory: memory.New(1 << 20)}
	s.Send = func(_ placement.NodeID, message protocol.Message) { sent = append(sent, message) }
	s.Configure(m)
	// miss has the owner answer any hop with the entry, which may be nil.
	miss := func(after time.Duration, timely bool, entry *protocol.Entry) (waited bool) {
		now, sent = now.Add(after), nil
		waited = s.Seek(now, new(Search), 0, 0, "t:1", 0, timely) != 0
		for _, message := range sent {
			s.Heard(now, owner, &protocol.HopReply{Sent: now, Key: "t:1", Entry: entry, CaughtUp: message.Hop.CatchUp}, nil)
		}
		return waited
	}

	for i := range levelAfter {
		if !miss(time.Millisecond, true, nil) {
			t.Fatalf("the owner was skipped after only %d empty replies", i)
		}
	}
	if miss(time.Millisecond, true, nil) || len(sent) > 0 {
		t.Error("an owner that has nothing new was asked")
	}
	if !miss(time.Millisecond, false, nil) {
		t.Error("the owner was skipped under a late feed, when it may have a newer fill")
	}
	if miss(levelGap, true, nil) || len(sent) != 1 || !sent[0].Unawaited {
		t.Error("the node did not catch up in passing")
	}
	if !miss(levelFor, true, nil) {
		t.Error("the owner was skipped long after the node last caught up")
	}
	if miss(levelGap, true, &protocol.Entry{Key: "t:1"}); !miss(time.Millisecond, true, nil) {
		t.Error("the owner was skipped after it had an entry that the node lacked")
	}
}
