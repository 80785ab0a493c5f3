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

// record is memory that starts with an entry: a header, the key, the row, and padding to a whole
// word. Dead space is a record too, of which only the first word counts.
type record []byte

// Where the fields of the header are.
const (
	atLength    = 0 // of the row; of the whole record if deadBit is set
	atUsage     = 4
	atLower     = 8
	atUpper     = 16
	atVouched   = 24
	atTimeline  = 32
	atStamp     = 36
	atBucket    = 40
	atKeyLength = 42
	atAbsent    = 44
	atSlot      = 46
	headerBytes = 48
)

const (
	wordBytes   = 4
	deadBit     = 1 << 31
	maxKeyBytes = math.MaxUint16
)

var order = binary.LittleEndian

func recordSize(keyBytes, rowBytes int) int {
	return (headerBytes + keyBytes + rowBytes + wordBytes - 1) &^ (wordBytes - 1)
}

func (r record) length() int    { return int(order.Uint32(r[atLength:]) &^ deadBit) }
func (r record) keyLength() int { return int(order.Uint16(r[atKeyLength:])) }
func (r record) dead() bool     { return order.Uint32(r[atLength:])&deadBit != 0 }

func (r record) slot() keyspace.Slot { return keyspace.Slot(order.Uint16(r[atSlot:])) }

func (r record) size() int {
	if r.dead() {
		return r.length()
	}
	return recordSize(r.keyLength(), r.length())
}

func (r record) key() []byte {
	end := headerBytes + r.keyLength()
	return r[headerBytes:end:end]
}

func (r record) row() []byte {
	start := headerBytes + r.keyLength()
	end := start + r.length()
	return r[start:end:end]
}

func (r record) meta() (m Meta) {
	r.readMeta(&m)
	return m
}

func (r record) readMeta(m *Meta) {
	r = r[:headerBytes]
	m.Lower = wal.LSN(order.Uint64(r[atLower:]))
	m.Upper = wal.LSN(order.Uint64(r[atUpper:]))
	m.Vouched = clock.Instant(order.Uint64(r[atVouched:]))
	m.Timeline = wal.Timeline(order.Uint32(r[atTimeline:]))
	m.Stamp = Stamp(order.Uint32(r[atStamp:]))
	m.Bucket = keyspace.Bucket(order.Uint16(r[atBucket:]))
	m.Absent = r[atAbsent] != 0
}

func (r record) setMeta(m Meta) {
	order.PutUint64(r[atLower:], uint64(m.Lower))
	order.PutUint64(r[atUpper:], uint64(m.Upper))
	order.PutUint64(r[atVouched:], uint64(m.Vouched))
	order.PutUint32(r[atTimeline:], uint32(m.Timeline))
	order.PutUint32(r[atStamp:], uint32(m.Stamp))
	order.PutUint16(r[atBucket:], uint16(m.Bucket))
	r[atAbsent] = 0
	if m.Absent {
		r[atAbsent] = 1
	}
}

func (r record) write(key []byte, m Meta, row []byte, u usage) {
	order.PutUint32(r[atLength:], uint32(len(row)))
	order.PutUint16(r[atKeyLength:], uint16(len(key)))
	order.PutUint16(r[atSlot:], uint16(keyspace.SlotOf(key)))
	r.setMeta(m)
	r.setUsage(u)
	copy(r.key(), key)
	copy(r.row(), row)
}

// bury turns the first size bytes into dead space.
func (r record) bury(size int) { order.PutUint32(r[atLength:], deadBit|uint32(size)) }

// usageWord is the only part of a record that changes under the read lock.
func (r record) usageWord() *uint32 {
	return (*uint32)(unsafe.Pointer(&r[atUsage])) // Records start on a word.
}

func (r record) usage() usage { return usage(atomic.LoadUint32(r.usageWord())) }

// setUsage needs the write lock.
func (r record) setUsage(u usage) { *r.usageWord() = uint32(u) }
