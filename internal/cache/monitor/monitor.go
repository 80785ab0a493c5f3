// Package monitor compares one entry at a time with a fresh fill. It would notice a broken assumption,
// such as a change that neither the stream nor the fingerprint shows.
package monitor

import (
	"bytes"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

// Wait is how long a sample's want stays in the guard's queue, behind every read's.
const Wait = 500 * time.Millisecond

// permitsPerSample is how much of the origin limit a node's monitor spends on average for each call of Sample, at most.
const permitsPerSample = 10

// Monitor samples one node's entries. It is safe for concurrent use.
type Monitor struct {
	Knowledge *fresh.Knowledge
	Memory    *memory.Memory
	// Want asks for a fill of an entry's key, if possible from another member than besides.
	Want func(now clock.Instant, entry *protocol.Entry, besides protocol.Member)
	// Drop is told of a wrong entry that a second fill has confirmed. Others are likely to be wrong too.
	Drop func(now clock.Instant, wrong *protocol.Entry)

	// These belong to Sample.
	cursor memory.Cursor
	// picked is the last key that was taken from the piece at cursor.
	picked  string
	suspect *suspect
	// askedAt is when the last fill was asked for.
	askedAt clock.Instant
	// owed is what earlier samples cost beyond that allowance.
	owed int

	mu sync.Mutex
	// key is being sampled, and fill is its result once that has come.
	key  string
	fill *protocol.Result
	// filledAt is when the last such result came.
	filledAt clock.Instant

	compared, mismatched uint64
}

// suspect is an entry that differed from a fill. The fault may be that one member's.
type suspect struct {
	entry protocol.Entry
	fill  *protocol.Result
	tries int
}

// confirmTries is how many samples wait for a suspect's second fill.
const confirmTries = 5

// Claims takes the fill of the sampled key, which must not replace the entry it is to judge.
func (m *Monitor) Claims(now clock.Instant, result *protocol.Result) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if result.Entry.Key != m.key || m.fill != nil {
		return false
	}
	m.fill, m.filledAt = result.Clone(), now
	return true
}

// Sample judges the last sample and starts the next. If the entry differed from the store, it
// removes the entry and returns its key. Calls must not overlap, and should be a second or so apart.
func (m *Monitor) Sample(now clock.Instant) (wrong string) {
	m.mu.Lock()
	fill, filledAt := m.fill, m.filledAt
	m.key, m.fill = "", nil
	m.mu.Unlock()

	if m.suspect != nil {
		m.confirm(now, fill)
	} else if fill != nil {
		wrong = m.judge(fill, filledAt)
	}

	var besides protocol.Member
	var next protocol.Entry
	if s := m.suspect; s != nil {
		next, besides = s.entry, s.fill.Member
	} else if m.owed = max(0, m.owed-permitsPerSample); m.owed == 0 {
		next = m.pick()
		m.owed = m.cost(&next)
	}
	m.mu.Lock()
	m.key = next.Key
	m.mu.Unlock()
	if next.Key != "" {
		m.askedAt = now
		m.Want(now, &next, besides)
	}
	return wrong
}

func (m *Monitor) cost(entry *protocol.Entry) int {
	if facts := m.Knowledge.Layout().Facts; int(entry.Shard) < len(facts) {
		if table := facts[entry.Shard].Table(entry.Key); table != nil {
			return table.Permits()
		}
	}
	return 0
}

// piecesPerPick bounds the search through an empty memory.
const piecesPerPick = 64

// pick returns the next tracked entry of the scan, or the zero Entry. It takes each piece's in the order of their keys.
func (m *Monitor) pick() (next protocol.Entry) {
	for range piecesPerPick {
		cursor, done := m.Memory.Scan(m.cursor, func(key []byte, entry memory.Ref) {
			if string(key) > m.picked && (next.Key == "" || string(key) < next.Key) && !entry.Meta().TooLarge {
				if exported, tracked := m.Knowledge.Export(key, entry); tracked {
					next = exported
				}
			}
		})
		if m.picked = next.Key; next.Key != "" {
			break
		}
		if m.cursor = cursor; done {
			m.cursor = 0
		}
	}
	return next
}

// judge returns the fill's key if its entry was wrong.
func (m *Monitor) judge(fill *protocol.Result, filledAt clock.Instant) (wrong string) {
	entry, compared, same := m.compare(&fill.Entry, filledAt)
	if !compared {
		return ""
	}
	if !same {
		wrong, m.suspect = entry.Key, &suspect{entry: entry, fill: fill}
		m.Memory.Update(wrong, func(old memory.Meta, _ bool) (memory.Meta, []byte, memory.Action) {
			return old, nil, memory.Remove
		})
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.compared++; !same {
		m.mismatched++
	}
	return wrong
}

// confirm drops the suspect's table if a second fill agrees with the first. If they differ, either
// the row has changed meanwhile or a member is at fault, and nothing speaks against other entries.
func (m *Monitor) confirm(now clock.Instant, second *protocol.Result) {
	s := m.suspect
	if s.tries++; second != nil || s.tries >= confirmTries {
		m.suspect = nil
	}
	if second != nil && second.Outcome == s.fill.Outcome && bytes.Equal(second.Entry.Row, s.fill.Entry.Row) {
		m.Drop(now, &s.entry)
	}
}

// Samples returns how many entries have been compared with the store, and how many differed.
func (m *Monitor) Samples() (compared, mismatched uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.compared, m.mismatched
}

// compare reports whether the stored entry was current throughout the fill's bounds, and if so
// whether the two agree.
func (m *Monitor) compare(fill *protocol.Entry, filledAt clock.Instant) (entry protocol.Entry, compared, same bool) {
	v := m.Knowledge.Layout().View(fill.Shard)
	if v == nil || max(v.LapsedAt, v.BootedAt) > m.askedAt {
		return entry, false, false // The fill may be of a log that is gone, whose positions look like the entry's.
	}
	// As for a token, a later proof will do instead of a position.
	reach := fill.Upper
	if v.Horizon < filledAt {
		reach = v.Reach(reach)
	}
	key := []byte(fill.Key)
	ref, ok := m.Memory.Peek(key)
	if !ok {
		return entry, false, false
	}
	defer ref.Release()
	meta := ref.Meta()
	entry, ok = m.Knowledge.Export(key, ref)
	compared = ok && entry.Shard == fill.Shard && entry.Epoch == fill.Epoch && entry.Timeline == fill.Timeline &&
		entry.Booted == fill.Booted && entry.Fingerprint == fill.Fingerprint && meta.Upper <= fill.Lower && reach <= entry.Lower
	return entry, compared, ref.Holds(fill.Absent, fill.Row)
}
