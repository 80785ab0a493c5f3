package board

import (
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// maxRunning is how many of a snapshot's running ids the board has room for. Tickets past those go the long way.
const maxRunning = 64

// progress is a ticket.Progress as flat words.
type progress struct {
	run word[token.Incarnation]
	// A commit is listed if it ends at from or later, and then has this epoch. The last ends at to.
	from, to word[wal.LSN]
	epoch    word[keyspace.Epoch]
	// reached is the last snapshot that tracked entries reflect.
	settled, reached snapshot
	commits          [ticket.Slots]struct {
		id  word[origin.XID]
		end word[wal.LSN]
	}
}

type snapshot struct {
	through word[wal.LSN]
	// running has all that ran from xmin up to listedBelow.
	xmin, listedBelow, xmax word[ticket.ID]
	runningCount            count
	running                 [maxRunning]word[ticket.ID]
}

// SetProgress replaces what the record has of tickets. Anew says that the progress does not go on from the last one.
func (r *Record) SetProgress(g *ticket.Progress, reached *ticket.Snapshot, anew bool) {
	p := &r.progress
	p.run.set(g.Run)
	p.settled.set(g.Settled)
	p.reached.set(reached)
	if anew && p.to.get() != 0 {
		for i := range p.commits {
			p.commits[i].end.set(0)
		}
		p.to.set(0)
	}
	if len(g.Commits) == 0 {
		return
	}
	posted := len(g.Commits)
	for posted > 0 && g.Commits[posted-1].End > p.to.get() {
		posted--
	}
	for _, c := range g.Commits[posted:] {
		slot := &p.commits[ticket.Slot(c.ID)]
		slot.id.set(c.ID)
		slot.end.set(c.End)
	}
	p.from.set(g.Commits[0].End)
	p.to.set(g.Commits[len(g.Commits)-1].End)
	p.epoch.set(g.Commits[0].Epoch)
}

var noSnapshot ticket.Snapshot

func (s *snapshot) set(to *ticket.Snapshot) {
	if to == nil {
		to = &noSnapshot
	}
	running, listedBelow := to.Running, to.Xmax
	if len(running) > maxRunning {
		running, listedBelow = running[:maxRunning], slices.Min(running[maxRunning:])
	}
	s.through.set(to.Through)
	s.xmin.set(to.Xmin)
	s.listedBelow.set(listedBelow)
	s.xmax.set(to.Xmax)
	s.runningCount.set(len(running))
	for i, id := range running {
		s.running[i].set(id)
	}
}

// ended is ticket.Snapshot.Ended, if the board has enough to tell.
func (s *snapshot) ended(part *token.Part) (ended, known bool) {
	id := part.ID
	switch {
	case s.through.get() < part.Mark():
		return false, true
	case id < s.xmin.get():
		return true, true
	case id >= s.listedBelow.get():
		return false, id >= s.xmax.get()
	}
	for i := range s.runningCount.upTo(maxRunning) {
		if s.running[i].get() == id {
			return false, true
		}
	}
	return true, true
}

// end returns how far the log has a ticket's transaction, or Never if the board cannot tell. It resolves the ticket if it can.
// The position is that of ticket.Progress.End, or a later one if neither has settled.
func (p *progress) end(part *token.Part) wal.LSN {
	if part.Incarnation != p.run.get() || part.Kind == token.Many {
		return wal.Never
	} else if part.Kind == token.Committed {
		return part.End
	}
	if ended, known := p.settled.ended(part); !known {
		return wal.Never
	} else if ended {
		return p.settled.through.get()
	}
	slot := &p.commits[ticket.Slot(origin.XID(part.ID))]
	if c := (ticket.Commit{ID: slot.id.get(), End: slot.end.get(), Epoch: p.epoch.get()}); c.End >= p.from.get() && c.Resolve(part) {
		return c.End
	}
	if ended, _ := p.reached.ended(part); ended {
		return p.reached.through.get()
	}
	return wal.Never
}
