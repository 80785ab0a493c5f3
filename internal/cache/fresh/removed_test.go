package fresh

import (
	"fmt"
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

func TestALossIsReportedAfterItsShardHasBeenRemoved(t *testing.T) {
	const now = clock.Instant(time.Hour)
	sick := &View{Shard: 1}
	begins(wal.History{System: 1, Timeline: 1}, protocol.Incarnation{Booted: firstRun, Resumed: 100}, 450)(sick)
	sick.Lineage.Advance(lineage.Progress{Held: 450, Unquorate: wal.Never})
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
		var unknown UnknownParts
		for i, key := range []string{"t:2", "t:2", "t:1"} {
			r.Key, r.Arrived = []byte(key), now.Add(time.Duration(i)*time.Minute)
			r.Token, _ = l.Shorten(&unknown, r)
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
		sick := &View{Shard: 1, Log: lineage.Log{Badge: ours}}
		begins(forkAt(500), protocol.Incarnation{Booted: secondRun, Resumed: 500}, 900)(sick)
		sick.Lineage.Heed([]origin.Note{{Booted: firstRun, Reach: 500}, {Booted: secondRun, Began: 500}}, 0)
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
		if got := l.lostWithShard(&part, nil); got != c.lost {
			t.Errorf("a part %s: lost is %t", name, got)
		}
	}
}

// sawLeave returns what a node knows that last heard of shard 1 at an epoch, and then saw it removed.
func sawLeave(epoch keyspace.Epoch, owned bool) *Knowledge {
	sick := &View{Shard: 1, Log: lineage.Log{Badge: keyspace.LeastBadge}}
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
	if !missed.Layout().lostWithShard(&part, nil) {
		t.Error("a write on a shard that may have been seized is passed over")
	}
	saw.RecallRemains(missed.Layout().Removed())
	missed.RecallRemains(saw.Layout().Removed())
	for _, k := range []*Knowledge{missed, saw} {
		if k.Layout().lostWithShard(&part, nil) {
			t.Error("a write that moved with its bucket is reported")
		}
	}
}

// The account ends on timeline 2, at 900 and epoch 3. A failover after the last move could give none of these parts.
func TestALossInAnUndoneFailoverThatHadAMoveOutlivesItsShard(t *testing.T) {
	key, _ := token.EncodeKey(nil, []byte("t:1"))
	for name, c := range map[string]struct {
		epoch keyspace.Epoch
		lsn   wal.LSN
		key   []byte
	}{
		"behind the log's end": {epoch: 3, lsn: 600},
		"with a key":           {epoch: 3, lsn: 1000, key: key},
		"after one more move":  {epoch: 4, lsn: 1000},
	} {
		part := token.Part{Shard: 1, Badge: keyspace.LeastBadge, Database: token.DatabaseOf(forkAt(500).System), Epoch: c.epoch,
			Incarnation: token.IncarnationOf(firstRun), Exact: true, Position: wal.Position{Timeline: 3, LSN: c.lsn}, Key: c.key}
		if !sawLeave(3, false).Layout().lostWithShard(&part, nil) {
			t.Errorf("a write %s is not reported", name)
		}
	}
}

func tableOf(buckets int) map[string]*origin.Table {
	return map[string]*origin.Table{"t": {Table: keyspace.Table{
		Name: "t", Key: []keyspace.KeyType{keyspace.Int64}, Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: buckets},
	}}}
}

// startedAfter returns what a node knows that has only etcd's accounts of shard 1.
func startedAfter(accounts ...protocol.Remains) *Knowledge {
	k, stays := new(Knowledge), new(Shard)
	stays.Store(new(View))
	k.Change(func(l *Layout) { l.Resize([]*Shard{stays}) })
	k.RecallRemains(accounts)
	return k
}

// accountOf is that of an emptied shard 1 which has had the first run, and then perhaps another history.
func accountOf(badge keyspace.Badge, then ...wal.History) protocol.Remains {
	return emptied(viewOf(badge, then...)).Removed()[0]
}

