package fresh

import (
	"reflect"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

// Board is shared memory through which other processes keep up with a node's Knowledge.
//
// Nearly every change only moves a shard's progress on, and the board shows that. Any other change
// raises the edition, and a reader must then fetch a new Snapshot before it trusts an entry again.
// Within one edition older progress merely proves less, so a reader may keep it while it suffices.
type Board struct {
	edition atomic.Uint64
	_       [56]byte
	shards  [1 << 16]notice
}

// BoardBytes is the size of a Board, of which only the part for existing shards is ever resident.
const BoardBytes = int(unsafe.Sizeof(Board{}))

// BoardIn returns the board that a mapping of BoardBytes holds.
func BoardIn(mapping []byte) *Board { return (*Board)(unsafe.Pointer(&mapping[:BoardBytes][0])) }

// notice is one shard's progress.
type notice struct {
	// sequence is odd while the rest is being written.
	sequence           atomic.Uint64
	applied, settled   atomic.Uint64
	horizon, unanimous atomic.Int64
	_                  [24]byte
}

// progress is the fields of a View that rise all the time.
type progress struct {
	applied, settled   wal.LSN
	horizon, unanimous clock.Instant
}

func (v *View) progress() progress {
	return progress{v.Applied, v.Settled, v.Horizon, v.Lineage.Unanimous}
}

// move gives the view other progress, and takes away what a scout found, which is not shared.
func (v *View) move(p progress) {
	v.Applied, v.Settled, v.Horizon, v.Lineage.Unanimous, v.Scouted = p.applied, p.settled, p.horizon, p.unanimous, Scouted{}
}

func (v View) at(p progress) *View {
	v.move(p)
	return &v
}

func (v *View) differsOnlyInProgress(old *View) bool {
	a, b := *v, *old
	a.move(progress{})
	b.move(progress{})
	a.ByPrimary = b.ByPrimary // Publish sees to that
	// Nearly always even the slices are the same ones, which is far quicker to see.
	type bits = [unsafe.Sizeof(a)]byte
	return *(*bits)(unsafe.Pointer(&a)) == *(*bits)(unsafe.Pointer(&b)) || reflect.DeepEqual(a, b)
}

func (p progress) covers(old progress) bool {
	return p.applied >= old.applied && p.settled >= old.settled && p.horizon >= old.horizon && p.unanimous >= old.unanimous
}

func (n *notice) write(p progress) {
	n.sequence.Add(1)
	n.applied.Store(uint64(p.applied))
	n.settled.Store(uint64(p.settled))
	n.horizon.Store(int64(p.horizon))
	n.unanimous.Store(int64(p.unanimous))
	n.sequence.Add(1)
}

func (n *notice) read() (p progress, whole bool) {
	before := n.sequence.Load()
	p = progress{wal.LSN(n.applied.Load()), wal.LSN(n.settled.Load()), clock.Instant(n.horizon.Load()), clock.Instant(n.unanimous.Load())}
	return p, before%2 == 0 && n.sequence.Load() == before
}

// byPrimaryLasts is how long readers are told that View.ByPrimary holds, which only asks more of an entry.
// On a busy shard it comes and goes every few seconds, and each edition sends all reads to the socket for a while.
const byPrimaryLasts = time.Minute

// Publish makes a view the one that reads see. The caller holds the shard's lock.
func (k *Knowledge) Publish(shard *Shard, v *View) {
	if k.Board != nil {
		old := shard.Load()
		if v.ByPrimary {
			shard.byPrimaryAt = v.Horizon
		}
		byPrimary := v.ByPrimary || shard.sharedByPrimary && v.Horizon.Sub(shard.byPrimaryAt) < byPrimaryLasts
		if old == nil || !v.progress().covers(old.progress()) || !v.differsOnlyInProgress(old) || byPrimary != shard.sharedByPrimary {
			k.mu.Lock()
			defer k.mu.Unlock()
			k.nextEdition()
			shard.sharedByPrimary = byPrimary
		}
		k.Board.shards[v.Shard].write(v.progress())
	}
	shard.Store(v)
}

// nextEdition comes before the change that it announces. The caller holds mu.
func (k *Knowledge) nextEdition() {
	if k.Board != nil {
		k.Board.edition.Add(1)
	}
}

// Snapshot is one edition of a node's Knowledge, in a form that can be sent as JSON.
type Snapshot struct {
	Edition uint64
	Layout  Layout
	Views   []View
}

// Snapshot returns the present edition.
func (k *Knowledge) Snapshot() *Snapshot {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := &Snapshot{Edition: k.Board.edition.Load(), Layout: *k.Layout()}
	for _, shard := range s.Layout.Shards {
		v := *shard.Load()
		v.ByPrimary = shard.sharedByPrimary
		s.Views = append(s.Views, v)
	}
	return s
}

// Mirror is another process's copy of one edition of a node's Knowledge. It is safe for concurrent use.
type Mirror struct {
	Knowledge
	board   *Board
	edition uint64
}

// NewMirror takes a snapshot over.
func NewMirror(s *Snapshot, board *Board) *Mirror {
	m := &Mirror{board: board, edition: s.Edition}
	s.Layout.Shards = make([]*Shard, len(s.Views))
	for id := range s.Views {
		s.Layout.Shards[id] = new(Shard)
		s.Layout.Shards[id].Store(s.Views[id].at(s.Views[id].progress()))
	}
	m.layout.Store(&s.Layout)
	return m
}

// Current reports whether the edition has lasted until now. What Hit said counts only if it has.
func (m *Mirror) Current() bool { return m.board.edition.Load() == m.edition }

// CatchUp takes a shard's progress from the board, and reports whether there was any.
func (m *Mirror) CatchUp(id keyspace.Shard) bool {
	shard := m.Layout().Shards[id]
	old := shard.Load()
	p, whole := m.board.shards[id].read()
	if !whole || p == old.progress() || !p.covers(old.progress()) || !m.Current() {
		return false
	}
	shard.CompareAndSwap(old, old.at(p)) // if it fails, another reader has done the same
	return true
}
