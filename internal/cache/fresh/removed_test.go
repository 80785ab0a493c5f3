package fresh

import (
	"errors"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestALossIsReportedAfterItsShardHasBeenRemoved(t *testing.T) {
	const now = clock.Instant(time.Hour)
	sick := &View{Shard: 1}
	begins(wal.History{System: 1, Timeline: 1}, protocol.Incarnation{Booted: firstRun, Resumed: 100}, 450)(sick)
	sick.Lineage.Advance(Progress{Held: 450, Unquorate: wal.Never})
	begins(forkAt(500), protocol.Incarnation{Booted: secondRun, Resumed: 500}, 900)(sick)
	shards := []*Shard{new(Shard), new(Shard)}
	shards[0].Store(new(View))
	shards[1].Store(sick)
	node := func(had int) *Layout {
		return new(Knowledge).Change(func(l *Layout) {
			l.Resize(shards[:had])
			l.Resize(shards[:1])
			l.Tables = map[string]*origin.Table{"t": {Table: keyspace.Table{
				Name: "t", Key: []keyspace.KeyType{keyspace.Int64}, Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 1},
			}}}
		})
	}
	// The session reads another key for longer than the bound, and then its own.
	told := func(l *Layout, run origin.ServerTime, at wal.Position) bool {
		key, _ := token.EncodeKey(nil, []byte("t:1"))
		r := &Read{Mode: read.Session, Token: token.Append(nil, []token.Part{{Shard: 1, Incarnation: token.IncarnationOf(run), Exact: true, Position: at, Key: key}})}
		var strays Strays
		for i, key := range []string{"t:2", "t:2", "t:1"} {
			r.Key, r.Arrived = []byte(key), now.Add(time.Duration(i)*time.Minute)
			r.Token, _ = l.Shorten(&strays, r)
			if _, next, loss := l.Demand(l.View(0), r); loss != "" {
				if key != "t:1" || len(next) > 0 {
					t.Errorf("a read of %s was told, and goes on with %q", key, next)
				}
				return true
			}
		}
		return false
	}
	l, gone := node(2), wal.Position{Timeline: 1, LSN: 600}
	if !told(l, firstRun, gone) {
		t.Error("a write past the fork is not reported")
	}
	if told(l, firstRun, wal.Position{Timeline: 1, LSN: 400}) || told(l, secondRun, wal.Position{Timeline: 2, LSN: 1000}) {
		t.Error("a write that survives is reported")
	}
	later := new(Knowledge)
	later.layout.Store(node(1))
	later.RecallRemains(l.Removed())
	if !told(later.Layout(), firstRun, gone) || told(later.Layout(), firstRun, wal.Position{Timeline: 1, LSN: 400}) {
		t.Error("a node that started after the removal judges otherwise")
	}
}

