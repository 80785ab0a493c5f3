// Package local answers reads from the memory of a node on the same machine, with no packet and no
// wake-up. It judges an entry by the node's own rules, those of package fresh.
//
// It only ever says "here is the answer" or "ask a node". Whatever the node does, and whatever its
// memory holds, a read ends soon and harms nothing.
package local

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/mapping"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
)

const (
	// tries is how often a read starts again because the node wrote meanwhile. It does not spin: the
	// node may have died in mid-write.
	tries = 3
	// A shard's progress is taken from the board when a proof has less than this left. That is
	// long before it runs out, so that tokens are shed about as soon as a node would.
	catchUpAt = 1500 * time.Millisecond
)

// scratch is what one read needs. Its stripe spreads the counts of readers over cache lines.
type scratch struct {
	read    fresh.Read
	pass    fresh.Pass
	glimpse memory.Glimpse
	stripe  int
}

var scratches = sync.Pool{New: func() any { return &scratch{stripe: rand.IntN(stripes)} }}

// Read makes a bounded read, or a session's if there is one, and reports whether it could. The row is
// nil if there is none, and otherwise what keep made of it. keep must only copy: what it is given
// may be garbage, and then its result is not used.
func (r *Reader) Read(key string, session *token.Session, keep func(row []byte) []byte) (row []byte, ok bool) {
	s := scratches.Get().(*scratch)
	if at := r.attached.Load(); at != nil {
		at.entries.Aim(readOnly(key), &s.glimpse)
		var sent token.Sent
		if s.read.Mode = read.Bounded; session != nil {
			s.read.Mode, sent = read.Session, session.Begin()
		}
		s.read.Key, s.read.Token, s.read.Arrived = readOnly(key), readOnly(sent.Text), r.clock.NotBeforeNow()
		if len(sent.Text) <= fresh.LongToken {
			row, ok = r.try(at, s, keep)
		}
		if ok && session != nil {
			session.Advance(sent, s.pass.Token)
		}
		runtime.KeepAlive(at)
	}
	if ok {
		r.countHit(key, s)
	}
	s.read.Key, s.read.Token, s.glimpse.Row = nil, nil, nil
	scratches.Put(s)
	return row, ok
}

// try reads the row and all that proves it in one window, in which the entry did not change. So it
// cannot pass an old row for a position that the node reached by replacing it.
func (r *Reader) try(at *attachment, s *scratch, keep func([]byte) []byte) (row []byte, ok bool) {
	// A record that is read in mid-change can point anywhere.
	defer func() { ok = recover() == nil && ok }()
	g := &s.glimpse
	for range tries {
		found := at.entries.Find(s.read.Key, g)
		if !g.Held() {
			continue
		} else if !found || g.Meta.TooLarge {
			return nil, false
		}
		shard, proved := at.mirror.Hit(g.Slot, &g.Meta, &s.read, &s.pass)
		if row = nil; proved && !g.Meta.Absent {
			row = keep(g.Row)
		}
		switch held := g.Held(); {
		case !at.mirror.Current():
			r.wake()
			return nil, false
		case !held:
		case proved:
			if s.pass.FreshUntil.Sub(s.read.Arrived) < catchUpAt {
				at.mirror.CatchUp(shard)
			}
			return row, true
		case !at.mirror.CatchUp(shard):
			return nil, false
		}
	}
	return nil, false
}

// Prefetch lets the coming reads of some keys wait for memory together. It takes the first few, and
// returns how many.
func (r *Reader) Prefetch(keys []string) (taken int) {
	var batch [32][]byte
	taken = min(len(keys), len(batch))
	if at := r.attached.Load(); at != nil {
		defer func() { _ = recover() }()
		for i := range taken {
			batch[i] = readOnly(keys[i])
		}
		at.entries.Prefetch(batch[:taken])
		runtime.KeepAlive(at)
	}
	return taken
}

func (r *Reader) countHit(key string, s *scratch) {
	r.hits[s.stripe].Add(1)
	if rand.Uint32()%mapping.SampleEvery == 0 {
		r.sampled.add(key)
	} else if s.glimpse.AtRisk() {
		r.atRisk.add(key)
	}
}

// readOnly lends a string to a function that takes bytes and neither changes nor keeps them.
func readOnly(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
