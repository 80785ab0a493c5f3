package fresh

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func TestEveryFieldHasBeenWeighedForTheBoard(t *testing.T) {
	if names := unweighed(weighed); len(names) > 0 {
		t.Errorf("no hit is quick or local until %v is listed in weighed.go. If a rule of a read uses it, post.go must post it", names)
	}
	forgetful := map[reflect.Type]weighing{reflect.TypeFor[Cutoff](): {"Since", "Proven"}}
	if names := unweighed(forgetful); !slices.Equal(names, []string{"board.Cutoff.Floor"}) {
		t.Errorf("a field that is not listed goes unnoticed: %v", names)
	}
}

// jumble makes up knowledge from so few values that they often meet, whether or not a node could come by it.
type jumble struct {
	*rand.Rand
	tickets bool
}

func (j jumble) rarely() bool                  { return j.IntN(8) == 0 }
func (j jumble) lsn() wal.LSN                  { return wal.LSN(wal.Page - 4 + j.IntN(8)) }
func (j jumble) timeline() wal.Timeline        { return wal.Timeline(1 + j.IntN(2)) }
func (j jumble) epoch() keyspace.Epoch         { return keyspace.Epoch(1 + j.IntN(3)) }
func (j jumble) generation() memory.Generation { return memory.Generation(j.IntN(4)) }
func (j jumble) booted() origin.ServerTime     { return origin.ServerTime(1 + j.IntN(3)) }
func (j jumble) table() string                 { return fmt.Sprint("t", j.IntN(3)) }
func (j jumble) instant() clock.Instant {
	return clock.Instant(1+j.IntN(7)) * clock.Instant(time.Second/2)
}

func (j jumble) cutoff() (c Cutoff) {
	if j.rarely() {
		c = []Cutoff{{Since: j.generation()}, {Floor: j.lsn()}, {Proven: j.instant()}}[j.IntN(3)]
	}
	return c
}

func (j jumble) seam() wal.Seam {
	if at := j.lsn(); j.rarely() {
		return wal.Seam{Replayed: at, Resumed: max(at, j.lsn())}
	}
	return wal.SeamAt(wal.Never)
}

func (j jumble) history() wal.History {
	h := wal.History{System: 1, Timeline: j.timeline()}
	if h.Timeline == 2 {
		h.Forks = []wal.Position{{Timeline: 1, LSN: j.lsn()}}
	}
	if j.rarely() {
		h.System = 2
	}
	return h
}

func (j jumble) view(id keyspace.Shard) *View {
	v := &View{Shard: id, Cutoff: j.cutoff(), FactsAt: j.instant(), BootedAt: j.instant(),
		Applied: j.lsn(), Settled: j.lsn(), Certain: j.lsn(), ByPrimary: j.rarely(), Bypass: j.rarely(),
		Log: lineage.Log{Badge: keyspace.LeastBadge, History: j.history(), Horizon: j.instant(), Solo: j.rarely(), Quorum: j.rarely()}}
	v.Tables = []Table{{Drop: protocol.Drop{Table: j.table()}, Entries: j.cutoff(), Absences: j.cutoff()}}
	if j.rarely() {
		v.NewRunAt = 1
	}
	if j.rarely() {
		v.Ceilings = v.Ceilings.With(2, j.lsn()).With(3, j.lsn())
	}
	if j.rarely() {
		v.Filters = []*Filtered{{End: j.lsn(), Keys: origin.NewFilter([]origin.KeyHash{origin.HashKey([]byte(j.table() + ":1"))})}}
	}
	account := protocol.Remains{History: v.History}
	if j.rarely() {
		account.Marks, account.TableRestored = []origin.RestoreMark{origin.RestoreMark(j.IntN(3))}, j.lsn()
	}
	unanimous, progress := j.instant(), lineage.Progress{Held: j.lsn(), Seen: j.instant()}
	for range 1 + j.IntN(5) {
		r := protocol.Run{Booted: j.booted(), History: j.history(), Start: wal.SeamAt(j.lsn()), Held: j.lsn(), Wrote: j.seam(), Kept: j.seam()}
		if j.rarely() {
			r.UpgradedTo = 1
		}
		account.Runs = append(account.Runs, r)
	}
	if last := &account.Runs[len(account.Runs)-1]; !j.rarely() {
		account.Booted, last.History = last.Booted, v.History
	}
	v.Lineage = lineage.LogOf(&account).Lineage
	v.Lineage.Unanimous = unanimous
	v.Lineage.Advance(progress)
	if j.tickets {
		j.progress(v)
	}
	return v
}

// id draws from few, two of which share a slot.
func (j jumble) id() ticket.ID { return 1<<32 + ticket.ID(j.IntN(4)+j.IntN(2)*ticket.Slots) }

