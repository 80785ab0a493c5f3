//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"math"
	"sort"
	"strconv"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A commit numbers a shard's commits, from one. All shards have made equally many. The first few load the active rows,
// and each later one writes one row. A row's version is the last of those that wrote it, or zero.
type commit int64

// logStart is where the log begins. From there to zero it has only other tables' commits.
const logStart commit = -100_000

// A rowID is a primary key. Modulo the shards it is the row's shard, and the quotient is its rank there, the busiest first.
// Ranks past the active rows are cold: such rows exist, and are never loaded or written.
type rowID int64

const (
	table = "trips"
	// loadRows is how many rows a loading commit has. Nodes would not store those of a much larger one.
	loadRows = 200
	// Tramline's reads and writes follow Zipf's law with these exponents.
	readSkew, writeSkew = 0.9, 0.7
)

func (c commit) end() wal.LSN        { return wal.LSN(1<<30 + 1024*c) }
func (c commit) xid() origin.XID     { return origin.XID(1000 + c - logStart) }
func (c commit) stamp() origin.Stamp { return origin.StampOf(c.end(), 1) }

func (id rowID) appendKey(b []byte) []byte {
	return strconv.AppendInt(append(b, table+":"...), int64(id), 10)
}

func idOf(key string) rowID {
	id, _ := strconv.ParseInt(key[len(table)+1:], 10, 64) // only this program makes keys
	return rowID(id)
}

// tiers is how many equally busy parts a shard's active rows form.
const tiers = 32

// skew has the rank at which each tier begins, and the number of ranks.
type skew [tiers + 1]int64

func newSkew(ranks int64, exponent float64) (s skew) {
	top := math.Pow(float64(ranks+1), 1-exponent) - 1
	for tier := 1; tier < tiers; tier++ {
		first := int64(math.Pow(top*float64(tier)/tiers+1, 1/(1-exponent))) - 1
		s[tier] = min(max(first, s[tier-1]+1), ranks-int64(tiers-tier))
	}
	s[tiers] = ranks
	return s
}

// rank takes the tiers in turn, and the ranks of each in turn.
func (s *skew) rank(draw int64) int64 {
	tier := draw % tiers
	return s[tier] + draw/tiers%(s[tier+1]-s[tier])
}

// lastDraw returns the last draw before a limit that gives a rank, or -1.
func (s *skew) lastDraw(rank, limit int64) int64 {
	tier := sort.Search(tiers, func(tier int) bool { return s[tier+1] > rank })
	first, period := (rank-s[tier])*tiers+int64(tier), (s[tier+1]-s[tier])*tiers
	if first >= limit {
		return -1
	}
	return first + (limit-1-first)/period*period
}

// store says what each commit wrote.
type store struct {
	shards, ranks int64
	// loaded is the last loading commit.
	loaded        commit
	reads, writes skew
}

func newStore(o Options) *store {
	ranks := o.Rows / int64(o.Shards)
	return &store{
		shards: int64(o.Shards), ranks: ranks, loaded: commit((ranks + loadRows - 1) / loadRows),
		reads: newSkew(ranks, readSkew), writes: newSkew(ranks, writeSkew),
	}
}

func (s *store) id(shard keyspace.Shard, rank int64) rowID {
	return rowID(rank*s.shards + int64(shard))
}

func (s *store) shardOf(id rowID) keyspace.Shard { return keyspace.Shard(int64(id) % s.shards) }

// written returns the row of a commit that is past the loading ones.
func (s *store) written(shard keyspace.Shard, c commit) rowID {
	return s.id(shard, s.writes.rank(int64(c-s.loaded-1)))
}

// version returns that of a row, just after a commit.
func (s *store) version(id rowID, at commit) commit {
	rank := int64(id) / s.shards
	if rank >= s.ranks {
		return 0
	}
	if draw := s.writes.lastDraw(rank, int64(at-s.loaded)); draw >= 0 {
		return s.loaded + 1 + commit(draw)
	}
	return 0
}

// A row is its id and version, and then padding. Nodes do not look inside.
const rowHeader = 16

var padding = bytes.Repeat([]byte("abcdefghijklmnop"), 1001)

// body has Tramline's sizes. Three writes in ten change a row's.
func body(id rowID, version commit) []byte {
	h := scramble(int64(id))
	if change := scramble(int64(version) ^ int64(h)); change%10 < 3 {
		h = change / 10
	}
	size := 200 + h>>10%500
	if h%1000 >= 995 {
		size = 4000 + h>>10%12000
	} else if h%1000 >= 800 {
		size = 700 + h>>10%1100
	}
	return padding[version%16:][:size-rowHeader]
}

func rowOf(id rowID, version commit) []byte {
	rest := body(id, version)
	row := binary.LittleEndian.AppendUint64(make([]byte, 0, rowHeader+len(rest)), uint64(id))
	return append(binary.LittleEndian.AppendUint64(row, uint64(version)), rest...)
}

// fault says what is wrong with a row that must be as of a commit from least to most, or is empty.
func (s *store) fault(id rowID, row []byte, least, most commit) string {
	if len(row) < rowHeader || rowID(binary.LittleEndian.Uint64(row)) != id {
		return "it is not the key's row"
	}
	switch version := commit(binary.LittleEndian.Uint64(row[8:])); {
	case version < 0 || version > most || s.version(id, version) != version:
		return "no commit has written that version"
	case !bytes.Equal(row[rowHeader:], body(id, version)):
		return "its bytes are garbled"
	case version < s.version(id, least):
		return "it is stale"
	}
	return ""
}

func scramble(x int64) uint64 {
	h := uint64(x+1) * 0x9E3779B97F4A7C15
	return (h ^ h>>29) * 0xBF58476D1CE4E5B9 >> 16
}

// A coldRead numbers the reads of cold keys on all nodes.
type coldRead int64

// cold says which node makes a read, and of which key. The key of a repeat is that of a read of the last second.
func (s *store) cold(o *Options, read coldRead) (node int, id rowID, repeat bool) {
	h := scramble(int64(read))
	node, repeat = int(h%uint64(o.Nodes)), float64(h>>12%1000) < 1000*o.Repeats
	if repeat {
		read = max(0, read-1-coldRead(h>>24)%coldRead(o.Misses+1))
	}
	return node, s.id(keyspace.Shard(scramble(^int64(read))%uint64(s.shards)), s.ranks+int64(read)), repeat
}
