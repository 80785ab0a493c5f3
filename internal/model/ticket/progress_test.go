package ticket_test

import (
	"testing"

	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/wal"
)

const run = 7

var pending = ticket.Part{Kind: ticket.Pending, Epoch: 1, Run: run, Mark: 100, ID: 1<<32 + 8}

func TestAListedCommitMeetsAndResolvesItsPartUntilItSettles(t *testing.T) {
	g := ticket.NewProgress(run)
	g.Apply(150, 1, nil)
	if next, stays := g.Next(pending); g.Meets(&pending) || g.KnowsMoves(&pending) || !stays || next != pending {
		t.Errorf("before its commit, the part is met or becomes %+v", next)
	}
	g.Apply(300, 3, []ticket.Commit{{ID: 8, End: 200, Epoch: 2}})
	want := pending
	want.Kind, want.End, want.Epoch = ticket.Committed, 200, 2
	if next, _ := g.Next(pending); !g.Meets(&pending) || next != want {
		t.Errorf("after its commit, the part is not met or becomes %+v", next)
	}
	g.Settle(200)
	if _, stays := g.Next(want); stays {
		t.Error("the part outlasts its settling")
	}
}

func TestAReplicasLaterSnapshotKeepsNoSettledPartInTheToken(t *testing.T) {
	g := ticket.NewProgress(run)
	g.Saw(ticket.Snapshot{Xmin: pending.ID - 1, Xmax: pending.ID + 1, Running: []ticket.ID{pending.ID - 1}, Primary: true, Through: 200})
	g.Saw(ticket.Snapshot{Xmin: pending.ID - 1, Xmax: pending.ID + 1, Through: 200})
	g.Apply(200, 1, nil)
	g.Settle(200)
	if _, stays := g.Next(pending); stays {
		t.Error("the part stays")
	}
}

func TestTheLastSnapshotCountsHoweverLongNothingSettles(t *testing.T) {
	g := ticket.NewProgress(run)
	const probes = 1000
	for i := range ticket.ID(probes + 1) {
		next := pending.ID + 1 - probes + i
		g.Saw(ticket.Snapshot{Xmin: next, Xmax: next, Primary: true, Through: wal.LSN(i)})
	}
	for through, want := range []bool{probes - 1: false, probes: true} {
		if g.Apply(wal.LSN(through), 1, nil); g.Meets(&pending) != want {
			t.Errorf("at %d the part is met: %t", through, !want)
		}
	}
}
