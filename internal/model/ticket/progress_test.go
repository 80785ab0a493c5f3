package ticket_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

const second = clock.Instant(time.Second)

var pending = token.Part{Kind: token.Pending, Epoch: 1, Incarnation: token.IncarnationOf(7), Position: wal.Position{Timeline: 1, LSN: 100}, ID: 1<<32 + 8}

func TestAListedCommitResolvesItsTicket(t *testing.T) {
	g, part := ticket.Progress{Run: pending.Incarnation}, pending
	g.List(ticket.Commit{ID: 8, End: 50, Epoch: 2}) // of the transaction that had the id before it wrapped around
	before := g
	g.List(ticket.Commit{ID: 8, End: 200, Epoch: 2})
	if before.End(&part) != wal.Never || before.Resolve(&part) {
		t.Errorf("before its commit, the ticket ends or becomes %+v", part)
	}
	want := pending
	want.Kind, want.End, want.Epoch = token.Committed, 200, 2
	if g.End(&part) != 200 || !g.Resolve(&part) || !reflect.DeepEqual(part, want) {
		t.Errorf("after its commit, the ticket has no end or becomes %+v", part)
	}
	if next := (ticket.Progress{Run: token.IncarnationOf(8)}); next.End(&want) != wal.Never {
		t.Error("the end counts in another run")
	}
}

func TestManyEndOnlyWhenNoneBetweenThemRuns(t *testing.T) {
	many := pending
	many.Kind, many.First = token.Many, pending.ID-4
	for running, want := range map[ticket.ID]bool{many.First - 1: true, many.First: false, many.ID - 1: false, many.ID: false, many.ID + 1: true} {
		s := ticket.Snapshot{Xmin: running, Xmax: many.ID + 2, Running: []ticket.ID{running}, Through: 200}
		if s.Ended(&many) != want {
			t.Errorf("while %d runs, %d to %d have ended: %t", running, many.First, many.ID, !want)
		}
	}
}

func TestASnapshotFromBeforeABackendsCrashEndsNoLaterTicket(t *testing.T) {
	g := ticket.Progress{Run: pending.Incarnation}
	g.Saw(second, &ticket.Snapshot{Xmin: pending.ID + 5, Xmax: pending.ID + 5, Through: 90, Inserted: 300})
	if end := g.End(&pending); end != wal.Never {
		t.Errorf("the ticket ends by %d", end)
	}
	g.Saw(2*second, &ticket.Snapshot{Xmin: pending.ID + 2, Xmax: pending.ID + 2, Through: 200})
	if end := g.End(&pending); end != 200 {
		t.Errorf("after its commit the ticket ends by %d", end)
	}
}

func TestALateSnapshotKeepsNoSettledTicketInTheToken(t *testing.T) {
	g := ticket.Progress{Run: pending.Incarnation}
	g.Saw(second, &ticket.Snapshot{Xmin: pending.ID + 1, Xmax: pending.ID + 1, Through: 200})
	g.Saw(2*second, &ticket.Snapshot{Xmin: pending.ID, Xmax: pending.ID + 1, Running: []ticket.ID{pending.ID}, Through: 200})
	if g.Settle(200); !g.Settled.Ended(&pending) {
		t.Error("the ticket stays")
	}
}

func TestTheLastSnapshotCountsHoweverLongNothingSettles(t *testing.T) {
	g := ticket.Progress{Run: pending.Incarnation}
	const probes = 1000
	for i := range probes + 1 {
		next := pending.ID + 1 - probes + origin.FullXID(i)
		g.Saw(clock.Instant(i)*second, &ticket.Snapshot{Xmin: next, Xmax: next, Through: wal.LSN(i)})
	}
	if end := g.End(&pending); end != probes {
		t.Errorf("the ticket ends by %d", end)
	}
}
