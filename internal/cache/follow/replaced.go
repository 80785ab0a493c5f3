package follow

import (
	"bytes"
	"maps"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/span"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// A key stays pinned for pinTime after a snapshot last read it again, and a replaced value is kept for as long.
	pinTime = time.Second
	// maxPins and maxReplacedBytes bound one shard's share. Past them a snapshot only takes more rounds.
	maxPins, maxReplacedBytes = 2 * span.MaxKeys, 1 << 20
	// replacedBytes is what a value costs besides its key and row.
	replacedBytes = 192
)

// replaced keeps the last values of the keys that snapshots have had to read again. Otherwise rereads would chase each other:
//
//  1. Node X has x as of 100, and node Y has y as of 110.
//  2. The snapshot asks X for x at 110. X's next piece of feed ends at 120, and changes x at 115.
//  3. Now y falls short, and by the time that Y has reached 115, y has changed again.
type replaced struct {
	pins map[string]*pin
	// values is oldest first, and all are of one past.
	values  []replacedValue
	past    past
	bytes   int
	sweepAt clock.Instant
}

// pin says until when a key's values are kept, and by when its entry was last stored from outside the feed.
type pin struct{ until, storedBy clock.Instant }

type replacedValue struct {
	key      string
	row      []byte
	meta     memory.Meta
	evidence fresh.Evidence
	at       clock.Instant
}

func (v *replacedValue) size() int { return replacedBytes + len(v.key) + len(v.row) }

// past differs whenever positions that the node has applied may have been given up.
type past struct {
	log                span.Log
	newRunAt, lapsedAt clock.Instant
}

func pastOf(v *fresh.View) past { return past{v.SpanLog(), v.NewRunAt, v.LapsedAt} }

// review forgets what has expired, or is of another past.
func (r *replaced) review(now clock.Instant, v *fresh.View) {
	if present := pastOf(v); present != r.past {
		r.values, r.bytes, r.past = nil, 0, present
	}
	for len(r.values) > 0 && (r.bytes > maxReplacedBytes || now.Sub(r.values[0].at) > pinTime) {
		r.bytes -= r.values[0].size()
		r.values[0], r.values = replacedValue{}, r.values[1:]
	}
	if now < r.sweepAt {
		return
	}
	r.sweepAt = now.Add(pinTime)
	maps.DeleteFunc(r.pins, func(_ string, p *pin) bool { return p.until <= now })
	if len(r.pins) == 0 {
		*r = replaced{}
	}
}

// keepReplaced comes just before a commit changes a key's entry.
func (s *Shard) keepReplaced(now clock.Instant, l *fresh.Layout, key string, commit *origin.Commit) {
	r := &s.replaced
	r.review(now, &s.next)
	if r.pins[key] == nil {
		return
	}
	name := keyspace.View(key)
	ref, ok := s.memory.Peek(name)
	if !ok {
		return
	}
	defer ref.Release()
	value := replacedValue{meta: ref.Meta(), at: now}
	if !s.followsValue(l, name, &value.meta) || len(ref.Row()) > maxReplacedBytes/4 {
		return
	}
	s.next.Evidence(name, &value.meta, &value.evidence)
	if value.evidence, ok = value.evidence.Until(commit.End, commit.Stamp); ok {
		value.key, value.row = strings.Clone(key), bytes.Clone(ref.Row())
		r.values, r.bytes = append(r.values, value), r.bytes+value.size()
	}
}

// followsValue reports whether a value has not been dropped, and the feed has named every change to its key since.
func (s *Shard) followsValue(l *fresh.Layout, key []byte, meta *memory.Meta) bool {
	return s.live(l, keyspace.SlotOf(key), key, meta) && s.next.Tracks(key, meta)
}

// Pin has the key's next values kept, for a snapshot that may have to ask for one of them.
func (s *Shard) Pin(now clock.Instant, key string) {
	r := &s.replaced
	r.review(now, &s.next)
	if r.pins == nil {
		r.pins, r.past, r.sweepAt = map[string]*pin{}, pastOf(&s.next), now.Add(pinTime)
	}
	if p := r.pins[key]; p != nil {
		p.until = now.Add(pinTime)
	} else if len(r.pins) < maxPins {
		r.pins[key] = &pin{until: now.Add(pinTime), storedBy: now}
	}
}

// admitsOverPin reports whether an outside entry may be stored, and notes that it will be.
// Under a late feed, other reads' fills would keep a pinned entry ahead of the feed for as long as its row is written.
// They may once the feed is so late that they need the fill's own horizon.
func (s *Shard) admitsOverPin(now clock.Instant, key string) bool {
	p := s.replaced.pins[key]
	if p == nil || now >= p.until {
		delete(s.replaced.pins, key)
		return true
	} else if now.Sub(s.next.Horizon) < protocol.Usable/2 && s.Tracks(key) {
		return false
	}
	p.storedBy = max(p.storedBy, now)
	return true
}

// Rechecked reports whether a pinned key's entry was stored before the shard's last proof.
func (s *Shard) Rechecked(key []byte) bool {
	p := s.replaced.pins[string(key)]
	return p != nil && p.storedBy <= s.next.Horizon
}

// Replaced returns the key's first kept value from the position that a read demands on, if that satisfies the read.
// The caller must not change the row.
func (s *Shard) Replaced(read *fresh.Read, pass *fresh.Pass) (row []byte, ok bool) {
	r, l := &s.replaced, s.knowledge.Layout()
	at := read.Demand.Position(r.past.log)
	if at == 0 || r.past != pastOf(&s.next) {
		return nil, false
	}
	var best *replacedValue
	for i := range r.values {
		value := &r.values[i]
		if value.evidence.LastsTo() >= at && value.key == string(read.Key) && (best == nil || value.meta.Upper < best.meta.Upper) {
			best = value
		}
	}
	// The feed may since have said that it lacked some of the table's changes.
	if best == nil || !s.followsValue(l, read.Key, &best.meta) {
		return nil, false
	}
	return best.row, l.Satisfy(&s.next, &best.evidence, read, pass)
}
