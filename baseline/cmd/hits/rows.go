//go:build linux && (amd64 || arm64)

package main

import (
	"bytes"
	"math"
	"math/rand/v2"
	"strconv"
)

// rowID numbers the rows from 1. A row is a function of its id, apart from its revision, so every answer can be checked.
type rowID uint32

const (
	beforeID, beforeBody, afterBody = `{"id":`, `,"status":"active","body":"`, `","rev":`
	longestBody                     = 16_000
	// bodySQL is body for PostgreSQL.
	bodySQL = `repeat(chr((97 + id % 26)::int), (SELECT CASE WHEN h % 1000 < 800 THEN 150 + h / 1000 % 500
		WHEN h % 1000 < 995 THEN 650 + h / 1000 % 1100 ELSE 4000 + h / 1000 % 12000 END FROM (SELECT id * 2654435761 % 4294967291) t(h))::int)`
)

var letters = func() (runs [26][]byte) {
	for i := range runs {
		runs[i] = bytes.Repeat([]byte{'a' + byte(i)}, longestBody)
	}
	return runs
}()

// body gives rows the sizes of tramline.yaml, whose mean is about 650 bytes.
func (id rowID) body() []byte {
	run := letters[id%26]
	switch h := uint64(id) * 2654435761 % 4294967291; {
	case h%1000 < 800:
		return run[:150+h/1000%500]
	case h%1000 < 995:
		return run[:650+h/1000%1100]
	default:
		return run[:4000+h/1000%12000]
	}
}

func (id rowID) appendKey(dst []byte) []byte {
	return strconv.AppendUint(append(dst, "trips:"...), uint64(id), 10)
}

func (id rowID) appendHead(dst []byte) []byte {
	return append(strconv.AppendUint(append(dst, beforeID...), uint64(id), 10), beforeBody...)
}

func (id rowID) appendRow(dst []byte) []byte {
	return append(append(id.appendHead(dst), id.body()...), afterBody+"1}"...)
}

// owns reports whether a row is this one, at any revision.
func (id rowID) owns(row []byte) bool {
	var head [64]byte
	row, headed := bytes.CutPrefix(row, id.appendHead(head[:0]))
	row, whole := bytes.CutPrefix(row, id.body())
	return headed && whole && bytes.HasPrefix(row, []byte(afterBody))
}

// draw picks one of so many rows with a Zipf skew of 0.9, and scatters the busy ones.
func draw(rows int) rowID {
	rank := math.Pow(1+rand.Float64()*(math.Pow(float64(rows+1), 0.1)-1), 10)
	return rowID(uint64(rank)*2654435761%uint64(rows)) + 1
}

// draws are made ahead of time, and are so many that their rows do not fit in the processor's cache.
func draws(rows int) []rowID {
	ids := make([]rowID, 1<<24)
	for i := range ids {
		ids[i] = draw(rows)
	}
	return ids
}
