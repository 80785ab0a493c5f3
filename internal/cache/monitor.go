package cache

import (
	"sync"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/store"
)

// monitorWait is how long a sample's want stays in the guard's queue, behind every read's.
const monitorWait = 500 * time.Millisecond

// monitor compares one entry at a time with a fresh fill. It would notice a broken assumption,
// such as a change that neither the stream nor the fingerprint shows.
type monitor struct {
	mu     sync.Mutex
	cursor store.Cursor
	// key is being sampled, and fill is its result once that has come.
	key  string
	fill *protocol.Entry

	compared, mismatched uint64
}

// claims takes the fill of the sampled key, which must not replace the entry it is to judge.
func (m *monitor) claims(entry *protocol.Entry) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if entry.Key != m.key || m.fill != nil {
		return false
	}
	m.fill = entry
	return true
}

// Sample judges the last sample and starts the next. If the entry differed from the store, it
// removes the entry and returns its key. Calls must not overlap, and should be a second or so apart.
func (c *Cache) Sample(now clock.Instant) (wrong string) {
	m := &c.monitor
	m.mu.Lock()
	fill := m.fill
	m.key, m.fill = "", nil
	m.mu.Unlock()

	compared, same := c.compare(fill)
	if compared && !same {
		wrong = fill.Key
		c.store.Update(wrong, func(old store.Meta, _ bool) (store.Meta, []byte, store.Action) {
			return old, nil, store.Remove
		})
	}
	var (
		next  protocol.Entry
		found bool
	)
	cursor, done := c.store.Scan(m.cursor, func(key []byte, meta store.Meta, _ []byte) {
		if !found {
			next, found = c.export(keyspace.SlotOf(key), key, &meta, nil)
		}
	})
	if m.cursor = cursor; done {
		m.cursor = 0
	}

	m.mu.Lock()
	m.key = next.Key
	if compared {
		m.compared++
	}
	if wrong != "" {
		m.mismatched++
	}
	m.mu.Unlock()
	if s := c.layout.Load().shard(next.Shard); found && s != nil {
		s.wantSample(now, &next)
	}
	return wrong
}

// Samples returns how many entries have been compared with the store, and how many differed.
func (c *Cache) Samples() (compared, mismatched uint64) {
	c.monitor.mu.Lock()
	defer c.monitor.mu.Unlock()
	return c.monitor.compared, c.monitor.mismatched
}

// compare reports whether the stored entry was current throughout the fill's bounds, and if so
// whether the two agree.
func (c *Cache) compare(fill *protocol.Entry) (compared, same bool) {
	if fill == nil {
		return false, false
	}
	key := []byte(fill.Key)
	ref, ok := c.store.Peek(key)
	if !ok {
		return false, false
	}
	defer ref.Release()
	meta := ref.Meta()
	entry, ok := c.export(keyspace.SlotOf(key), key, &meta, nil)
	compared = ok && entry.Shard == fill.Shard && entry.Epoch == fill.Epoch && entry.Timeline == fill.Timeline &&
		entry.Booted == fill.Booted && entry.Fingerprint == fill.Fingerprint && meta.Upper <= fill.Lower && fill.Upper <= entry.Lower
	return compared, sameRow(ref, fill)
}

func (s *shard) wantSample(now clock.Instant, entry *protocol.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.guard != nil && s.waiting.lines[entry.Key] == nil && !s.behind(now) {
		s.send(s.guard, protocol.Message{Want: &protocol.Want{Sent: now, Key: entry.Key, Bucket: entry.Bucket, Wait: monitorWait}})
	}
}
