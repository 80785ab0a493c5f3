// Package watch repeats session reads for clients, and tells them which values have changed.
//
// It keeps one thing true. Once a client has taken a set's replies so far, each watch that they leave covered has the
// value of a read whose answer stays within the staleness bound until the last reply's lease ends. So a client needs only
// a timer to know when it is no longer current, whatever becomes of this node.
//
// A set's round, which reads all of its watches twice a second, is what renews the lease. The feed only says
// which keys to read sooner, so it does no harm if it names too few. Every value comes from the cache's ordinary reads.
//
// A Hub does no I/O and reads no clock. One goroutine calls Step, and does all the work. The other methods only leave
// it a note, so any goroutine may call them, also under a shard's lock.
package watch

import (
	"cmp"
	"container/heap"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/ranked"
	"github.com/freshet/freshet/internal/model/watching"
)

const (
	// DefaultBytes is for a hub outside a node, which has a budget.
	DefaultBytes = 256 << 20
	// One Step takes calls until it has seen stepWork entries, and then serves sets until it has read as many watches.
	stepWork = 1024
	// mostHints bounds the changed keys that wait for a Step. Rounds find the rest.
	mostHints = 64 << 10
)

// Options are what a hub is made from.
type Options struct {
	Cache *cache.Cache
	// Reader, if set, stands in for the cache where a read is no usual hit.
	Reader cache.Reader
	// Wake must have Step called soon. It must not block.
	Wake func()
	// AfterMisses, if set, is called at the end of a Step that has made reads wait.
	AfterMisses func()
	// Bytes bounds the memory of all sets, and defaults to DefaultBytes.
	Bytes int64
}

// Name tells sets apart. A set is one connection's, or else has a name that its client chose.
type Name struct {
	Connection int
	Chosen     string
}

// Call is a client's request. The hub keeps it until it has replied.
type Call struct {
	Set Name
	// Sequence is zero for the call that makes the set, and then the last call's Next.
	Sequence uint64
	// Next defaults to one more than Sequence.
	Next    uint64
	Entries []watching.Entry
	// Encode appends an event to a reply. The first call's serves the set for good.
	Encode func(dst []byte, event *watching.Event) []byte
	// Reply is called once, by Step, and must not block.
	Reply func(Reply)
}

// Reply is the outcome of a call.
type Reply struct {
	// Events are so many, end to end.
	Events []byte
	Count  int
	// Lease is when the covered watches stop being current.
	Lease clock.Instant
	// Refusal, if set, says why there is no such set any more.
	Refusal string
}

// Hub is all the watches of one node.
type Hub struct {
	options Options
	seed    maphash.Seed
	inbox   inbox
	// listener is the cache's only while something is watched, so that the feed pays nothing otherwise.
	listener cache.Listener

	// watches and bytes are read by anybody.
	watches, bytes atomic.Int64

	sets   map[Name]*set
	agenda ranked.Heap[*set]
	// byKey has, for the hash of each watched key, the first of a list of watches.
	byKey  map[uint64]*watch
	misses misses
	reader reader
	// taken is what Step has taken from the inbox.
	taken notes
}

type inbox struct {
	mu sync.Mutex
	notes
}

type notes struct {
	calls   []*Call
	answers []*ask
	// hints are the hashes of changed keys.
	hints []uint64
}

// New returns a hub with no sets.
func New(options Options) *Hub {
	options.Bytes = cmp.Or(options.Bytes, DefaultBytes)
	if options.Reader == nil {
		options.Reader = options.Cache
	}
	h := &Hub{options: options, seed: maphash.MakeSeed(), sets: map[Name]*set{}}
	h.listener, h.misses.hub, h.reader.hub = h.hint, h, h
	return h
}

// Size returns the number of watches, and the memory that they are charged for. A nil hub has none.
func (h *Hub) Size() (watches int, bytes int64) {
	if h == nil {
		return 0, 0
	}
	return int(h.watches.Load()), h.bytes.Load()
}

// Call takes a client's request.
func (h *Hub) Call(call *Call) { h.note(func(n *notes) { n.calls = append(n.calls, call) }) }

// End ends a set now, which otherwise waits for its client for a few seconds.
func (h *Hub) End(name Name) {
	const noCallsNumber = ^uint64(0)
	h.Call(&Call{Set: name, Sequence: noCallsNumber, Reply: func(Reply) {}})
}

