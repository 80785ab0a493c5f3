package origin

import (
	"slices"

	"github.com/freshet/freshet/internal/model/wal"
)

// These are what a primary tells of tickets. Package ticket has the rules that use them.

// FullXID is a transaction's id with its epoch, as pg_current_xact_id returns it. It never wraps around.
type FullXID uint64

// RunName names one run of a primary, from its start to its stop, as a ticket does.
type RunName uint32

// RunNames is how many names of runs there are.
const RunNames = 1 << 30

// RunOf names the run that started at an instant. The SQL function freshet.ticket_head does the same.
func RunOf(booted ServerTime) RunName { return RunName(uint64(booted) % RunNames) }

// TicketNote is what a primary's database knows of a run that gave tickets, as freshet.ticket_notes returns it.
// That leaves out the runs from before a restored dump or a pg_resetwal. A backend's crash gives a run a second note.
type TicketNote struct {
	Run RunName
	// The database has the run's log up to Reach. A restored dump has discarded what the run wrote up to Floor.
	Floor, Reach wal.LSN
	// Every id below Done had ended within the log that the database has.
	Done FullXID
}

// Tickets is what a primary knows of the tickets of the runs before its own.
type Tickets struct {
	Notes []TicketNote
	// Pages are read only while the shard owns no bucket, and so may be removed: see PagesToKeep.
	Pages []StatusPage
}

// PagesToKeep returns the numbers of the pages that judge a removed shard's tickets, given an id past all of theirs.
// A run's tickets lie within a page's length of its Done, unless a transaction had been open for that many others when it ended.
func PagesToKeep(notes []TicketNote, next FullXID) (numbers []uint64) {
	for _, n := range notes {
		numbers = append(numbers, n.Done.Page(), min(n.Done+PageIDs, max(next, n.Done)).Page())
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// PagePermit is the origin limit's leave to read one StatusPage. A member that gets to it after Void does not.
type PagePermit struct {
	Number uint64
	Void   ServerTime
}

// PageIDs is how many transactions a StatusPage has.
const PageIDs = 1 << 15

// StatusPage says which of some transactions have committed on a primary, as freshet.ticket_page returns it.
type StatusPage struct {
	Number uint64
	// Run is the primary's. The page says nothing of any other run's database, in which the ids may be those of other transactions.
	Run RunName
	// Ids from Final on may still commit.
	Final FullXID
	// Committed has a bit for each id, the highest bit first.
	Committed []byte
}

// Page returns the number of the page that has the id.
func (id FullXID) Page() uint64 { return uint64(id) / PageIDs }

// Has reports whether a page, which may be nil, is that of an id.
func (p *StatusPage) Has(id FullXID) bool {
	return p != nil && p.Number == id.Page() && len(p.Committed) == PageIDs/8
}

// HasCommitted reports whether one of the page's ids had committed.
func (p *StatusPage) HasCommitted(id FullXID) bool {
	return p.Committed[id%PageIDs/8]&(0x80>>(id%8)) != 0
}
