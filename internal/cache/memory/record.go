package memory

import (
	"encoding/binary"
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/wal"
)

// record is memory that starts with an entry: a header, its extras, the key, the row, and padding
// to a whole word. Dead space is a record too, of which only the first word counts.
type record []byte

// Where the fields of the header are.
const (
	atShape      = 0
	atUsage      = 4
	atLower      = 8
	atTimeline   = 16
	atGeneration = 20
	atBucket     = 24
	atSlot       = 26
	atKeyLength  = 28
	headerBytes  = 30
)

// shape is a record's first word: the length of the row, or of all the dead space, and flags.
type shape uint32

const (
	deadBit shape = 1 << (31 - iota)
	absentBit
	tooLargeBit
	// The extras are fields that most entries can do without. Upper is stored only if it is not
	// Lower, and then OwnHorizon only if it is set.
	upperBit
	ownHorizonBit
	listBit
	soleBit
	lengthMask = soleBit - 1
)

const (
	wordBytes     = 4
	extraBytes    = 8
	maxKeyBytes   = math.MaxUint16
	longestHeader = headerBytes + 2*extraBytes
)

var order = binary.LittleEndian

func flagsFor(m Meta) (flags shape) {
	if m.Absent {
		flags |= absentBit
	}
	if m.TooLarge {
		flags |= tooLargeBit
	}
	if m.Sole {
		flags |= soleBit
	}
	if m.List {
		flags |= listBit
	}
	if m.Upper != m.Lower {
		flags |= upperBit
	}
	if m.OwnHorizon != 0 {
		flags |= ownHorizonBit
	}
	return flags
}

func (s shape) length() int { return int(s & lengthMask) }

// atKey is where the extras end.
func (s shape) atKey() int { return headerBytes + int(s/upperBit&1+s/ownHorizonBit&1)*extraBytes }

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

// answer returns the part of what is stored that a read gets.
func (s shape) answer(stored []byte) []byte {
	if s&(listBit|soleBit) != 0 {
		return list.JSON(stored)
	}
	return stored
}

func (r record) answer() []byte { return r.shape().answer(r.row()) }

func (r record) meta() (m Meta) {
	r.readMeta(&m)
	return m
}

func (r record) readMeta(m *Meta) {
	header := r[:headerBytes]
	s := header.shape()
	m.Lower = wal.LSN(order.Uint64(header[atLower:]))
	m.Timeline = wal.Timeline(order.Uint32(header[atTimeline:]))
	m.Generation = Generation(order.Uint32(header[atGeneration:]))
	m.Bucket = keyspace.Bucket(order.Uint16(header[atBucket:]))
	m.Upper, m.OwnHorizon, m.Absent, m.TooLarge = m.Lower, 0, s&absentBit != 0, s&tooLargeBit != 0
	m.List, m.Sole = s&listBit != 0, s&soleBit != 0
	if s&upperBit != 0 {
		m.Upper = wal.LSN(order.Uint64(r[headerBytes:]))
	}
	if s&ownHorizonBit != 0 {
		m.OwnHorizon = clock.Instant(order.Uint64(r[s.atKey()-extraBytes:]))
	}
}

// setMeta leaves the key and the row where they were only if the extras keep their size.
func (r record) setMeta(m Meta, rowBytes int) {
	s := flagsFor(m) | shape(rowBytes)
	order.PutUint32(r[atShape:], uint32(s))
	order.PutUint64(r[atLower:], uint64(m.Lower))
	order.PutUint32(r[atTimeline:], uint32(m.Timeline))
	order.PutUint32(r[atGeneration:], uint32(m.Generation))
	order.PutUint16(r[atBucket:], uint16(m.Bucket))
	if s&upperBit != 0 {
		order.PutUint64(r[headerBytes:], uint64(m.Upper))
	}
	if s&ownHorizonBit != 0 {
		order.PutUint64(r[s.atKey()-extraBytes:], uint64(m.OwnHorizon))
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
