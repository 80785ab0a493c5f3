package protocol

import (
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/wal"
)

// TicketSupport is what a keeper can tell of a shard's tickets.
type TicketSupport uint8

const (
	// TicketsUnsupported is what a keeper of release 0.5 says, since it lacks the field.
	TicketsUnsupported TicketSupport = iota
	// TicketsUnheard says that the keeper has not heard from the present primary. Its feed lists commits all the same.
	TicketsUnheard
	// TicketsAbsent says that the primary's set-up has no tickets, so its database has no note of any.
	TicketsAbsent
	// TicketsSupplied says that the keeper has the primary's notes, and passes on its snapshots and pages.
	TicketsSupplied
)

// TicketState is the part of a report by which a node meets and judges tickets. All of it is of the report's Incarnation.
type TicketState struct {
	Tickets TicketSupport `codec:"ignorable"`
	// TicketStamp names the notes that the primary still had at Incarnation.Seen. It is set with TicketsSupplied.
	TicketStamp TicketStamp `codec:"ignorable"`
	// EndedRuns is attached when the node's last poll had another stamp.
	EndedRuns *EndedRuns `codec:"ignorable"`
	// Snapshot is the primary's latest. It is attached to the answers to polls, and to a feed if the node has not had it.
	Snapshot *ticket.Snapshot `codec:"ignorable"`
	// Page answers the node's PageRequest, once for each poll that repeats it.
	Page *PageAnswer `codec:"ignorable"`
}

// TicketStamp is equal for equal EndedRuns, whichever keeper has them, and is never zero for any.
type TicketStamp uint64

// EndedRuns is what one run of a primary knows of the tickets of the runs before it. It is immutable.
type EndedRuns struct {
	// Booted names that run. Notes has none of its own.
	Booted origin.ServerTime
	Notes  []ticket.Note `json:",omitempty"`
	// Pages are set only while the shard owns no bucket, for its account. They have the ids that follow each note's Done.
	Pages []ticket.Page `json:",omitempty"`
}

// Stamp returns zero for nil.
func (e *EndedRuns) Stamp() TicketStamp {
	if e == nil {
		return 0
	}
	facts := binary.AppendUvarint(nil, uint64(e.Booted))
	for _, n := range e.Notes {
		for _, field := range []uint64{uint64(n.Run), uint64(n.Floor), uint64(n.Reach), uint64(n.Done)} {
			facts = binary.AppendUvarint(facts, field)
		}
	}
	for _, page := range e.Pages {
		facts = binary.AppendUvarint(facts, page.Number)
	}
	return 1<<63 | TicketStamp(origin.RunOf(e.Booted))<<32 | TicketStamp(crc32.ChecksumIEEE(facts))
}

// Page returns the page of an id, or nil.
func (e *EndedRuns) Page(id ticket.ID) *ticket.Page {
	for i := range e.Pages {
		if e.Pages[i].Has(id) {
			return &e.Pages[i]
		}
	}
	return nil
}

// PageRequest asks a guard for a page of the primary that booted at a time. A node repeats it until it has an answer.
type PageRequest struct {
	Booted origin.ServerTime
	Number uint64
	// Since, unless zero, is the least PageAnswer.Asked that will do. It must be no later than the poll's Sent.
	Since clock.Instant
}

// PageAnswer has a page that was read after Asked, and before the node received this.
type PageAnswer struct {
	Page ticket.Page
	// Asked is on the node's clock. It is zero for a page that the keeper has had for long.
	Asked clock.Instant
}

// CommitList names some commits in the order of their ends, in about four bytes each. It may lie in a connection's buffer.
//
// It holds the shard's epoch, and then for each commit how far its end and its id are from those of the one before.
type CommitList []byte

// CommitLister builds a CommitList.
type CommitLister struct {
	// Epoch is the shard's at each of the commits.
	Epoch keyspace.Epoch
	List  CommitList
	last  ticket.Commit
}

// Add takes a commit that ends after those before it.
func (l *CommitLister) Add(id origin.XID, end wal.LSN) {
	if len(l.List) == 0 {
		l.List = binary.AppendUvarint(l.List, uint64(l.Epoch))
	}
	l.List = binary.AppendVarint(binary.AppendUvarint(l.List, uint64(end-l.last.End)), int64(int32(id-l.last.ID)))
	l.last.ID, l.last.End = id, end
}

// All yields the commits. A list that is cut short ends early, which is safe, since any commit may be left out.
func (l CommitList) All() iter.Seq[ticket.Commit] {
	return func(yield func(ticket.Commit) bool) {
		epoch, n := binary.Uvarint(l)
		if n <= 0 {
			return
		}
		commit := ticket.Commit{Epoch: keyspace.Epoch(epoch)}
		for rest := l[n:]; ; {
			further, endBytes := binary.Uvarint(rest)
			later, idBytes := binary.Varint(rest[max(endBytes, 0):])
			if endBytes <= 0 || idBytes <= 0 {
				return
			}
			commit.End, commit.ID = commit.End+wal.LSN(further), commit.ID+origin.XID(later)
			if rest = rest[endBytes+idBytes:]; !yield(commit) {
				return
			}
		}
	}
}
