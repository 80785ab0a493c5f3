// Package ticket has the text of tickets, and the rules by which a node judges, meets, merges and drops them. It does no I/O.
//
// A ticket is a token that a writer takes inside its own transaction, from the SQL function freshet.ticket. It cannot know where its
// commit will be, so it names the transaction. Ids are given out again after a loss of log, so it also names a mark: a position
// before the commit, up to which the log already bears the id.
//
// The rules keep one thing true. A session that holds an acknowledged ticket is never given a row from before that commit,
// unless it is told that the commit was lost. A ticket that is used too early, or is rolled back, costs at most a needless alarm.
//
// No node or client uses this package yet, and the set-up does not install the SQL. Package sim/ticketing plays the rules through faults.
package ticket

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// Kind is the letter that says which fields a part has. The letter s is kept for a reader's part that names the commit which it saw.
type Kind string

// The kinds.
const (
	// Pending is a part as the database gave it. Its transaction may not have ended.
	Pending Kind = "p"
	// Committed is one to which a node has added the end of its commit.
	Committed Kind = "c"
)

// ID is a transaction's id with its epoch, as pg_current_xact_id returns it. It never wraps around.
type ID = origin.FullXID

// Run names one run of a primary, from its start to its stop.
type Run = origin.RunName

const runs = origin.RunNames

// RunOf names the run that started at an instant. The SQL function freshet.ticket_head does the same.
func RunOf(booted origin.ServerTime) Run { return origin.RunOf(booted) }

// Part is a ticket for one key, or for a whole shard. Its text has a field for each fact, in lower-case hexadecimal with no leading zero:
//
//	f2.p.SHARD.BADGE.DATABASE.EPOCH.TIMELINE.RUN.MARK.ID[.KEY]
//	f2.c.SHARD.BADGE.DATABASE.EPOCH.TIMELINE.RUN.MARK.ID.END[.KEY]
//
// A part has only that one spelling, so programs can compare parts as text.
type Part struct {
	Kind  Kind
	Shard keyspace.Shard
	// Badge and Database are zero if the set-up has none.
	Badge    keyspace.Badge
	Database token.Database
	// Epoch is the shard's when the ticket was given, or in a Committed part at the commit.
	Epoch    keyspace.Epoch
	Timeline wal.Timeline
	Run      Run
	Mark     wal.LSN
	ID       ID
	// End is that of the commit's record in the run's own log, and zero in a Pending part.
	End wal.LSN
	// Key is as token.EncodeKey spells it, and empty for the whole shard.
	Key string
}

const prefix = "f2."

// The reasons for which Parse refuses a part.
var (
	ErrKind      = errors.New("token part is of a kind that this release does not know")
	ErrMalformed = errors.New("token part is malformed; pass on only what freshet.ticket() or a read returned")
)

// Parse reads one part of a token.
func Parse(text string) (Part, error) {
	rest, typed := strings.CutPrefix(text, prefix)
	if !typed {
		return Part{}, ErrMalformed
	}
	f := fields{rest: rest}
	p := Part{Kind: Kind(f.next())}
	if p.Kind != Pending && p.Kind != Committed {
		return Part{}, ErrKind
	}
	p.Shard = keyspace.Shard(f.number(math.MaxUint16))
	p.Badge = keyspace.Badge(f.number(math.MaxUint16))
	p.Database = token.Database(f.number(math.MaxUint32))
	p.Epoch = keyspace.Epoch(f.number(math.MaxInt64))
	p.Timeline = wal.Timeline(f.number(math.MaxUint32))
	p.Run = Run(f.number(runs - 1))
	p.Mark = wal.LSN(f.number(math.MaxInt64))
	p.ID = ID(f.number(math.MaxInt64))
	if p.Kind == Committed {
		p.End = wal.LSN(f.number(math.MaxInt64))
	}
	if !f.ended {
		p.Key = f.rest
	}
	endsBeforeMark := p.Kind == Committed && p.End <= p.Mark
	if f.failed || endsBeforeMark || (!f.ended && !isKey(p.Key)) {
		return Part{}, ErrMalformed
	}
	return p, nil
}

func isKey(encoded string) bool {
	key, ok := token.DecodeKey(nil, []byte(encoded))
	return ok && len(key) > 0 && len(key) <= token.MaxKeyBytes
}

// fields reads what lies between dots.
type fields struct {
	rest          string
	ended, failed bool
}

func (f *fields) next() string {
	field, rest, more := strings.Cut(f.rest, ".")
	f.rest, f.ended = rest, !more
	return field
}

func (f *fields) number(limit uint64) uint64 {
	field := f.next()
	n, err := strconv.ParseUint(field, 16, 64)
	leadingZero := len(field) > 1 && field[0] == '0'
	if err != nil || n > limit || leadingZero || field != strings.ToLower(field) {
		f.failed = true
	}
	return n
}

// Append appends the part's text.
func (p *Part) Append(dst []byte) []byte {
	dst = append(append(dst, prefix...), p.Kind...)
	for _, n := range [...]uint64{
		uint64(p.Shard), uint64(p.Badge), uint64(p.Database), uint64(p.Epoch), uint64(p.Timeline), uint64(p.Run), uint64(p.Mark), uint64(p.ID),
	} {
		dst = strconv.AppendUint(append(dst, '.'), n, 16)
	}
	if p.Kind == Committed {
		dst = strconv.AppendUint(append(dst, '.'), uint64(p.End), 16)
	}
	if p.Key != "" {
		dst = append(append(dst, '.'), p.Key...)
	}
	return dst
}