func viewOf(badge keyspace.Badge, then ...wal.History) *View {
	v := &View{Shard: 1, Log: lineage.Log{Badge: badge}}
	begins(wal.History{System: 1, Timeline: 1}, protocol.Incarnation{Booted: firstRun, Resumed: 100}, 450)(v)
	v.Lineage.Advance(lineage.Progress{Held: 450, Unquorate: wal.Never})
	for _, history := range then {
		begins(history, protocol.Incarnation{Booted: secondRun, Resumed: 500}, 900)(v)
	}
	return v
}

// emptied returns the layout of a node that saw shard 1 removed with no buckets.
func emptied(v *View) *Layout {
	shards := []*Shard{new(Shard), new(Shard)}
	shards[0].Store(new(View))
	shards[1].Store(v)
	return new(Knowledge).Change(func(l *Layout) {
		l.Resize(shards)
		l.Facts[1].Ownership = &origin.Ownership{Shard: 1, Epoch: 2, Claims: []origin.Claim{{Epoch: 2}}}
		l.Resize(shards[:1])
	})
}

func TestOfTwoShardsWithOneNumberTheOneThatAPartNamesJudgesIt(t *testing.T) {
	const first, second = keyspace.LeastBadge, keyspace.LeastBadge + 1
	for name, c := range map[string]struct {
		badge        keyspace.Badge
		then         wal.History
		handed, lost bool
	}{
		"lost by the second in a failover":            {second, forkAt(500), true, true},
		"moved before the first's server was rebuilt": {first, wal.History{System: 2, Timeline: 1}, true, false},
		"only released before that":                   {first, wal.History{System: 2, Timeline: 1}, false, true},
	} {
		part := token.Part{Shard: 1, Badge: c.badge, Epoch: 1, Incarnation: token.IncarnationOf(firstRun), Exact: true, Position: wal.Position{Timeline: 1, LSN: 600}}
		older, newer := accountOf(first), accountOf(second, c.then)
		older.Handed = c.handed
		witness := new(Knowledge)
		witness.layout.Store(emptied(viewOf(second, c.then)))
		witness.RecallRemains([]protocol.Remains{older})
		for i, k := range []*Knowledge{startedAfter(older, newer), startedAfter(newer, older), witness} {
			if k.Layout().lostWithShard(&part, nil) != c.lost {
				t.Errorf("a write that was %s is reported by node %d: %t", name, i, !c.lost)
			}
		}
	}
}

func TestAWriteThatWasMovedIsNotReportedWhileItsRebuiltShardIsListed(t *testing.T) {
	const badge = keyspace.LeastBadge
	full, early, handed := accountOf(badge), accountOf(badge), accountOf(badge)
	full.Emptied, early.Epoch, handed.Handed = false, 1, true
	for name, c := range map[string]struct {
		account protocol.Remains
		seized  keyspace.Epoch
		moved   bool
	}{
		"taken":                            {account: handed, moved: true},
		"not seen to be taken":             {account: accountOf(badge)},
		"released, and then seized":        {account: accountOf(badge), seized: 3},
		"lost before the release":          {account: accountOf(badge, forkAt(300))},
		"not seen to be released":          {account: full},
		"made after the shard was emptied": {account: early},
	} {
		c.account.Removed = false
		k, rebuilt := startedAfter(c.account), new(Shard)
		rebuilt.Store(viewOf(badge+1, wal.History{System: 2, Timeline: 1}))
		l := k.Change(func(l *Layout) {
			l.Resize([]*Shard{l.Shards[0], rebuilt})
			l.Tables, l.Routes = tableOf(1), []Route{{Claim: Claim{Epoch: 3, Owned: true}}}
			l.Facts[0].Ownership = &origin.Ownership{}
			l.Owners.Buckets = []origin.Owner{{Seized: origin.Tenure{Epoch: c.seized}}}
		})
		_, _, loss := l.Demand(l.View(0), readAfterWrite("t:1", 0))
		if c.moved && loss != "" {
			t.Errorf("the session is told of a write that was %s", name)
		} else if !c.moved && loss == "" {
			t.Errorf("the session is not told of a write that was %s", name)
		}
	}
}

