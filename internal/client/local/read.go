package local

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"unsafe"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/mapping"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wake"
)

// tries is how often a read starts again because the node wrote meanwhile. It does not spin: the
// node may have died in mid-write.
const tries = 3

// scratch is what one read needs. Its stripe spreads the counts of readers over cache lines.
type scratch struct {
	read    board.Read
	pass    board.Pass
	glimpse memory.Glimpse
	stripe  int
}

var scratches = sync.Pool{New: func() any { return &scratch{stripe: rand.IntN(stripes)} }}

// Read makes a bounded read, or a session's if there is one, and reports whether it could.
// The row is nil if there is none. Otherwise it is a copy in buffer, which grows as needed.
func (r *Reader) Read(key string, session *token.Session, buffer *[]byte) (row []byte, ok bool) {
	at := r.attached.Load()
	if at == nil {
		return nil, false
	}
	s := scratches.Get().(*scratch)
	at.entries.Aim(readOnly(key), &s.glimpse)
	var sent token.Sent
	s.read.Mode = read.Bounded
	if session != nil {
		s.read.Mode, sent = read.Session, session.Begin()
	}
	s.read.Key, s.read.Token, s.read.Arrived = readOnly(key), readOnly(sent.Text), r.clock.NotBeforeNow().Add(at.ahead)
	row, ok = at.try(s, key, buffer)
	if !at.current() {
		ok = false
		wake.Up(r.outdated)
	}
	runtime.KeepAlive(at)
	if ok = ok && (session == nil || session.Advance(sent, s.pass.Token)); ok {
		r.countHit(key, s)
	}
	s.read.Key, s.read.Token, s.glimpse.Row = nil, nil, nil
	scratches.Put(s)
	return row, ok
}

// try reads the row and all that proves it in one window, in which the entry did not change. So it
// cannot pass an old row for a position that the node reached by replacing it.
func (at *attachment) try(s *scratch, key string, buffer *[]byte) (row []byte, ok bool) {
	// A record that is read in mid-change can point anywhere.
	defer func() { ok = recover() == nil && ok }()
	g := &s.glimpse
	for range tries {
		found := at.entries.Find(s.read.Key, g)
		if !g.Held() {
			continue
		} else if !found {
			return nil, false
		}
		if _, proved := at.board.Hit(g.Slot, &g.Meta, &s.read, &s.pass); !proved {
			return nil, false
		}
		var copied []byte
		if s.pass.Status == read.Found {
			copied, *buffer = at.label(*buffer, g.Row, key)
		}
		if g.Held() {
			return copied, true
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
