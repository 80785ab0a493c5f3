package lineage

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Unlisted is what a read waits for while the node knows no end of a ticket's transaction. It lies beyond any log.
// Unlike Never it says that the feed is worth waiting for, and that the ticket is of the primary that the node follows.
const Unlisted = wal.Never - 1

// Tickets is what a node knows of one shard's.
type Tickets struct {
	// Present is of the run that the node follows, and Previous of the one before.
	Present, Previous ticket.Progress
	// Restarts counts the times that Present began anew.
	Restarts int
	// Ended has the present primary's notes of earlier runs, or is nil until they come. They still held at some time after Seen.
	Ended *protocol.EndedRuns
	Seen  clock.Instant
	// Pages are that primary's.
	Pages []Page
	// ByReplicas is the last horizon that may lack the primary's word.
	ByReplicas clock.Instant
	// Epoch is that of the facts under which the feed was applied.
	Epoch keyspace.Epoch
}

// Page is a page of statuses that was read between two instants.
type Page struct {
	*ticket.Page
	Asked, Read clock.Instant
}

// Page returns the one that has an id, or the zero Page.
func (k *Tickets) Page(id ticket.ID) Page {
	if i := slices.IndexFunc(k.Pages, func(p Page) bool { return p.Has(id) }); i >= 0 {
		return k.Pages[i]
	}
	return Page{Page: k.Ended.Page(id)}
}

// OfPresentRun reports whether a ticket is of the run whose transactions the node is following.
func (v *Log) OfPresentRun(part *token.Part) bool {
	return part.Incarnation == v.Lineage.Current && part.Incarnation == v.Tickets.Present.Run
}

// hasNotes reports whether Tickets.Ended is of the primary that the node follows.
func (v *Log) hasNotes() bool {
	return v.Tickets.Ended != nil && token.IncarnationOf(v.Tickets.Ended.Booted) == v.Lineage.Current
}

// endInOwnRun returns where the log of an earlier run had a ticket's transaction end, if the database is known to have that much. Otherwise it returns Never.
func (v *Log) endInOwnRun(part *token.Part) wal.LSN {
	end := wal.Never
	if part.Kind == token.Committed {
		end = part.End
	} else if part.Incarnation == v.Tickets.Previous.Run {
		end = v.Tickets.Previous.End(part)
	}
	if v.hasNotes() && ticket.Reaches(part, v.Tickets.Ended.Notes, end) {
		return end
	}
	return wal.Never
}

// Asks returns how far a read must reflect the log for a part that is familiar.
func (v *Log) Asks(part *token.Part) wal.LSN {
	if !part.IsTicket() {
		return part.Asks()
	}
	end := wal.Never
	if v.Tickets.Present.Run == v.Lineage.Current {
		end = v.Tickets.Present.End(part)
	}
	if part.Incarnation != v.Lineage.Current {
		return min(end, v.endInOwnRun(part))
	}
	return min(end, Unlisted)
}

// HasListed reports whether a ticket's end is that of a commit which this run's feed has listed. Such a commit ran no DDL,
// so a probe that found its end has seen every change of the catalog that the session can have made.
func (v *Log) HasListed(part *token.Part) bool {
	resolved := *part
	return part.IsTicket() && v.OfPresentRun(part) && (part.Kind == token.Committed || v.Tickets.Present.Resolve(&resolved))
}

// verdict judges a ticket of an earlier run, once the node has the notes.
func (v *Log) verdict(part *token.Part) (ticket.Verdict, Page) {
	if v.endInOwnRun(part) != wal.Never {
		return ticket.Kept, Page{}
	}
	notes := v.Tickets.Ended.Notes
	if verdict := ticket.Judge(part, notes, nil); verdict != ticket.NeedsPage {
		return verdict, Page{}
	}
	page := v.Tickets.Page(part.ID)
	return ticket.Judge(part, notes, page.Page), page
}

// judgeEnded is Judge for a ticket of another run than the present one. Nothing is inferred: only the database's word keeps it.
func (v *Log) judgeEnded(part *token.Part, arrived clock.Instant) Fate {
	g := &v.Lineage
	if v.Disowns(part) {
		f, _ := v.infer(part, arrived)
		return f
	} else if !v.hasNotes() {
		return Doubtful
	}
	gone := LostIf(v.Confirmed(arrived) && v.Tickets.Seen >= arrived)
	verdict, page := v.verdict(part)
	switch {
	case g.hasReplaced(part), !v.isOwnDatabase(part), verdict == ticket.Lost:
		return gone
	case verdict == ticket.Kept:
		return Familiar
	case verdict == ticket.Unfinished && page.Asked >= arrived:
		return gone
	}
	return Doubtful
}

// hasReplaced reports whether the node has seen a dump restored over what a part stands for. The notes may not show that yet.
func (g *Lineage) hasReplaced(part *token.Part) bool {
	r := g.find(part)
	return part.Position.LSN < g.floor() || (r != nil && part.Position.LSN < r.floor)
}

// isOwnDatabase reports whether a ticket was given in the database that has the notes, or in one that was upgraded to it.
// Another database of the same server shares the run's name and the statuses.
func (v *Log) isOwnDatabase(part *token.Part) bool {
	g := &v.Lineage
	n := g.noteOf(part.Incarnation)
	return !g.namesDatabase(part) || g.MadeIn(v.History.System, part) || (n >= 0 && g.notes[n].Upgraded)
}

// pastItsLog reports whether the present primary has less log than it must have had when it gave a writer's part.
// A ticket's mark need not be flushed before its commit is.
func (v *Log) pastItsLog(part *token.Part) bool {
	held := v.Lineage.progress.Held
	if part.IsTicket() {
		return part.End > held || part.Mark() > max(held, v.Tickets.Present.Inserted)
	}
	return part.Asks() > held
}

// Resolve adds its commit's end to a ticket, and reports whether it could.
func (v *Log) Resolve(part *token.Part, arrived clock.Instant) bool {
	if part.Kind != token.Pending || !v.OfPresentRun(part) {
		return false
	}
	f, _ := v.Judge(part, arrived)
	return f == Familiar && v.Tickets.Present.Resolve(part)
}

// PageFor returns the request for the page that the verdict on a ticket of an earlier run awaits, or nil.
func (v *Log) PageFor(part *token.Part, arrived clock.Instant) *protocol.PageRequest {
	if !v.hasNotes() {
		return nil
	}
	switch verdict, page := v.verdict(part); {
	case verdict == ticket.NeedsPage:
		return &protocol.PageRequest{Booted: v.Tickets.Ended.Booted, Number: part.ID.Page()}
	case verdict == ticket.Unfinished && page.Asked < arrived:
		return &protocol.PageRequest{Booted: v.Tickets.Ended.Booted, Number: part.ID.Page(), Since: arrived}
	}
	return nil
}

// ProofSince returns how new a proof must be to answer a ticket, for a read that arrived at an instant.
func (v *Log) ProofSince(part *token.Part, arrived clock.Instant) clock.Instant {
	if !v.hasNotes() || part.Incarnation == v.Lineage.Current {
		return arrived
	}
	_, page := v.verdict(part)
	return ticket.ProofSince(arrived, page.Read)
}
