//go:build linux && (amd64 || arm64)

package main

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"unsafe"

	"github.com/freshet/freshet/internal/model/prefetch"
)

// A row is a sequence word, the key, the body, and the key again. Tramline's mean row, with its key, is about this long.
const rowBytes = 640

var le = binary.LittleEndian

// table is the least that a cache can be: an open-addressed index in front of fixed rows.
type table struct {
	cells []uint32
	rows  []byte
	used  uint32
}

func cellCount(keys int) int { return 1 << bits.Len(uint(keys*2)) }

func tableSize(keys int) int { return cellCount(keys)*4 + (keys+1)*rowBytes }

func newTable(mem []byte, keys int) *table {
	return &table{cells: unsafe.Slice((*uint32)(unsafe.Pointer(&mem[0])), cellCount(keys)), rows: mem[cellCount(keys)*4:]}
}

func mix(x uint64) uint64 { x *= 0x9e3779b97f4a7c15; x ^= x >> 31; return x * 0xd6e8feb86659fd93 >> 7 }

func (t *table) cell(i uint64) *uint32 { return &t.cells[i&uint64(len(t.cells)-1)] }

func (t *table) row(cell uint32) []byte { return t.rows[int(cell)*rowBytes:][:rowBytes] }

func (t *table) insert(key uint64) {
	i := mix(key)
	for *t.cell(i) != 0 {
		i++
	}
	t.used++
	*t.cell(i) = t.used
	stamp(t.row(t.used), key)
}

func (t *table) find(key uint64) []byte {
	for i := mix(key); *t.cell(i) != 0; i++ {
		if row := t.row(*t.cell(i)); le.Uint64(row[8:]) == key {
			return row
		}
	}
	panic("no such row")
}

// touch starts the memory reads of several keys together, so that their waits overlap.
func (t *table) touch(keys []uint64) {
	for _, key := range keys {
		prefetch.Lines(unsafe.Pointer(t.cell(mix(key))), 1)
	}
	for _, key := range keys {
		prefetch.Lines(unsafe.Pointer(&t.row(*t.cell(mix(key)))[0]), rowBytes/64)
	}
}

func sequence(row []byte) *atomic.Uint64 { return (*atomic.Uint64)(unsafe.Pointer(&row[0])) }

// get copies a row that another process may be rewriting.
func (t *table) get(key uint64, into []byte) {
	for row := t.find(key); ; {
		before := sequence(row).Load()
		if copy(into, row); before%2 == 0 && sequence(row).Load() == before {
			return
		}
	}
}

func (t *table) put(change []byte) {
	row := t.find(le.Uint64(change[8:]))
	sequence(row).Add(1)
	copy(row[8:], change[8:rowBytes])
	sequence(row).Add(1)
}

func stamp(row []byte, key uint64) {
	le.PutUint64(row[8:], key)
	le.PutUint64(row[rowBytes-8:], key)
}

func check(row []byte, key uint64) {
	if le.Uint64(row[8:]) != key || le.Uint64(row[rowBytes-8:]) != key {
		panic("wrong row")
	}
}

// draws picks keys ahead of time, with Zipf weight 1/rank^skew within each of 64 shards.
func draws(count, keys int, skew float64) []uint64 {
	drawn, top := make([]uint64, count), math.Pow(float64(keys/64), 1-skew)-1
	for i := range drawn {
		drawn[i] = uint64(math.Pow(1+rand.Float64()*top, 1/(1-skew))-1)*64 + rand.Uint64N(64)
	}
	return drawn
}
