package token

import (
	"bytes"
	"math"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A ticket is a part that a writer takes inside its own transaction, from the SQL function freshet.ticket. It cannot know where its
// commit will be, so it names the transaction. Ids are given out again after a loss of log, so it also names a mark: a position
// before the commit, up to which the log already bears the id. Package ticket has the rules by which nodes meet and judge it.
//
// Its text has a field for each fact, in lower-case hexadecimal with no leading zero:
//
//	f2.p.SHARD.BADGE.DATABASE.EPOCH.TIMELINE.RUN.MARK.ID[.KEY]
//	f2.c.SHARD.BADGE.DATABASE.EPOCH.TIMELINE.RUN.MARK.ID.END[.KEY]
//	f2.m.SHARD.BADGE.DATABASE.EPOCH.TIMELINE.RUN.MARK.ID.FIRST[.KEY]
//
// A ticket has only that one spelling, so programs can compare tickets as text. The letter s is kept for a reader's part that names the commit which it saw.
const ticketPrefix = "f2."

// ID is a transaction's id with its epoch, as pg_current_xact_id returns it. It never wraps around.
type ID = origin.FullXID

// HasTicket reports whether a token has one, without parsing it.
func HasTicket(text []byte) bool {
	return bytes.HasPrefix(text, []byte(ticketPrefix)) || bytes.Contains(text, []byte(","+ticketPrefix))
}

// IsTicket reports whether a part names transactions. Its Position is then only its mark.
func (p *Part) IsTicket() bool { return p.Kind >= Pending }

// Mark returns the position up to which the log bears a ticket's ids.
func (p *Part) Mark() wal.LSN { return p.Position.LSN }

// Oldest returns the lowest id that a ticket stands for.
func (p *Part) Oldest() ID {
	if p.Kind == Many {
		return p.First
	}
	return p.ID
}

// MayReplace reports whether a ticket is of the same log and epoch as another, and binds every read that the other does.
// A client then needs no node to drop the other, if that was acknowledged before p was asked for and was not a prepared transaction's.
func (p *Part) MayReplace(other *Part) bool {
	return p.IsTicket() && other.IsTicket() && compareEras(p, other) == 0 && p.bindsReadsOf(other)
}

func (p *Part) bindsReadsOf(other *Part) bool {
	return len(p.Key) == 0 || string(p.Key) == string(other.Key)
}

// Covers reports whether a session that holds one ticket can do without another.
//
// It can if the other's commit ends by p's mark, since a database that keeps p has the log up to there.
// A later id will not do, because transactions commit in any order. Nor will a later end:
//
//  1. B is prepared. A commits, and then B does.
//  2. A failover loses both commits, and keeps B as prepared.
//  3. B's coordinator commits it again. B is now kept, and A is lost.
func (p *Part) Covers(other *Part) bool { return p.MayReplace(other) && p.coversInEra(other) }

// coversInEra is Covers for two tickets that are known to be of one era.
func (p *Part) coversInEra(other *Part) bool {
	hasItsIDs := p.Oldest() <= other.Oldest() && other.ID <= p.ID && p.Mark() >= other.Mark()
	switch {
	case !p.bindsReadsOf(other):
		return false
	case hasItsIDs:
		return p.Kind != Pending || other.Kind == Pending // A Pending part would forget the end.
	case flaw.On(flaw.MergeByID):
		return p.ID > other.ID
	case flaw.On(flaw.MergeByEnd) && p.Kind == Committed && other.Kind == Committed:
		return other.End <= p.End
	}
	return other.Kind == Committed && other.End <= p.Mark()
}

// asGiven returns a part without what a node has added to it. So it is the same before and after a read.
func (p Part) asGiven() Part {
	if p.Kind == Pending || p.Kind == Committed {
		p.Kind, p.End, p.Epoch = Pending, 0, 0
	}
	return p
}

var letters = [...]byte{Pending: 'p', Committed: 'c', Many: 'm'}

// ticket reads what follows the prefix.
func (s *scanner) ticket(p *Part) error {
	if rest := s.text[s.at:]; len(rest) > 1 && rest[1] == '.' {
		for kind := Pending; kind <= Many; kind++ {
			if letters[kind] == rest[0] {
				p.Kind = kind
			}
		}
	}
	if !p.IsTicket() {
		return ErrFormat
	}
	s.at++
	p.Shard = keyspace.Shard(s.field(uint64(noteShard) - 1))
	p.Badge = keyspace.Badge(s.field(math.MaxUint16))
	p.Database = Database(s.field(math.MaxUint32))
	p.Epoch = keyspace.Epoch(s.field(math.MaxInt64))
	p.Position.Timeline = wal.Timeline(s.field(math.MaxUint32))
	p.Incarnation, p.Exact = IncarnationOf(0)|Incarnation(s.field(1<<incarnationBits-1)), true
	p.Position.LSN = wal.LSN(s.field(math.MaxInt64))
	p.ID = ID(s.field(math.MaxInt64))
	switch p.Kind {
	case Committed:
		p.End = wal.LSN(s.field(math.MaxInt64))
		s.failed = s.failed || p.End <= p.Mark()
	case Many:
		p.First = ID(s.field(math.MaxInt64))
		s.failed = s.failed || p.First >= p.ID
	}
	p.Key = s.key()
	if s.failed || p.Position.Timeline == 0 || !s.endsPart() {
		return ErrMalformed
	}
	return nil
}

// field reads one of a ticket's numbers, in its one spelling.
func (s *scanner) field(limit uint64) (n uint64) {
	dotted, length := s.dot(), 0
	for _, c := range s.text[s.at:] {
		d := lowerCaseDigits[c]
		if d == none {
			break
		}
		n, length = n<<4|uint64(d), length+1
	}
	leadingZero := length > 1 && s.text[s.at] == '0'
	s.at += length
	s.failed = s.failed || !dotted || length == 0 || length > 16 || leadingZero || n > limit
	return n
}

var lowerCaseDigits = values("0123456789abcdef")

// ticketFields returns the numbers of a ticket's text.
func (p *Part) ticketFields() (fields [9]uint64, count int) {
	fields = [...]uint64{
		uint64(p.Shard), uint64(p.Badge), uint64(p.Database), uint64(p.Epoch), uint64(p.Position.Timeline),
		uint64(p.Incarnation % (1 << incarnationBits)), uint64(p.Mark()), uint64(p.ID), uint64(p.End),
	}
	switch p.Kind {
	case Pending:
		return fields, len(fields) - 1
	case Many:
		fields[len(fields)-1] = uint64(p.First)
	}
	return fields, len(fields)
}
