package token

import (
	"slices"

	"github.com/freshet/freshet/internal/model/wal"
)

// The text of a position has no field for some facts, since released clients reject a part with more fields.
// They travel in the LSN's spare bits, and as the numbers of shards that no store has. Only spelledLSN and readFacts know that.

// Backing says what a writer's position is known to be.
type Backing uint8

// The backings.
const (
	// Flushed is a position that the run had flushed. At a page's end it may lie within a record: see wal.Seam.
	Flushed Backing = iota
	// WholeRecord is a page's end at which a record ends too. It is spelled one byte short of that.
	WholeRecord
	// Recorded says that the database had durably recorded that the run got this far, before it gave the part: see origin.Note.
	// It is spelled one byte past the record's end. Programs that do not know this ask for one record more, which has come.
	Recorded
	// RecordInDoubt says that such a record may not have become durable. It is spelled two bytes past the record's end.
	RecordInDoubt
)

const (
	// recordAlignment divides the position at which any record ends.
	recordAlignment = 8
	// unreadBit puts an unread part's LSN beyond any log.
	unreadBit wal.LSN = 1 << 47
)

// spelledLSN returns the LSN that a part's text has. Of two parts of one log, the one with the higher covers the other.
func (p *Part) spelledLSN() wal.LSN {
	switch lsn := p.Position.LSN; {
	case p.unread:
		return lsn | unreadBit
	case p.Backing == WholeRecord:
		return lsn - 1
	case p.Backing == Recorded:
		return lsn + 1
	case p.Backing == RecordInDoubt:
		return lsn + 2
	default:
		return lsn
	}
}

// readFacts gives each fact of a part that has just been read its field.
func (p *Part) readFacts() {
	switch lsn := p.Position.LSN; {
	case p.Shard == noShard:
		p.Kind = DirectRead
	case p.Shard == noteShard:
		p.Kind = Note
	case p.Open():
		p.unread, p.Position.LSN = lsn&unreadBit != 0, lsn&^unreadBit
	case !p.Exact || lsn < recordAlignment || lsn == wal.Never:
	case lsn%wal.Page == wal.Page-1:
		p.Backing, p.Position.LSN = WholeRecord, lsn+1
	case lsn%recordAlignment == 1:
		p.Backing, p.Position.LSN = Recorded, lsn-1
	case lsn%recordAlignment == 2:
		p.Backing, p.Position.LSN = RecordInDoubt, lsn-2
	}
}

// Open reports whether a part stands for whatever its token's transaction went on to commit, which is usually nothing.
// So it is never lost. It has no timeline, and asks for more than any log has until a read lowers it.
func (p *Part) Open() bool { return p.Incarnation != 0 && p.Position.Timeline == 0 }

// Unread reports whether a part is open, and no read has lowered it yet.
func (p *Part) Unread() bool { return p.unread }

// MakeOpen turns a part into an unread one, which still asks for every write that it did.
func (p *Part) MakeOpen() {
	*p = Part{Shard: p.Shard, Badge: p.Badge, Epoch: p.Epoch, Position: wal.Position{LSN: p.spelledLSN() &^ unreadBit},
		Incarnation: max(p.Incarnation, IncarnationOf(0)), unread: true, Key: p.Key}
}

// Asks returns how far a read must reflect the log. No position alone answers a ticket.
func (p *Part) Asks() wal.LSN {
	if p.IsTicket() {
		return wal.Never
	} else if p.unread {
		return p.spelledLSN()
	}
	return p.Position.LSN
}

// Recorded reports whether that is the part's Backing.
func (p *Part) Recorded() bool { return p.Backing == Recorded }

// Confirmed reports whether a quorum's replicas had all the log up to a writer's position when it was given. One whose
// record is in doubt can lie past that, by the commits of others. So can any of release 0.4's Go client.
func (p *Part) Confirmed() bool { return p.Exact && !p.IsTicket() && p.Backing != RecordInDoubt }

// Place returns the position by which a wal.Seam judges a part. A seam spares a page's end, so a whole record that ends there counts as one byte short.
func (p *Part) Place() wal.Position {
	at := p.Position
	if p.Backing != Flushed && at.LSN%wal.Page == 0 {
		at.LSN--
	}
	return at
}

// Lower moves a part back on its log. A Recorded one stays so, since a database that has its log up to one position has it up to every earlier one.
func (p *Part) Lower(to wal.LSN) {
	if past := to % recordAlignment; p.Exact && past <= 2 {
		to -= past // No record ends there, and the text would say that the part is recorded.
	}
	if p.Backing != Recorded || to%recordAlignment != 0 {
		p.Backing = Flushed
	}
	p.Position.LSN, p.unread = to, false
}

// reach moves a part on to another's position, if that is later.
func (p *Part) reach(other *Part) {
	if other.spelledLSN() > p.spelledLSN() {
		p.Position.LSN, p.Backing, p.unread = other.Position.LSN, other.Backing, other.unread
	}
}

// Unrecorded returns a writer's token with its records in doubt.
func Unrecorded(text string) string {
	parts, err := Parse(nil, []byte(text))
	if err != nil || !slices.ContainsFunc(parts, func(p Part) bool { return p.Recorded() }) {
		return text
	}
	for i := range parts {
		if p := &parts[i]; p.Recorded() {
			p.Backing = RecordInDoubt
		}
	}
	return string(Append(nil, parts))
}