func (j jumble) progress(v *View) {
	v.Tickets = lineage.Tickets{Present: ticket.Progress{Run: v.Lineage.Current}, Restarts: j.Int()}
	g := &v.Tickets.Present
	if j.rarely() {
		g.Run = token.IncarnationOf(j.booted())
	}
	for end := j.lsn(); end < wal.Page+4; end += wal.LSN(1 + j.IntN(2)) {
		g.List(ticket.Commit{ID: origin.XID(j.id()), End: end, Epoch: j.epoch()/3 + 1})
	}
	for i := range j.IntN(4) {
		s := &ticket.Snapshot{Xmin: 1 << 32, Xmax: j.id(), Running: []ticket.ID{j.id()}, Through: j.lsn(), Inserted: j.lsn()}
		if j.rarely() { // More run than the board has room for.
			s.Running = append(slices.Repeat([]ticket.ID{s.Xmin}, 100), j.id())
		}
		g.Saw(clock.Instant(i)*clock.Instant(time.Second), s)
	}
	g.Settle(v.Settled)
}

func (j jumble) layout(l *Layout, shards []*Shard) {
	l.Shards, l.Facts, l.contacts, l.Routes, l.references = shards, nil, nil, nil, nil
	l.seizures, l.BypassTables, l.confinement = seizures{}, nil, confinement{}
	l.Tables = map[string]*origin.Table{}
	for _, name := range []string{"t0", "t1"} {
		l.Tables[name] = &origin.Table{Table: keyspace.Table{Name: name, Key: []keyspace.KeyType{keyspace.Int64}, Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 1}}}
	}
	for range shards {
		ownership := &origin.Ownership{Epoch: j.epoch(), Claims: []origin.Claim{{Epoch: j.epoch(), Owned: j.rarely()}}}
		l.Facts = append(l.Facts, protocol.Facts{Catalog: new(origin.Catalog), Ownership: ownership})
		l.contacts = append(l.contacts, contact{watched: !j.rarely()})
		for _, routes := range []*[]Route{&l.Routes, &l.references} {
			*routes = append(*routes, Route{Claim: Claim{Shard: keyspace.Shard(j.IntN(len(shards))), Owned: !j.rarely()}, Since: j.generation() / 2})
		}
	}
	if j.rarely() {
		l.seizures = seizures{keyspace.Buckets{0}, []keyspace.Epoch{j.epoch(), j.epoch(), j.epoch()}[:len(shards)]}
	}
	if j.rarely() {
		l.BypassTables = []string{j.table()}
	}
	if j.rarely() {
		l.confinement.doubts = []absenceDoubt{{table: j.table(), why: "doubted"}}
	}
	if j.rarely() {
		l.Slots = &Slots{Generation: 2}
		l.Slots.Set.Add(0)
		l.Slots.Set.Add(keyspace.Slot(j.IntN(2)))
		l.Slots.Since[j.IntN(2)] = 2
	}
}

func (j jumble) part() token.Part {
	p := token.Part{Shard: keyspace.Shard(j.IntN(3)), Epoch: j.epoch(), Position: wal.Position{Timeline: j.timeline(), LSN: j.lsn()},
		Incarnation: token.IncarnationOf(j.booted()), Exact: j.IntN(2) == 0}
	if j.rarely() {
		p.Incarnation = p.Incarnation.After(origin.RestoreMark(j.IntN(3)))
	}
	if j.rarely() {
		p.Badge, p.Database = keyspace.LeastBadge+keyspace.Badge(j.IntN(2)), token.DatabaseOf(wal.SystemID(1+j.IntN(2))).After(origin.RestoreMark(j.IntN(3)))
	}
	if !j.rarely() {
		p.Key, _ = token.EncodeKey(nil, []byte(j.table()+":1"))
	}
	if j.rarely() {
		if p.MakeOpen(); !j.rarely() {
			p.Lower(j.lsn())
		}
	} else if j.tickets && !j.rarely() {
		p.Kind, p.ID, p.Position.LSN = token.Pending, j.id(), j.lsn()-4
		if j.rarely() {
			p.Kind, p.End = token.Committed, p.Mark()+1+wal.LSN(j.IntN(4))
		}
	}
	return p
}

func TestTheBoardGivesOnlyTheAnswerOfTheFullRules(t *testing.T) {
	t.Run("of positions", func(t *testing.T) { compareTheBoard(t, jumble{rand.New(rand.NewPCG(1, 2)), false}, 1000) })
	t.Run("of tickets", func(t *testing.T) { compareTheBoard(t, jumble{rand.New(rand.NewPCG(1, 2)), true}, 500) })
}

