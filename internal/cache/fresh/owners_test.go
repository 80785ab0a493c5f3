package fresh

import (
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// booted names the run of every shard's primary.
const booted origin.ServerTime = 77

// news is what a shard says of bucket 0. Epoch zero means that it has never had it.
type news struct {
	shard     keyspace.Shard
	epoch     keyspace.Epoch
	owned     bool
	confirmed origin.Confirmation
}

// nodeOfThreeShards returns the layout of a node that starts with a memory, and then hears some news.
func nodeOfThreeShards(memory origin.Owners, heard ...news) *Layout {
	var k Knowledge
	shards := []*Shard{{}, {}, {}}
	for id, s := range shards {
		v := &View{Shard: keyspace.Shard(id), Booted: booted, Log: lineage.Log{History: wal.History{System: 7, Timeline: 1}}}
		v.Lineage.Fork(v.History)
		v.Lineage.Follow(protocol.Incarnation{Booted: booted, Resumed: 100})
		s.Store(v)
	}
	k.Change(func(l *Layout) { l.Resize(shards) })
	k.Recall(memory)
	for _, n := range heard {
		ownership := &origin.Ownership{Shard: n.shard, Epoch: max(1, n.epoch), Confirmed: n.confirmed}
		if n.epoch != 0 {
			ownership.Claims = []origin.Claim{{Epoch: n.epoch, Owned: n.owned}}
		}
		k.Change(func(l *Layout) { l.Learn(n.shard, protocol.Facts{Catalog: new(origin.Catalog), Ownership: ownership}) })
	}
	return k.Layout()
}

func TestOnlyABucketInDoubtIsRefusedWhileAShardIsUnheard(t *testing.T) {
	first := news{shard: 0, epoch: 1, owned: true}
	released, taken := news{shard: 0, epoch: 2}, news{shard: 1, epoch: 3, owned: true}
	with := func(n news, run origin.ServerTime, epoch keyspace.Epoch) news {
		n.confirmed = origin.Confirmation{Booted: run, Epoch: epoch}
		return n
	}
	start := []news{first, {shard: 1}, {shard: 2}}
	for name, test := range map[string]struct {
		// before is what an earlier node heard after start, and is nil if there was no such node.
		before, now []news
		want        Doubt
	}{
		"the owner as ever":                    {[]news{}, []news{first}, ""},
		"a move since":                         {[]news{}, []news{released, taken}, ""},
		"restored to before a release":         {[]news{released}, start, wentBack},
		"restored to before an unseen release": {[]news{taken}, []news{first}, rivalUnheard},
		"seized by mistake":                    {[]news{taken}, []news{taken}, rivalUnheard},
		"seized and confirmed":                 {[]news{}, []news{with(taken, booted, 4)}, ""},
		"a new shard with a first claim":       {[]news{}, []news{with(news{shard: 2, epoch: 1, owned: true}, booted, 1)}, rivalUnheard},
		"no memory":                            {nil, []news{first}, neverVetted},
		"no memory, all heard":                 {nil, start, ""},
		"no memory, set up in this run":        {nil, []news{with(first, booted, 1)}, ""},
		"no memory, set up in another run":     {nil, []news{with(first, booted-1, 1)}, neverVetted},
		"no memory, taken since the set-up":    {nil, []news{with(taken, booted, 1)}, neverVetted},
	} {
		var memory origin.Owners
		if test.before != nil {
			memory = nodeOfThreeShards(origin.Owners{}, append(start[:3:3], test.before...)...).Owners
		}
		l := nodeOfThreeShards(memory, test.now...)
		if got := l.Doubted[0]; got != test.want || (l.Route(0) != nil) != (got == "") {
			t.Errorf("%s: the route is %v, and the doubt %q; want %q", name, l.Route(0), got, test.want)
		}
	}
}

func TestARunThatNoNodeFollowedIsInDoubtWhileAShardIsUnheard(t *testing.T) {
	first := news{shard: 0, epoch: 1, owned: true}
	memory := nodeOfThreeShards(origin.Owners{}, first, news{shard: 1}, news{shard: 2}).Owners
	restarted := nodeOfThreeShards(memory, first)
	for _, run := range []origin.Run{{Booted: booted + 1}, {Booted: booted, Heritage: 5}} {
		other := origin.Owners{Buckets: memory.Buckets, Watches: []origin.Watch{{Run: run, Number: 2}}}
		if got := nodeOfThreeShards(other, first).Doubted[0]; got != unwatched {
			t.Errorf("with a memory of run %v, the doubt is %q", run, got)
		}
	}

	// A node that follows the shard serves on through a failover, and records the new run.
	var k Knowledge
	k.layout.Store(restarted)
	promoted := *restarted.View(0)
	promoted.Booted = booted - 1
	restarted.Shards[0].Store(&promoted)
	k.Recall(memory)
	joined, _ := memory.Join(k.Layout().Owners)
	if l := k.Layout(); l.Route(0) == nil || joined.Watches[0].Run.Booted != promoted.Booted {
		t.Errorf("after a failover the doubt is %q, and the memory %v", l.Doubted[0], joined.Watches)
	}
}

func TestAnEpochOfAnUnknownRunMayHideAMove(t *testing.T) {
	l := nodeOfThreeShards(origin.Owners{}, news{shard: 0, epoch: 1, owned: true}, news{shard: 1}, news{shard: 2, epoch: 3})
	for run, want := range map[origin.ServerTime]wal.LSN{booted: 0, booted + 1: wal.Never} {
		part := token.Part{Shard: 2, Epoch: 3, Incarnation: token.IncarnationOf(run), Exact: true, Position: wal.Position{Timeline: 1, LSN: 100}}
		r := &Read{Key: []byte("trips:6"), Mode: read.Session, Arrived: arrival, Token: token.Append(nil, []token.Part{part})}
		if need, _, _ := l.Demand(l.View(0), r); need != want {
			t.Errorf("a token of run %d demands %v of another shard, want %v", run, need, want)
		}
	}
}

// running returns a node that has heard all three shards at an instant.
func running(at clock.Instant) *Knowledge {
	var k Knowledge
	k.layout.Store(nodeOfThreeShards(origin.Owners{}, news{shard: 0, epoch: 1, owned: true}, news{shard: 1}, news{shard: 2}))
	hear(&k, at, 0, 1, 2)
	return &k
}

func hear(k *Knowledge, at clock.Instant, shards ...keyspace.Shard) {
	for _, id := range shards {
		k.Layout().Shards[id].SeeFacts(at)
	}
	k.Recall(origin.Owners{})
}

func TestARunThatARunningNodeMissedIsWithheldUntilEveryShardHasBeenHeardSince(t *testing.T) {
	const start = clock.Instant(time.Hour)
	k, woke := running(start), start.Add(time.Minute)
	before := *k.Layout().Route(0)
	v := *k.Layout().View(0)
	v.Booted, v.BootedAt, v.NewRunAt = booted+1, woke, woke
	k.Layout().Shards[0].Store(&v)
	if !k.Layout().Withholds(&v) {
		t.Error("the new run is served before the routes have been made anew")
	}
	hear(k, woke, 0, 1)
	if l := k.Layout(); !l.Withholds(&v) || l.Withholds(l.View(1)) || l.Doubted[0] != unwatched || l.Owners.Watches[0].Run.Booted != booted {
		t.Errorf("with a shard unheard, the doubt is %q, and the memory %v", l.Doubted[0], l.Owners.Watches)
	}
	hear(k, woke, 2)
	if l := k.Layout(); l.Withholds(&v) || *l.Route(0) != before || l.Owners.Watches[0].Run.Booted != v.Booted {
		t.Errorf("with all heard, the doubt is %q, the route %v, and the memory %v", l.Doubted[0], l.Route(0), l.Owners.Watches)
	}
}

func TestOnlyAConfirmedHigherClaimOutranksASilentShards(t *testing.T) {
	const start = clock.Instant(time.Hour)
	for name, test := range map[string]struct {
		epoch, confirmed keyspace.Epoch
		served           bool
	}{
		"seized and confirmed": {2, 3, true},
		"only seized":          {2, 0, false},
		"at the same epoch":    {1, 3, false},
	} {
		k := running(start)
		ownership := &origin.Ownership{Shard: 1, Epoch: 3, Claims: []origin.Claim{{Epoch: test.epoch, Owned: true}},
			Confirmed: origin.Confirmation{Booted: booted, Epoch: test.confirmed}}
		k.Change(func(l *Layout) { l.Learn(1, protocol.Facts{Catalog: new(origin.Catalog), Ownership: ownership}) })
		for i, answers := range [][]keyspace.Shard{{0, 1, 2}, {1, 2}, {0, 1, 2}} {
			hear(k, start.Add(time.Duration(i)*time.Minute), answers...)
			l, silent := k.Layout(), len(answers) < 3
			if r := l.Route(0); (r != nil) != (silent && test.served) || r != nil && r.Shard != 1 {
				t.Errorf("%s: while shards %v answer, the route is %v, and the memory %v", name, answers, r, l.Owners.Buckets)
			}
		}
	}
}

func TestAShardWithTheOlderSetUpIsToldToRunThatBeforeASeize(t *testing.T) {
	l := nodeOfThreeShards(origin.Owners{}, news{shard: 0, epoch: 1, owned: true})
	for badge, older := range map[keyspace.Badge]bool{0: true, 9: false} {
		l.Facts[0].Ownership.Badge = badge
		got := strings.Join(l.doubts(0), "")
		if before, _, found := strings.Cut(got, "freshet.seize"); !found || strings.Contains(before, "freshet setup --shard 0") != older {
			t.Errorf("with badge %d: %s", badge, got)
		}
	}
}
