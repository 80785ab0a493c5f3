// Package entry defines what the baselines cache: a trip as JSON, or Absent.
//
// An entry's version is the row's own rev column. Freshet needs no such column, so assuming one
// spares the baselines work.
package entry

import (
	"bytes"
	"encoding/json"
	"strconv"
	"time"
)

// Absent is the entry of a row that does not exist.
var Absent = []byte("null")

// IsAbsent reports whether an entry is Absent.
func IsAbsent(entry []byte) bool { return string(entry) == "null" }

// Trip is a row.
type Trip struct {
	ID     int64  `json:"id"`
	Status string `json:"status"`
	Body   string `json:"body"`
	Rev    int64  `json:"rev"`
}

// Encode returns the row's entry.
func (t Trip) Encode() []byte {
	text, _ := json.Marshal(t) // Numbers and strings always encode.
	return text
}

// Rev returns an entry's version, which is zero for Absent.
func Rev(entry []byte) int64 {
	rev, _ := strconv.ParseInt(string(bytes.TrimSuffix(entry[bytes.LastIndexByte(entry, ':')+1:], []byte("}"))), 10, 64)
	return rev
}

// MarkKey names a shard's mark, which the updater writes to every server. Its version is the time, in
// Unix milliseconds, of a commit up to which that server has been sent the shard's changes.
func MarkKey(shard int) string { return "mark:" + strconv.Itoa(shard) }

// Mark returns the entry of a mark.
func Mark(committed time.Time) []byte { return Trip{Rev: committed.UnixMilli()}.Encode() }