func TestALossInARunThatTheNodeNeverSawOutlivesItsShard(t *testing.T) {
	const ours = keyspace.LeastBadge
	gone := wal.Position{Timeline: 1, LSN: 600}
	for name, c := range map[string]struct {
		badge      keyspace.Badge
		epoch      keyspace.Epoch
		at         wal.Position
		owns, lost bool
		// A writer names its database.
		writer bool
	}{
		"past the fork":                      {badge: ours, epoch: 1, at: gone, lost: true},
		"before the fork":                    {badge: ours, epoch: 1, at: wal.Position{Timeline: 1, LSN: 400}},
		"of another shard with that number":  {badge: ours + 1, epoch: 1, at: gone},
		"of a shard that it does not name":   {epoch: 1, at: gone},
		"of a run after the last move":       {badge: ours, epoch: 3, at: wal.Position{Timeline: 2, LSN: 1000}},
		"of a failover that the node missed": {badge: ours, epoch: 1, at: wal.Position{Timeline: 3, LSN: 1000}, owns: true},
		"of a lost log that had a move":      {badge: ours, epoch: 3, at: gone, writer: true, lost: true},
		"of a writer after the last move":    {badge: ours, epoch: 3, at: wal.Position{Timeline: 2, LSN: 1000}, writer: true},
		"of a failover after the last move":  {badge: ours, epoch: 3, at: wal.Position{Timeline: 3, LSN: 1000}, writer: true},
		"of an upgrade after the last move":  {badge: ours, epoch: 3, at: gone},
	} {
		sick := &View{Shard: 1, Badge: ours}
		begins(forkAt(500), protocol.Incarnation{Booted: secondRun, Resumed: 500}, 900)(sick)
		shards := []*Shard{new(Shard), new(Shard)}
		shards[0].Store(new(View))
		shards[1].Store(sick)
		l := new(Knowledge).Change(func(l *Layout) {
			l.Resize(shards)
			l.Facts[1].Ownership = &origin.Ownership{Shard: 1, Epoch: 3, Claims: []origin.Claim{{Epoch: 3, Owned: c.owns}}}
			l.Resize(shards[:1])
		})
		part := token.Part{Shard: 1, Badge: c.badge, Epoch: c.epoch, Incarnation: token.IncarnationOf(firstRun), Exact: true, Position: c.at}
		if c.writer {
			part.Database = token.DatabaseOf(sick.History.System)
		}
		if got := l.fateOfRemoved(&part, nil) == lost; got != c.lost {
			t.Errorf("a part %s: lost is %t", name, got)
		}
	}
}

// sawLeave returns what a node knows that last heard of shard 1 at an epoch, and then saw it removed.
func sawLeave(epoch keyspace.Epoch, owned bool) *Knowledge {
	sick := &View{Shard: 1, Badge: keyspace.LeastBadge}
	begins(forkAt(500), protocol.Incarnation{Booted: secondRun, Resumed: 500}, 900)(sick)
	shards := []*Shard{new(Shard), new(Shard)}
	shards[0].Store(new(View))
	shards[1].Store(sick)
	k := new(Knowledge)
	k.Change(func(l *Layout) {
		l.Resize(shards)
		l.contacts = []contact{{}, {silent: true}}
		l.Facts[1].Ownership = &origin.Ownership{Shard: 1, Epoch: epoch, Claims: []origin.Claim{{Epoch: epoch, Owned: owned}}}
		l.Resize(shards[:1])
	})
	return k
}

func TestANodeThatMissedARemovedShardsReleaseTakesTheWordOfOneThatSawIt(t *testing.T) {
	part := token.Part{Shard: 1, Badge: keyspace.LeastBadge, Epoch: 1, Incarnation: token.IncarnationOf(secondRun), Exact: true, Position: wal.Position{Timeline: 2, LSN: 950}}
	missed, saw := sawLeave(1, true), sawLeave(2, false)
	if f := missed.Layout().fateOfRemoved(&part, nil); f != doubtful {
		t.Errorf("a write on a shard that may have been seized has fate %d", f)
	}
	saw.RecallRemains(missed.Layout().Removed())
	missed.RecallRemains(saw.Layout().Removed())
	for _, k := range []*Knowledge{missed, saw} {
		if f := k.Layout().fateOfRemoved(&part, nil); f != familiar {
			t.Errorf("a write that moved with its bucket has fate %d", f)
		}
	}
}

// The part looks like one of a failover that came after the last move.
func TestALossInAnUndoneFailoverThatHadAMoveOutlivesItsShard(t *testing.T) {
	part := token.Part{Shard: 1, Badge: keyspace.LeastBadge, Database: token.DatabaseOf(forkAt(500).System), Epoch: 3,
		Incarnation: token.IncarnationOf(firstRun), Exact: true, Position: wal.Position{Timeline: 3, LSN: 600}}
	var broken error
	if sawLeave(3, false).Layout().fateOfRemoved(&part, nil) != lost {
		broken = errors.New("a node that never saw the run reports nothing")
	}
	knownbug.Expect(t, "UD2", broken)
}
