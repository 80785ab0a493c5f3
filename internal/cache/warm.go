package cache

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/store"
)

const (
	// warmDelay lets the other holders' feeds pass the point where this node's fence begins.
	warmDelay = 300 * time.Millisecond
	// warmFeedWait is how long warming waits for a shard that has no feed.
	warmFeedWait = 3 * time.Second
	warmTimeout  = 500 * time.Millisecond
	warmTries    = 3
	// A reply ends after this many bytes, or after this many entries were looked at. Both nodes
	// handle it on the thread that answers reads, so it must take well under a millisecond.
	warmReplyBytes   = 32 << 10
	warmReplyEntries = 1024
)

// warmer copies the entries of newly held slots from their other holders. It costs the origin
// nothing, and is safe for the same reason as a fill: each entry must pass the fence.
type warmer struct {
	mu        sync.Mutex
	placement *placement.Map
	// cold is the slots still to be copied, and failed the holders that did not answer.
	cold   keyspace.SlotSet
	failed []placement.NodeID
	// pending says that there are cold slots. Copying starts at startAt, once there are feeds.
	pending        bool
	since, startAt clock.Instant
	transfers      []*transfer
	lastID         protocol.Registration
}

// transfer is one scan of another node.
type transfer struct {
	id     protocol.Registration
	from   placement.NodeID
	slots  *keyspace.SlotSet
	cursor store.Cursor
	asked  clock.Instant
	tries  int
}

// Warm reports whether the node has copied all that it can for the slots it holds.
func (c *Cache) Warm() bool {
	c.warmer.mu.Lock()
	defer c.warmer.mu.Unlock()
	return c.warmer.placement != nil && !c.warmer.pending
}

func (c *Cache) startWarming(now clock.Instant, m *placement.Map, before, after *slots) {
	w := &c.warmer
	w.mu.Lock()
	defer w.mu.Unlock()
	w.placement = m
	if before == after {
		return
	}
	for i := range w.cold {
		w.cold[i] = after.set[i] & (w.cold[i] | ^before.set[i])
	}
	w.pending, w.since, w.startAt = w.cold != keyspace.SlotSet{}, now, 0
	w.transfers, w.failed = nil, nil
}

func (c *Cache) tickWarming(now clock.Instant) {
	w := &c.warmer
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.pending {
		return
	}
	if w.startAt == 0 {
		unfed := func(s *shard) bool { return now.Sub(s.view.Load().horizon) > protocol.Usable }
		if slices.ContainsFunc(c.layout.Load().shards, unfed) && now.Sub(w.since) < warmFeedWait {
			return
		}
		w.startAt = now.Add(warmDelay)
	}
	if now < w.startAt {
		return
	}
	if len(w.transfers) == 0 {
		c.planTransfers()
		w.pending = len(w.transfers) > 0
	}
	w.transfers = slices.DeleteFunc(w.transfers, func(t *transfer) bool {
		if now.Sub(t.asked) < warmTimeout {
			return false
		}
		if t.tries++; t.tries > warmTries {
			w.failed = append(w.failed, t.from)
			return true
		}
		c.askWarm(now, t)
		return false
	})
}

// planTransfers gives each cold slot to its best other holder, and gives up on those with none.
func (c *Cache) planTransfers() {
	w := &c.warmer
	for slot := range keyspace.Slot(keyspace.Slots) {
		if !w.cold.Has(slot) {
			continue
		}
		for _, i := range w.placement.Serving(slot) {
			holder := w.placement.Nodes[i]
			if holder.ID == c.self || holder.State == placement.Joining || slices.Contains(w.failed, holder.ID) {
				continue
			}
			at := slices.IndexFunc(w.transfers, func(t *transfer) bool { return t.from == holder.ID })
			if at < 0 {
				w.lastID++
				at, w.transfers = len(w.transfers), append(w.transfers,
					&transfer{id: protocol.Registration(c.seed) + w.lastID, from: holder.ID, slots: new(keyspace.SlotSet)})
			}
			w.transfers[at].slots.Add(slot)
			break
		}
	}
	if len(w.transfers) == 0 {
		w.cold = keyspace.SlotSet{}
	}
}

func (c *Cache) askWarm(now clock.Instant, t *transfer) {
	t.asked = now
	c.send(t.from, protocol.Message{Registration: t.id, WarmAsk: &protocol.WarmAsk{Slots: t.slots, Cursor: t.cursor}})
}

func (c *Cache) takeWarmReply(now clock.Instant, from placement.NodeID, message protocol.Message) {
	reply := message.WarmReply
	for i := range reply.Entries {
		if s := c.layout.Load().shard(reply.Entries[i].Shard); s != nil {
			s.takeCopy(&reply.Entries[i])
		}
	}
	w := &c.warmer
	w.mu.Lock()
	defer w.mu.Unlock()
	w.transfers = slices.DeleteFunc(w.transfers, func(t *transfer) bool {
		if t.id != message.Registration || t.from != from || t.cursor != reply.From {
			return false
		}
		if t.cursor, t.tries = reply.Next, 0; !reply.Done {
			c.askWarm(now, t)
			return false
		}
		for i := range w.cold {
			w.cold[i] &^= t.slots[i]
		}
		return true
	})
}

func (s *shard) takeCopy(entry *protocol.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.cache.layout.Load()
	if meta, ok := s.recognize(l, entry, 0); ok {
		s.admit(l, entry, meta)
	}
}

func (c *Cache) answerWarmAsk(from placement.NodeID, message protocol.Message) {
	ask := message.WarmAsk
	reply := &protocol.WarmReply{From: ask.Cursor, Next: ask.Cursor}
	for size, seen := 0, 0; !reply.Done && size < warmReplyBytes && seen < warmReplyEntries; {
		reply.Next, reply.Done = c.store.Scan(reply.Next, func(key []byte, meta store.Meta, row []byte) {
			seen++
			if slot := keyspace.SlotOf(key); ask.Slots.Has(slot) {
				if entry, ok := c.export(slot, key, &meta, row); ok {
					reply.Entries, size = append(reply.Entries, entry), size+entry.Size()
				}
			}
		})
	}
	c.send(from, protocol.Message{Registration: message.Registration, WarmReply: reply})
}

// export copies a tracked entry, as of the position through which it is known to be current.
// The caller holds the entry's lock.
func (c *Cache) export(slot keyspace.Slot, key []byte, meta *store.Meta, row []byte) (protocol.Entry, bool) {
	l, s, v := c.locate(slot, meta)
	if s == nil || meta.Lower < v.floor {
		return protocol.Entry{}, false
	}
	through := v.evidence(meta).through
	return protocol.Entry{
		Key: string(key), Row: bytes.Clone(row), Absent: meta.Absent,
		Shard: s.id, Bucket: meta.Bucket, Epoch: l.routes[meta.Bucket].epoch,
		System: v.history.System, Timeline: v.history.Timeline, Fingerprint: l.facts[s.id].Version().Fingerprint,
		Booted: v.booted, Lower: through, Upper: max(through, meta.Upper),
	}, true
}
