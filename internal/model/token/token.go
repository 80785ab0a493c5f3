// Package token reads and writes session tokens.
//
// A token is a comma-separated list of parts. A part binds the reads of its key, or of its whole shard if it has no key.
// "f1.SHARD.EPOCH.LOG.LSN[.KEY]" asks that they reflect the log up to a position. A ticket, which starts with "f2.",
// asks that they reflect a transaction: see ticket.go. No function here ever weakens what a token asks for.
package token

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

const (
	// Format is the newest that this package reads and writes. Format 3 added tickets.
	Format = 3
	// MaxBytes is the length limit of a token.
	MaxBytes = 32 << 10
	// CompactBytes is the length past which Compact gives up keys for whole shards.
	CompactBytes = 512
	// MaxKeyBytes is the longest key that a part can name. A longer one takes a shard's part.
	MaxKeyBytes = 96
	// MaxEncodedKeyBytes is the longest Part.Key.
	MaxEncodedKeyBytes = MaxKeyBytes / 3 * 4

	prefix = "f1."
)

// The reasons for which Parse refuses a token.
var (
	ErrTooLong   = fmt.Errorf("token is longer than %d bytes; shorten the tokens of concurrent reads as they come, with FCALL_RO join", MaxBytes)
	ErrFormat    = errors.New(`token part is of no kind that this release knows; pass on only what freshet.ticket(), freshet.token() or a read returned`)
	ErrMalformed = errors.New("token part is malformed; pass on only what freshet.ticket(), freshet.token() or a read returned")
)

// Kind says what a part asks for, and so which of its fields count.
type Kind uint8

// The kinds. The last three are tickets.
const (
	// Positional asks for the log up to a position.
	Positional Kind = iota
	// Pending is a ticket as the database gave it. Its transaction may not have ended.
	Pending
	// Committed is a ticket to which a node has added the end of its commit.
	Committed
	// Many stands for every transaction from First to ID. Compact makes one of more tickets than a token has room for.
	Many
)

// Part is one demand of a token.
type Part struct {
	Kind     Kind
	Shard    keyspace.Shard
	Badge    keyspace.Badge
	Epoch    keyspace.Epoch
	Position wal.Position
	// Incarnation is that of the primary, or zero if the part names none. Exact says that this very incarnation had flushed the
	// position. Otherwise it is the last that a node knew of, and the log may be its successor's.
	Incarnation Incarnation
	Exact       bool
	Database    Database
	// ID is a ticket's transaction. End is where the commit of a Committed one ends in its run's own log, and Epoch is then the commit's.
	ID, First ID
	End       wal.LSN
	// Key is in the form that EncodeKey gives, and empty for a part that covers the whole shard.
	Key []byte
}

// Open reports whether a part stands for whatever its token's transaction went on to commit, which is usually nothing.
// So it is never lost. It has no timeline, and its LSN is beyond any log until a read lowers that.
func (p *Part) Open() bool { return p.Incarnation != 0 && p.Position.Timeline == 0 }

// Asks returns how far a read must reflect the log. One byte short of a page's end, where no record can end, is how
// freshet.token writes a whole record that ends with its page. The end itself may lie within a record: see wal.Seam.
//
// No position alone answers a ticket.
func (p *Part) Asks() wal.LSN {
	lsn := p.Position.LSN
	if p.IsTicket() {
		return wal.Never
	} else if lsn%wal.Page == wal.Page-1 && p.Exact && lsn != wal.Never {
		return lsn + 1
	} else if p.Recorded() || p.lacksItsRecord() {
		return lsn - lsn%recordAlignment
	}
	return lsn
}

// recordAlignment divides the position at which any record ends.
const recordAlignment = 8

// Recorded reports whether the database had durably recorded that the part's run got this far, before it gave the part: see
// origin.Note. Such a position is one byte past a record's end. Programs that do not know this ask for one record more, which has come.
func (p *Part) Recorded() bool {
	return p.Exact && !p.IsTicket() && p.Position.LSN%recordAlignment == 1 && p.Position.LSN > 1
}

// Place returns a part's position as it would be with no such record.
func (p *Part) Place() wal.Position {
	at := p.Position
	if p.Recorded() || p.lacksItsRecord() {
		if at.LSN = p.Asks(); at.LSN%wal.Page == 0 {
			at.LSN--
		}
	}
	return at
}

// Lower moves a part back on its log. A record covers all of that, and a part that had none gains none.
func (p *Part) Lower(to wal.LSN) {
	recorded := p.Recorded()
	if p.Position.LSN = to; !recorded {
		p.Position = p.Place()
	} else if to%recordAlignment == 0 {
		p.Position.LSN++
	}
}

// Unrecorded returns a writer's token as it would be with no such record, for when that may not have become durable.
func Unrecorded(text string) string {
	parts, err := Parse(nil, []byte(text))
	if err != nil || !slices.ContainsFunc(parts, func(p Part) bool { return p.Recorded() }) {
		return text
	}
	for i := range parts {
		if p := &parts[i]; p.Recorded() {
			p.Position.LSN++
		}
	}
	return string(Append(nil, parts))
}

// lacksItsRecord reports whether Unrecorded made a part. It lies two bytes past a record's end.
func (p *Part) lacksItsRecord() bool {
	return p.Exact && !p.IsTicket() && p.Position.LSN%recordAlignment == 2 && p.Position.LSN > 2
}

// Confirmed reports whether a quorum's replicas had all the log up to a writer's part when it was given. One that lacks
// its record can lie past that, by the commits of others. So can any of release 0.4's Go client.
func (p *Part) Confirmed() bool { return p.Exact && !p.IsTicket() && !p.lacksItsRecord() }

