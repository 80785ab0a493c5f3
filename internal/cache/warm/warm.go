// Package warm copies the entries of newly held or owned slots from their other holders. It costs the origin
// nothing, and is safe for the same reason as a fill: each entry must pass the fence.
package warm

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// delay lets the other holders' feeds pass the point where this node's fence begins.
	delay = 300 * time.Millisecond
	// feedWait is how long warming waits for a shard that has no feed.
	feedWait = 3 * time.Second
	// lagWait is how long a scan waits for a holder whose feed is late.
	lagWait  = 10 * time.Second
	timeout  = 500 * time.Millisecond
	maxTries = 3
	// A reply ends after this many bytes, or after this many entries were looked at. Both nodes
	// handle it on the thread that answers reads, so it must take well under a millisecond.
	replyBytes   = 32 << 10
	replyEntries = 1024
	// A node that already has mostOfSample of sampleSize copies in a row is warm, and copies the rest while it serves.
	sampleSize, mostOfSample = 2048, 7.0 / 8
	// If replies take slowReply, the copying would take minutes, while the other nodes are overloaded with this one's reads.
	// Then partOfSample will do. A read that misses asks those nodes, and so costs the origin nothing.
	slowReply, partOfSample = 100 * time.Millisecond, 1.0 / 2
)

// Taken says what became of some copies.
type Taken struct {
	// Had counts those that the node could serve already, or knew where to find.
	Had int
	// Behind says that some were of no use, since their holder's feed has yet to reach the start of this node's.
	Behind bool
}

// Warmer asks for copies, and answers other nodes' requests. It is safe for concurrent use.
type Warmer struct {
	Self      placement.NodeID
	Seed      uint64
	Knowledge *fresh.Knowledge
	Memory    *memory.Memory
	Send      func(to placement.NodeID, message protocol.Message)
	// Take stores those copies that may be stored.
	Take func(clock.Instant, []protocol.Entry) Taken
	// Patch gives a row the columns that its table has gained, which it otherwise gets at its next read.
	Patch func(key string, bucket keyspace.Bucket)

	mu        sync.Mutex
	placement *placement.Map
	held      keyspace.SlotSet
	// cold is the slots still to be copied, and failed the holders that did not answer.
	cold   keyspace.SlotSet
	failed []placement.NodeID
	// pending says that there are cold slots. Copying starts at startAt, once there are feeds.
	pending        bool
	since, startAt clock.Instant
	transfers      []*transfer
	lastID         protocol.Registration
	sample         sample
	loads          loads
	// Copied counts the entries that other nodes have sent.
	Copied atomic.Uint64
}

// sample tells whether the node has most of what it is copying, as after a short absence.
type sample struct {
	// scans counts those begun since the node was last warm. Only the first is a fair sample: another begins with what that copied.
	scans int
	// Of the copies, the node had some, and some came in slow replies.
	copies, had, slow int
	suffices          bool
}

func (s *sample) count(copies, had int, slow bool) {
	s.copies, s.had = s.copies+copies, s.had+had
	if slow {
		s.slow += copies
	}
	if s.copies >= sampleSize {
		enough := mostOfSample
		if 2*s.slow > s.copies {
			enough = partOfSample
		}
		s.suffices = s.suffices || (s.scans == 1 && float64(s.had) >= enough*float64(s.copies))
		s.copies, s.had, s.slow = 0, 0, 0
	}
}

// transfer is one scan of another node.
type transfer struct {
	id     protocol.Registration
	from   placement.NodeID
	slots  *keyspace.SlotSet
	cursor protocol.Cursor
	asked  clock.Instant
	tries  int
	// behindAt is when the holder's copies were first found to be behind, or zero.
	behindAt clock.Instant
}

// Done reports whether the node has copied all that it can for the slots it holds, or has most of it anyway.
func (w *Warmer) Done() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.placement != nil && (!w.pending || w.sample.suffices)
}

// HasEnough lets the node count as warm until its slots change. It copies the rest while it serves.
func (w *Warmer) HasEnough() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sample.suffices = true
}

// Cold reports whether a slot has yet to be copied.
func (w *Warmer) Cold(slot keyspace.Slot) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.cold.Has(slot)
}

// Start takes a placement.
func (w *Warmer) Start(now clock.Instant, m *placement.Map) {
	w.mu.Lock()
	defer w.mu.Unlock()
	held := m.Held(w.Self)
	if w.placement = m; held == w.held {
		return
	}
	for i := range w.cold {
		w.cold[i] = held[i] & (w.cold[i] | ^w.held[i])
	}
	w.held = held
	w.loads.hold(held)
	if w.sample.suffices {
		w.sample = sample{}
	}
	w.pending, w.since, w.startAt = w.cold != keyspace.SlotSet{}, now, 0
	w.transfers, w.failed = nil, nil
}

