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
	ErrFormat    = errors.New(`token part does not start with "f1.", "f2.p.", "f2.c." or "f2.m."; pass on only what freshet.ticket(), freshet.token() or a read returned`)
	ErrMalformed = errors.New("token part is neither f1.SHARD.EPOCH.LOG.LSN[.KEY] nor a whole ticket; pass on only what freshet.ticket(), freshet.token() or a read returned")
)

// Kind says what a part asks for, and so which of its fields count.
type Kind uint8

// The kinds. The last three are tickets.
const (
	// Positional asks for the log up to a position.
	Positional Kind = iota
	// DirectRead stands for a read straight from a database: see AfterDirectRead.
	DirectRead
	// Note says when a session last had an answer from some source: see notes.go. It asks nothing.
	Note
	// Pending is a ticket as the database gave it. Its transaction may not have ended.
	Pending
	// Committed is a ticket to which a node has added the end of its commit. That ran no DDL.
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
	Backing     Backing
	unread      bool
	Database    Database
	// ID is a ticket's transaction. End is where the commit of a Committed one ends in its run's own log, and Epoch is then the commit's.
	ID, First ID
	End       wal.LSN
	// Key is in the form that EncodeKey gives, and empty for a part that covers the whole shard.
	Key []byte
}

// Parse appends the parts of text to dst. Their keys point into text. On an error it returns
// dst as it was.
func Parse(dst []Part, text []byte) ([]Part, error) {
	if len(text) > MaxBytes {
		return dst, ErrTooLong
	}
	parts := dst
	var s scanner // Inside the for statement it would be copied at each turn.
	for s.text = text; s.at < len(text); s.at++ {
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
	p.readFacts()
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