// unread is set in the LSN with which freshet.token makes an open part.
const unread wal.LSN = 1 << 47

// Unread reports whether a part is open, and no read has lowered it yet.
func (p *Part) Unread() bool { return p.Open() && p.Position.LSN&unread != 0 }

// MakeOpen turns a part into an unread one, which still asks for every write that it did.
func (p *Part) MakeOpen() {
	p.Kind, p.ID, p.First, p.End = Positional, 0, 0, 0
	p.Position = wal.Position{LSN: p.Position.LSN | unread}
	p.Incarnation, p.Exact, p.Database = max(p.Incarnation, IncarnationOf(0)), false, 0
}

// Parse appends the parts of text to dst. Their keys point into text. On an error it returns
// dst as it was.
func Parse(dst []Part, text []byte) ([]Part, error) {
	if len(text) > MaxBytes {
		return dst, ErrTooLong
	}
	parts := dst
	for s := (scanner{text: text}); s.at < len(text); s.at++ {
		if text[s.at] == ',' {
			continue
		}
		parts = append(parts, Part{})
		if err := s.part(&parts[len(parts)-1]); err != nil {
			return dst, err
		}
	}
	return parts, nil
}

// scanner reads a token in one pass. Unlike strconv it needs no string, so no allocation.
type scanner struct {
	text   []byte
	at     int
	failed bool
}

// part reads up to the next comma.
func (s *scanner) part(p *Part) error {
	switch rest := s.text[s.at:]; string(rest[:min(len(rest), len(prefix))]) {
	case prefix:
	case ticketPrefix:
		s.at += len(ticketPrefix)
		return s.ticket(p)
	default:
		return ErrFormat
	}
	s.at += len(prefix) - 1
	p.Shard = keyspace.Shard(s.number(10, math.MaxUint16))
	epoch, log := s.number(10, math.MaxUint64), s.number(10, math.MaxUint32)
	lsn := s.number(16, math.MaxUint64)
	key := s.key()
	if s.failed || !p.setFields(epoch, log) || !s.endsPart() {
		return ErrMalformed
	}
	p.setLSNField(lsn)
	p.Key = key
	return nil
}

func (s *scanner) endsPart() bool { return s.at == len(s.text) || s.text[s.at] == ',' }

// dot reads the dot that starts a field, if there is one.
func (s *scanner) dot() bool {
	if s.at == len(s.text) || s.text[s.at] != '.' {
		return false
	}
	s.at++
	return true
}

func (s *scanner) number(base, limit uint64) (n uint64) {
	dotted, length := s.dot(), 0
	for _, c := range s.text[s.at:] {
		d := uint64(digits[c])
		// Fifteen digits cannot overflow, which spares almost every token the division.
		if d >= base || length >= 15 && n > (math.MaxUint64-d)/base {
			break
		}
		n, length = n*base+d, length+1
	}
	s.at += length
	s.failed = s.failed || !dotted || length == 0 || n > limit
	return n
}

// key accepts only the one spelling that EncodeKey gives, so keys can be compared as they are.
func (s *scanner) key() []byte {
	if !s.dot() {
		return nil
	}
	key, length := s.text[s.at:], 0
	for length < len(key) && sextets[key[length]] != none {
		length++
	}
	s.at += length
	spareBits := length * 6 % 8
	s.failed = s.failed || length == 0 || length > MaxEncodedKeyBytes || spareBits == 6 ||
		sextets[key[length-1]]&(1<<spareBits-1) != 0
	return key[:length]
}

const none = math.MaxUint8

var (
	digits  = values("0123456789abcdef", "0123456789ABCDEF")
	sextets = values("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")
)

// values gives each byte its place in one of the alphabets, or none.
func values(alphabets ...string) [256]byte {
	table := [256]byte(bytes.Repeat([]byte{none}, 256))
	for _, alphabet := range alphabets {
		for place, c := range []byte(alphabet) {
			table[c] = byte(place)
		}
	}
	return table
}

// Append appends the text of the parts to dst.
func Append(dst []byte, parts []Part) []byte {
	for i := range parts {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = parts[i].appendTo(dst)
	}
	return dst
}

func (p *Part) appendTo(dst []byte) []byte {
	if p.IsTicket() {
		return p.appendTicket(dst)
	}
	epoch, log := p.fields()
	dst = strconv.AppendUint(append(dst, prefix...), uint64(p.Shard), 10)
	dst = strconv.AppendUint(append(dst, '.'), epoch, 10)
	dst = strconv.AppendUint(append(dst, '.'), log, 10)
	dst = strconv.AppendUint(append(dst, '.'), p.lsnField(), 16)
	return p.appendKey(dst)
}

func (p *Part) appendKey(dst []byte) []byte {
	if len(p.Key) > 0 {
		dst = append(append(dst, '.'), p.Key...)
	}
	return dst
}

var keyEncoding = base64.RawURLEncoding.Strict()

// EncodeKey appends the key as a part spells it. It reports false if no part can name the key.
func EncodeKey(dst, key []byte) ([]byte, bool) {
	if len(key) == 0 || len(key) > MaxKeyBytes {
		return dst, false
	}
	return keyEncoding.AppendEncode(dst, key), true
}

// DecodeKey appends the key that a part names.
func DecodeKey(dst, encoded []byte) ([]byte, bool) {
	key, err := keyEncoding.AppendDecode(dst, encoded)
	// The decoder skips line ends, which the length gives away.
	if err != nil || keyEncoding.EncodedLen(len(key)-len(dst)) != len(encoded) {
		return dst, false
	}
	return key, true
}