func (h *Hub) hint(commits []origin.Commit) {
	h.note(func(n *notes) {
		for c := range commits {
			changes := commits[c].Changes
			for i := range changes[:min(len(changes), mostHints-len(n.hints))] {
				n.hints = append(n.hints, maphash.String(h.seed, changes[i].Key))
			}
		}
	})
}

func (h *Hub) note(add func(*notes)) {
	h.inbox.mu.Lock()
	add(&h.inbox.notes)
	h.inbox.mu.Unlock()
	h.options.Wake()
}

// Step does a fraction of a millisecond of the work that is due, and returns when there will be more, unless Wake is called first.
func (h *Hub) Step(now clock.Instant) (next clock.Instant) {
	t := &h.taken
	h.inbox.mu.Lock()
	t.calls = append(t.calls, h.inbox.calls...)
	t.answers, t.hints, h.inbox.notes = h.inbox.answers, h.inbox.hints, notes{hints: t.hints[:0]}
	h.inbox.mu.Unlock()

	for work := 0; work < stepWork && len(t.calls) > 0; t.calls = t.calls[1:] {
		work += 1 + len(t.calls[0].Entries)
		h.takeCall(now, t.calls[0])
		t.calls[0] = nil
	}
	for _, a := range t.answers {
		h.misses.answered(now, a)
	}
	slices.Sort(t.hints)
	for _, hash := range slices.Compact(t.hints) {
		for w := h.byKey[hash]; w != nil; w = w.next {
			w.set.hurry(now, w)
		}
	}
	for work := 0; work < stepWork && len(h.agenda) > 0 && h.agenda[0].due <= now; {
		work += 1 + h.agenda[0].serve(now)
	}
	if h.misses.ask(now) && h.options.AfterMisses != nil {
		h.options.AfterMisses()
	}

	switch {
	case len(t.calls) > 0:
		return now
	case len(h.agenda) == 0:
		return clock.Never
	}
	return h.agenda[0].due
}

const (
	noSuchSet = "this node has no such set: it had no call for 5 s, or is on another node"
	outOfTurn = "the set has ended, since a call came out of turn: a reply was lost, a call went to another node, or two clients chose one name"
	noRoom    = "this node has no memory left for watches: raise its watch_memory"
)

// takeCall ends a set at a call that is out of turn. Otherwise:
//
//  1. A reply with a change is lost, and the client repeats its call.
//  2. The node has no change to tell, and renews the lease.
//  3. The client takes its old row for current.
func (h *Hub) takeCall(now clock.Instant, call *Call) {
	s := h.sets[call.Set]
	switch {
	case s == nil && call.Sequence > 0:
		call.Reply(Reply{Refusal: noSuchSet})
	case s == nil && call.Set.Connection == 0 && h.free() < setBytes:
		call.Reply(Reply{Refusal: noRoom})
	case s == nil:
		s = newSet(now, h, call)
		h.sets[call.Set] = s
		heap.Push(&h.agenda, s)
		s.take(now, call)
	case s.ended || (call.Sequence != s.next && !flaw.On(flaw.WatchSequence)):
		s.end(now, outOfTurn)
		call.Reply(Reply{Refusal: outOfTurn})
	default:
		s.take(now, call)
	}
}

func (h *Hub) free() int64 { return h.options.Bytes - h.bytes.Load() }

// list makes the feed's word of a key reach a watch.
func (h *Hub) list(w *watch) {
	if h.watches.Add(1) == 1 {
		h.byKey = map[uint64]*watch{}
		h.options.Cache.Listen(&h.listener)
		h.options.Cache.AllowSightings()
	}
	hash := maphash.String(h.seed, w.key)
	if w.next = h.byKey[hash]; w.next != nil {
		w.next.previous = w
	}
	h.byKey[hash] = w
}

func (h *Hub) unlist(w *watch) {
	if w.next != nil {
		w.next.previous = w.previous
	}
	switch {
	case w.previous != nil:
		w.previous.next = w.next
	case w.next != nil:
		h.byKey[maphash.String(h.seed, w.key)] = w.next
	default:
		delete(h.byKey, maphash.String(h.seed, w.key))
	}
	w.previous, w.next = nil, nil
	if h.watches.Add(-1) == 0 {
		h.byKey = nil
		h.options.Cache.Listen(nil)
	}
}