// readAfterWrite has a token for all of shard 1, from its first run.
func readAfterWrite(key string, arrived clock.Instant) *Read {
	part := token.Part{Shard: 1, Badge: keyspace.LeastBadge, Epoch: 1, Incarnation: token.IncarnationOf(firstRun), Exact: true, Position: wal.Position{Timeline: 1, LSN: 400}}
	return &Read{Key: []byte(key), Mode: read.Session, Arrived: arrived, Token: token.Append(nil, []token.Part{part})}
}

// seized returns the account of a shard 1 that fell silent with the second of four buckets.
func seized() protocol.Remains {
	shards := []*Shard{new(Shard), new(Shard)}
	shards[0].Store(new(View))
	shards[1].Store(viewOf(keyspace.LeastBadge))
	return new(Knowledge).Change(func(l *Layout) {
		l.Resize(shards)
		l.Tables, l.contacts = tableOf(4), []contact{{}, {silent: true}}
		l.Facts[1].Ownership = &origin.Ownership{Shard: 1, Epoch: 1, Claims: []origin.Claim{{Bucket: 1, Epoch: 1, Owned: true}}}
		l.Resize(shards[:1])
	}).Removed()[0]
}

func TestASilentShardsKeysAreReportedAfterASplit(t *testing.T) {
	l := startedAfter(seized()).Change(func(l *Layout) { l.Tables = tableOf(12) })
	for id := range 24 {
		if _, _, loss := l.Demand(l.View(0), readAfterWrite(fmt.Sprint("t:", id), 0)); (loss != "") != (id%4 == 1) {
			t.Errorf("a read of key %d is told %q", id, loss)
		}
	}
}

// sawLeaveUnheard returns what a node knows that saw shard 1 removed at an instant, and had never heard it. Only bucket 1 has moved.
func sawLeaveUnheard(at clock.Instant) *Knowledge {
	k, silent := startedAfter(), new(Shard)
	silent.Store(&View{Shard: 1})
	k.Change(func(l *Layout) {
		l.Resize([]*Shard{l.Shards[0], silent})
		l.AwaitAccounts(at, 1)
		l.Resize(l.Shards[:1])
		l.Tables, l.Routes = tableOf(4), []Route{{Claim: Claim{Epoch: 1, Owned: true}}, {Claim: Claim{Epoch: 3, Owned: true}}}
	})
	return k
}

func TestANodeThatNeverHeardARemovedShardWaitsForAnothersAccount(t *testing.T) {
	const removed = clock.Instant(time.Hour)
	for name, c := range map[string]struct {
		accounts []protocol.Remains
		key      string
		after    time.Duration
		refused  bool
	}{
		"before any account":               {key: "t:1", after: time.Second, refused: true},
		"with only another shard's":        {accounts: []protocol.Remains{accountOf(keyspace.LeastBadge + 1)}, key: "t:1", refused: true},
		"of a key that has never moved":    {key: "t:0"},
		"with an account of a proper move": {accounts: []protocol.Remains{accountOf(keyspace.LeastBadge)}, key: "t:1"},
		"with one that saw no release":     {accounts: []protocol.Remains{seized()}, key: "t:1", after: time.Second, refused: true},
	} {
		k := sawLeaveUnheard(removed)
		k.RecallRemains(c.accounts)
		if l := k.Layout(); l.Doubts(l.View(0), readAfterWrite(c.key, removed.Add(c.after))) != c.refused {
			t.Errorf("a read %s: refused is %t", name, !c.refused)
		}
	}
}

func TestALossThatOnlyAnothersAccountKnowsIsReportedOnAKeyThatWasNotSeized(t *testing.T) {
	own := seized()
	own.Runs, own.Booted = nil, 0
	l := startedAfter(accountOf(keyspace.LeastBadge, forkAt(300))).Change(func(l *Layout) {
		l.Tables, l.removed = tableOf(4), []removal{removalOf(own)}
	})
	if _, next, loss := l.Demand(l.View(0), readAfterWrite("t:2", 0)); loss == "" || len(next) > 0 {
		t.Errorf("the session is told %q, and goes on with %q", loss, next)
	}
}