// Tick does what is due.
func (w *Warmer) Tick(now clock.Instant) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.pending {
		return
	}
	if w.startAt == 0 {
		unfed := func(s *fresh.Shard) bool { return now.Sub(s.Load().Horizon) > protocol.Usable }
		if slices.ContainsFunc(w.Knowledge.Layout().Shards, unfed) && now.Sub(w.since) < feedWait {
			return
		}
		w.startAt = now.Add(delay)
	}
	if now < w.startAt || (len(w.transfers) == 0 && w.awaitsLoads(now)) {
		return
	}
	if len(w.transfers) == 0 {
		w.sample.scans++
		w.planTransfers()
		if len(w.transfers) == 0 {
			w.pending, w.sample = false, sample{}
		}
	}
	w.transfers = slices.DeleteFunc(w.transfers, func(t *transfer) bool {
		if now.Sub(t.asked) < timeout {
			return false
		}
		if t.tries++; t.tries > maxTries {
			w.failed = append(w.failed, t.from)
			return true
		}
		w.ask(now, t)
		return false
	})
}

// planTransfers gives each cold slot to its best other holder, and gives up on those with none.
func (w *Warmer) planTransfers() {
	for slot := range keyspace.Slot(keyspace.Slots) {
		if !w.cold.Has(slot) {
			continue
		}
		for _, i := range w.placement.Serving(slot) {
			holder := w.placement.Nodes[i]
			if holder.ID == w.Self || holder.State == placement.Joining || slices.Contains(w.failed, holder.ID) {
				continue
			}
			at := slices.IndexFunc(w.transfers, func(t *transfer) bool { return t.from == holder.ID })
			if at < 0 {
				w.lastID++
				at, w.transfers = len(w.transfers), append(w.transfers,
					&transfer{id: protocol.Registration(w.Seed) + w.lastID, from: holder.ID, slots: new(keyspace.SlotSet)})
			}
			w.transfers[at].slots.Add(slot)
			break
		}
	}
	if len(w.transfers) == 0 {
		w.cold = keyspace.SlotSet{}
	}
}

func (w *Warmer) ask(now clock.Instant, t *transfer) {
	t.asked = now
	w.Send(t.from, protocol.Message{Registration: t.id, WarmAsk: &protocol.WarmAsk{Slots: t.slots, Cursor: t.cursor, Loaded: w.loads.kept()}})
}

// Replied takes a WarmReply.
func (w *Warmer) Replied(now clock.Instant, from placement.NodeID, message protocol.Message) {
	reply := message.WarmReply
	taken := w.Take(now, reply.Entries)
	w.Copied.Add(uint64(len(reply.Entries)))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.transfers = slices.DeleteFunc(w.transfers, func(t *transfer) bool {
		if t.id != message.Registration || t.from != from || t.cursor != reply.From {
			return false
		}
		if taken.Behind {
			if t.behindAt = cmp.Or(t.behindAt, now); now.Sub(t.behindAt) < lagWait {
				t.tries = 0 // Tick asks for the same again.
				return false
			}
		}
		if t.behindAt == 0 { // A repeated reply has copies that the scan itself has brought.
			w.sample.count(len(reply.Entries), taken.Had, t.tries > 1 || now.Sub(t.asked) >= slowReply)
		}
		if t.cursor, t.tries = reply.Next, 0; !reply.Done {
			w.ask(now, t)
			return false
		}
		for i := range w.cold {
			w.cold[i] &^= t.slots[i]
		}
		return true
	})
}

// Asked answers a WarmAsk.
func (w *Warmer) Asked(from placement.NodeID, message protocol.Message) {
	ask := message.WarmAsk
	reply, next := &protocol.WarmReply{From: ask.Cursor}, memory.Cursor(ask.Cursor)
	for size, seen := 0, 0; !reply.Done && size < replyBytes && seen < replyEntries; {
		export := func(key []byte, ref memory.Ref) bool {
			entry, ok := w.Knowledge.Export(key, ref)
			if ok {
				reply.Entries, size = append(reply.Entries, entry), size+entry.Size()
			}
			return ok
		}
		var dropped []protocol.Entry
		next, reply.Done = w.Memory.Scan(next, func(key []byte, ref memory.Ref) {
			if seen++; ask.Slots.Has(ref.Slot()) && !w.wasLoaded(ask.Loaded, ref) && !export(key, ref) {
				dropped = append(dropped, protocol.Entry{Key: string(key), Bucket: ref.Meta().Bucket})
			}
		})
		for _, entry := range dropped {
			w.Patch(entry.Key, entry.Bucket)
			if ref, found := w.Memory.Peek([]byte(entry.Key)); found {
				export([]byte(entry.Key), ref)
				ref.Release()
			}
		}
	}
	reply.Next = protocol.Cursor(next)
	w.Send(from, protocol.Message{Registration: message.Registration, WarmReply: reply})
}