func compareTheBoard(t *testing.T, j jumble, leastWithToken int) {
	t.Parallel()
	var k Knowledge
	shards := []*Shard{{}, {}, {}}
	var plain, withToken int
	for range 16_000 {
		for id := range keyspace.Shard(len(shards)) {
			if j.rarely() {
				shards = slices.Clone(shards)
				shards[id] = new(Shard)
			}
			shards[id].Store(j.view(id))
		}
		before := k.Layout()
		l := k.Change(func(l *Layout) { j.layout(l, shards[:1+j.IntN(3)]) })
		for id := 0; before != nil && id < len(before.Shards); id++ {
			if left := before.Shards[id]; !slices.Contains(l.Shards, left) {
				left.Store(j.view(keyspace.Shard(id)))
			}
		}
		for range 100 {
			meta := memory.Meta{Lower: j.lsn(), Timeline: j.timeline(), Generation: j.generation(), Bucket: keyspace.Bucket(j.IntN(3)), Absent: j.rarely(), TooLarge: j.rarely()}
			if meta.Upper = max(meta.Lower, j.lsn()); j.rarely() {
				meta.OwnHorizon, meta.Bucket = j.instant(), keyspace.ReferenceBucket(keyspace.Shard(j.IntN(3)))
			}
			r := Read{Key: []byte(j.table() + ":1"), Mode: read.Session, Arrived: j.instant(), Token: token.Append(nil, []token.Part{j.part(), j.part()}[:j.IntN(3)])}
			if j.rarely() {
				r.Mode, r.Lasts = read.Mode(j.IntN(3)), time.Duration(j.IntN(3))*time.Second/2
			}
			slot, pass := keyspace.Slot(j.IntN(2)), new(Pass)
			id, usual := k.Board.Hit(slot, &meta, &r, pass)
			if !usual {
				continue
			}
			if err := k.dissent(slot, &meta, &r, id, pass); err != nil {
				t.Fatalf("%v\nentry %+v\nview %+v", err, meta, l.View(id))
			}
			if len(r.Token) > 0 && r.Mode == read.Session {
				withToken++
			} else {
				plain++
			}
		}
	}
	if plain < 10_000 || withToken < leastWithToken {
		t.Errorf("the board answered only %d reads without a token, and %d with one", plain, withToken)
	}
}

// usualShard has a view under which an entry of bucket 0 and slot 0 is a hit.
func usualShard() (*Knowledge, *Shard, View) {
	k, s := new(Knowledge), new(Shard)
	v := View{Applied: 100, Log: lineage.Log{History: wal.History{System: 1, Timeline: 1}, Horizon: 1}}
	v.Lineage.Fork(v.History)
	v.Lineage.Follow(protocol.Incarnation{Booted: 1})
	s.Store(new(v))
	k.Change(func(l *Layout) {
		l.Resize([]*Shard{s})
		l.Hold(keyspace.SlotSet{1})
		l.Learn(0, protocol.Facts{Ownership: &origin.Ownership{Epoch: 1, Claims: []origin.Claim{{Epoch: 1, Owned: true}}}})
	})
	return k, s, v
}

func TestAShardIsUsualAfterAnyNumberOfFailoversAndMigrations(t *testing.T) {
	k, s, v := usualShard()
	var session []byte
	for n := range wal.Timeline(200) {
		before := memory.Meta{Lower: v.Applied, Upper: v.Applied, Timeline: v.History.Timeline, Generation: 1}
		v.History.Forks = append(slices.Clip(v.History.Forks), wal.Position{Timeline: n + 1, LSN: v.Applied})
		v.History.Timeline = n + 2
		v.Lineage.Fork(v.History)
		v.Lineage.Follow(protocol.Incarnation{Booted: origin.ServerTime(n + 2)})
		v.Ceilings = v.Ceilings.With(1, v.Applied)
		v.Tables = append(slices.Clip(v.Tables), Table{Drop: protocol.Drop{Table: fmt.Sprint("t", n)}, Entries: Cutoff{Floor: v.Applied}})
		v.Settled, v.Applied = v.Applied-1, v.Applied+100
		s.Store(new(v))
		after := memory.Meta{Lower: v.Applied, Upper: v.Applied, Timeline: v.History.Timeline, Generation: 1}
		for _, meta := range []memory.Meta{before, after} {
			var pass Pass
			if _, usual := k.Board.Hit(0, &meta, &Read{Key: fmt.Appendf(nil, "t%d:1", n), Mode: read.Session, Token: session, Arrived: 2}, &pass); !usual || len(pass.Token) == 0 {
				t.Fatalf("after failover %d, %+v with %q goes the long way", n+1, meta, session)
			}
			session = pass.Token
		}
	}
}

func TestAHitNeverJoinsHalvesOfTwoViewsOrLayouts(t *testing.T) {
	k, s, usual := usualShard()
	stale, dropped := usual, usual
	dropped.Horizon, dropped.Floor = clock.Instant(time.Hour), 200
	current := dropped
	current.Floor = 0
	bypass := func(tables ...string) { k.Change(func(l *Layout) { l.BypassTables = tables }) }
	// At no step may the entry be served.
	for name, change := range map[string]func(){
		"views":   func() { s.Store(&dropped); s.Store(&stale) },
		"layouts": func() { bypass("t"); s.Store(&current); bypass("u", "t"); s.Store(&stale); bypass() },
	} {
		var done atomic.Bool
		var writer sync.WaitGroup
		writer.Go(func() {
			for range 3000 {
				change()
			}
			done.Store(true)
		})
		meta, r := memory.Meta{Lower: 100, Upper: 100, Timeline: 1, Generation: 1}, Read{Key: []byte("t:1"), Arrived: dropped.Horizon}
		served := false
		for !served && !done.Load() {
			_, served = k.Board.Hit(0, &meta, &r, new(Pass))
		}
		if writer.Wait(); served {
			t.Errorf("between two %s, an entry was served that neither allows", name)
		}
	}
}
