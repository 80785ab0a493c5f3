package ticket

import (
	"slices"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

type (
	// Note is what a primary's database knows of a run that gave tickets.
	Note = origin.TicketNote
	// Page says which of some transactions have committed on a primary.
	Page = origin.StatusPage
)

// PageIDs is how many transactions a Page has.
const PageIDs = origin.PageIDs

// Verdict says whether a database has a ticket's commit.
type Verdict uint8

// The verdicts. Lost and Unfinished call for an alarm only if the notes and the page are newer than the read.
// Otherwise the read waits for newer ones, since the ticket may be of a later run, or have committed since.
const (
	// Lost says that the database lacks the commit.
	Lost Verdict = iota
	// Unfinished says that it lacks the commit so far. The transaction is prepared, and a restore may have undone its commit.
	Unfinished
	// NeedsPage says that the verdict takes the page of the ticket's id.
	NeedsPage
	// Kept says that the database has all that the transaction committed.
	Kept
)

func (v Verdict) String() string { return [...]string{"lost", "unfinished", "needs a page", "kept"}[v] }

// Judge gives the verdict on a part of another run than the primary's. The notes and the page must be of that
// one run of the primary, and the page may be nil.
//
// A part that is lost may have replaced others whose commits survive. So the session must go on with the primary's present position in its place.
func Judge(p *token.Part, notes []Note, page *Page) Verdict {
	hasMark, done := flaw.On(flaw.StatusAlone), false
	for _, n := range notes {
		if hasItsMark(n, p) {
			hasMark, done = true, done || p.ID < n.Done
		}
	}
	switch {
	case !hasMark:
		return Lost // The id may since have gone to another transaction.
	case flaw.On(flaw.ReachAlone), done && !flaw.On(flaw.NoDone):
		return Kept
	case p.Kind == token.Many:
		return Lost // A page does not tell the ids that it stands for from others between them, which may have aborted.
	case !page.Has(p.ID):
		return NeedsPage
	case page.HasCommitted(p.ID):
		return Kept
	case p.ID < page.Final, flaw.On(flaw.FinalPage):
		return Lost
	case flaw.On(flaw.UnfinishedKept):
		return Kept
	}
	return Unfinished
}

func hasItsMark(n Note, p *token.Part) bool {
	return n.Run == runOf(p) && n.Floor < p.Mark() && p.Mark() <= n.Reach
}

// Reaches reports whether the database has a ticket's own run's log up to an end that Progress.End gave during that run.
// The ticket is then Kept, with no need of a page. That holds for all but the run's last few.
func Reaches(p *token.Part, notes []Note, end wal.LSN) bool {
	return slices.ContainsFunc(notes, func(n Note) bool { return hasItsMark(n, p) && end <= n.Reach })
}

// ProofSince returns how new a proof must be to answer a read whose part is Kept and not yet met. pageRead is when
// the page of its verdict came back, or zero. A proof that is only newer than the read will not do:
//
//  1. A prepared transaction's commit is acknowledged, and a failover undoes it.
//  2. The read arrives, and a proof follows.
//  3. The coordinator commits the transaction again, and a page shows that.
func ProofSince[Time ~int64](arrived, pageRead Time) Time {
	if flaw.On(flaw.ProofBeforePage) {
		return arrived
	}
	return max(arrived, pageRead)
}
