// Package changes holds what transactions have changed until they commit, in bounded memory.
//
// A Set says less as it grows, and never leaves a change out. It has rows at first, then keys, then
// only their hashes, and in the end only the names of tables.
package changes

import (
	"slices"
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

const (
	// MaxRowBytes and MaxKeys are where one set stops keeping rows, and keys.
	MaxRowBytes = origin.MaxRowBytes
	MaxKeys     = 100_000

	// These are where all the sets of a Memory stop keeping rows, keys and hashes.
	memoryForRows, memoryForKeys, memoryForHashes = 16 << 20, 24 << 20, 48 << 20
	// A set this small is spared those three, or a bulk transaction that is left open would make every
	// ordinary commit lose its rows. The members' connection limits bound how many there are.
	smallBytes = 64 << 10

	// changeBytes is what a Change takes besides its key and row, and hashBytes what a hash does, with room to grow.
	changeBytes, hashBytes = 96, 5
)

// Memory is shared by the sets of one node. The zero Memory is ready, and safe for concurrent use.
type Memory struct{ bytes atomic.Int64 }

// Bytes is what the sets hold together.
func (m *Memory) Bytes() int { return int(m.bytes.Load()) }

// Set is the changes of one transaction, or of several. Each must end with Commit, Drop or a Take.
type Set struct {
	memory          *Memory
	bytes, rowBytes int
	keysOnly        bool

	list []origin.Change
	// hashes replaces list for good, and hashed names the tables of its keys.
	hashes []origin.KeyHash
	hashed []string
	tables []origin.TableChange
}

// NewSet returns an empty set.
func (m *Memory) NewSet() Set { return Set{memory: m} }

// WantsRows reports whether a row is worth encoding.
func (s *Set) WantsRows() bool { return !s.keysOnly }

// Add records a change.
func (s *Set) Add(change origin.Change) {
	table, _ := keyspace.TableName(change.Key)
	if s.Names(table) {
		return
	}
	used := s.memory.Bytes()
	if s.bytes+len(change.Row) < smallBytes {
		used = 0
	}
	if s.hashes != nil || len(s.list) >= MaxKeys || used >= memoryForKeys {
		s.addHashes([]string{table}, origin.HashKey([]byte(change.Key)))
		return
	}
	if change.Row != nil && (s.rowBytes+len(change.Row) > MaxRowBytes || used >= memoryForRows) {
		s.keysOnly, change.Op, change.Row = true, origin.Invalidate, nil
	}
	s.list, s.rowBytes = append(s.list, change), s.rowBytes+len(change.Row)
	s.resize(s.bytes + changeBytes + len(change.Key) + len(change.Row))
}

func (s *Set) addHashes(tables []string, hashes ...origin.KeyHash) {
	note := func(table string) {
		if !slices.Contains(s.hashed, table) {
			s.hashed = append(s.hashed, table)
		}
	}
	for _, change := range s.list {
		if change.Op == origin.Edit && flaw.On(flaw.KeysOnlyList) {
			continue
		}
		table, _ := keyspace.TableName(change.Key)
		note(table)
		s.hashes = append(s.hashes, origin.HashKey([]byte(change.Key)))
	}
	for _, table := range tables {
		note(table)
	}
	s.list, s.keysOnly, s.hashes = nil, true, append(s.hashes, hashes...)
	if s.resize(hashBytes * len(s.hashes)); s.bytes >= smallBytes && s.memory.Bytes() >= memoryForHashes {
		for _, table := range s.hashed {
			s.AddTable(origin.TableChange{Table: table, Why: "open transactions changed too many rows to name them"})
		}
		s.hashes, s.hashed = nil, nil
		s.resize(0)
	}
}

// AddTable records that any row of a table may have changed.
func (s *Set) AddTable(change origin.TableChange) {
	if !s.Names(change.Table) {
		s.tables = append(s.tables, change)
	}
}

// Names reports whether the set has the whole of a table.
func (s *Set) Names(table string) bool {
	return slices.ContainsFunc(s.tables, func(c origin.TableChange) bool { return c.Table == table })
}

// Lists reports whether the set still has every one of its keys.
func (s *Set) Lists() bool { return s.hashes == nil && s.tables == nil }

// Take moves another set's changes into this one.
func (s *Set) Take(other *Set) {
	taken := *other
	other.Drop()
	for _, table := range taken.tables {
		s.AddTable(table)
	}
	if taken.hashes != nil {
		s.addHashes(taken.hashed, taken.hashes...)
	}
	for _, change := range taken.list {
		s.Add(change)
	}
}

// Commit empties the set into a commit, which still lacks its position and id.
func (s *Set) Commit() origin.Commit {
	commit := origin.Commit{Changes: s.list, Tables: s.tables}
	if s.tables != nil {
		commit.Changes = slices.DeleteFunc(s.list, func(change origin.Change) bool {
			table, _ := keyspace.TableName(change.Key)
			return s.Names(table)
		})
	}
	if s.hashes != nil {
		commit.Filter = origin.NewFilter(s.hashes)
	}
	s.Drop()
	return commit
}

// Drop empties the set.
func (s *Set) Drop() {
	s.resize(0)
	*s = s.memory.NewSet()
}

func (s *Set) resize(bytes int) {
	s.memory.bytes.Add(int64(bytes - s.bytes))
	s.bytes = bytes
}
