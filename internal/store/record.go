package store

import (
	"encoding/binary"
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/wal"
)

// record is memory that starts with an entry: a header, its extras, the key, the row, and padding
// to a whole word. Dead space is a record too, of which only the first word counts.
type record []byte

// Where the fields of the header are.
const (
	atShape     = 0
	atUsage     = 4
	atLower     = 8
	atTimeline  = 16
	atStamp     = 20
	atBucket    = 24
	atSlot      = 26
	atKeyLength = 28
	headerBytes = 30
)

// shape is a record's first word: the length of the row, or of all the dead space, and flags.
type shape uint32

const (
	deadBit shape = 1 << (31 - iota)
	absentBit
	// The extras are fields that most entries can do without. Upper is stored only if it is not
	// Lower, and then Vouched only if it is set.
	upperBit
	vouchedBit
	lengthMask = vouchedBit - 1
)

const (
	wordBytes   = 4
	extraBytes  = 8
	maxKeyBytes = math.MaxUint16
)

var order = binary.LittleEndian

func flagsFor(m Meta) (flags shape) {
	if m.Absent {
		flags |= absentBit
	}
	if m.Upper != m.Lower {
		flags |= upperBit
	}
	if m.Vouched != 0 {
		flags |= vouchedBit
	}
	return flags
}

func (s shape) length() int { return int(s & lengthMask) }

// atKey is where the extras end.
func (s shape) atKey() int { return headerBytes + int(s/upperBit&1+s/vouchedBit&1)*extraBytes }

func wholeWords(bytes int) int { return (bytes + wordBytes - 1) &^ (wordBytes - 1) }

func recordSize(key []byte, m Meta, row []byte) int {
	return wholeWords(flagsFor(m).atKey() + len(key) + len(row))
}

func (r record) shape() shape   { return shape(order.Uint32(r[atShape:])) }
func (r record) keyLength() int { return int(order.Uint16(r[atKeyLength:])) }
func (r record) dead() bool     { return r.shape()&deadBit != 0 }

func (r record) slot() keyspace.Slot { return keyspace.Slot(order.Uint16(r[atSlot:])) }

func (r record) size() int {
	s := r.shape()
	if s&deadBit != 0 {
		return s.length()
	}
	return wholeWords(s.atKey() + r.keyLength() + s.length())
}

func (r record) key() []byte {
	start := r.shape().atKey()
	end := start + r.keyLength()
	return r[start:end:end]
}

func (r record) row() []byte {
	s := r.shape()
	start := s.atKey() + r.keyLength()
	end := start + s.length()
	return r[start:end:end]
}

func (r record) meta() (m Meta) {
	r.readMeta(&m)
	return m
}

func (r record) readMeta(m *Meta) {
	header := r[:headerBytes]
	s := header.shape()
	m.Lower = wal.LSN(order.Uint64(header[atLower:]))
	m.Timeline = wal.Timeline(order.Uint32(header[atTimeline:]))
	m.Stamp = Stamp(order.Uint32(header[atStamp:]))
	m.Bucket = keyspace.Bucket(order.Uint16(header[atBucket:]))
	m.Upper, m.Vouched, m.Absent = m.Lower, 0, s&absentBit != 0
	if s&upperBit != 0 {
		m.Upper = wal.LSN(order.Uint64(r[headerBytes:]))
	}
	if s&vouchedBit != 0 {
		m.Vouched = clock.Instant(order.Uint64(r[s.atKey()-extraBytes:]))
	}
}

// setMeta leaves the key and the row where they were only if the extras keep their size.
func (r record) setMeta(m Meta, rowBytes int) {
	s := flagsFor(m) | shape(rowBytes)
	order.PutUint32(r[atShape:], uint32(s))
	order.PutUint64(r[atLower:], uint64(m.Lower))
	order.PutUint32(r[atTimeline:], uint32(m.Timeline))
	order.PutUint32(r[atStamp:], uint32(m.Stamp))
	order.PutUint16(r[atBucket:], uint16(m.Bucket))
	if s&upperBit != 0 {
		order.PutUint64(r[headerBytes:], uint64(m.Upper))
	}
	if s&vouchedBit != 0 {
		order.PutUint64(r[s.atKey()-extraBytes:], uint64(m.Vouched))
	}
}

func (r record) write(key []byte, m Meta, row []byte, u usage) {
	r.setMeta(m, len(row))
	order.PutUint16(r[atKeyLength:], uint16(len(key)))
	order.PutUint16(r[atSlot:], uint16(keyspace.SlotOf(key)))
	r.setUsage(u)
	copy(r.key(), key)
	copy(r.row(), row)
}

// bury turns the first size bytes into dead space.
func (r record) bury(size int) { order.PutUint32(r[atShape:], uint32(deadBit|shape(size))) }

// usageWord is the only part of a record that changes under the read lock.
func (r record) usageWord() *uint32 {
	return (*uint32)(unsafe.Pointer(&r[atUsage])) // Records start on a word.
}

func (r record) usage() usage { return usage(atomic.LoadUint32(r.usageWord())) }

// setUsage needs the write lock.
func (r record) setUsage(u usage) { *r.usageWord() = uint32(u) }
