package fresh

import (
	"errors"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// Shard 1 took the bucket at epoch 3, unseen, and fell silent. Shard 0 has seized it back, at epoch 3 too.
func TestAReadWaitsForAShardWhoseUnseenTakeWasAbandoned(t *testing.T) {
	const now = clock.Instant(time.Hour)
	l := nodeOfThreeShards(origin.Owners{}, news{shard: 0, epoch: 1, owned: true}, news{shard: 1}, news{shard: 2},
		news{shard: 0, epoch: 2}, news{shard: 0, epoch: 3, owned: true})
	l.Tables = map[string]*origin.Table{"t": {Table: keyspace.Table{
		Name: "t", Key: []keyspace.KeyType{keyspace.Int64}, Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 1},
	}}}
	l.View(0).FactsAt = now
	waits := func(epoch keyspace.Epoch) bool {
		part := token.Part{Shard: 1, Epoch: epoch, Incarnation: token.IncarnationOf(booted), Exact: true, Position: wal.Position{Timeline: 1, LSN: 200}}
		r := &Read{Key: []byte("t:0"), Mode: read.Session, Arrived: now, Token: token.Append(nil, []token.Part{part})}
		return l.Doubts(l.View(0), r)
	}
	// Other moves may have taken shard 1 to a higher epoch.
	for epoch, want := range map[keyspace.Epoch]bool{1: false, 3: true, 5: true} {
		if got := waits(epoch); got != want {
			t.Errorf("a write at epoch %d makes the read wait: %t, want %t", epoch, got, want)
		}
	}
}

// waitsFor reports whether a read of the one bucket, which shard 0 has just taken, waits for news of a token for all of shard 1.
func waitsFor(l *Layout, epoch keyspace.Epoch, at wal.Position) bool {
	const now = clock.Instant(time.Hour)
	l.Tables = map[string]*origin.Table{"t": {Table: keyspace.Table{
		Name: "t", Key: []keyspace.KeyType{keyspace.Int64}, Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 1},
	}}}
	l.View(0).FactsAt = now
	part := token.Part{Shard: 1, Epoch: epoch, Incarnation: token.IncarnationOf(booted), Exact: true, Position: at}
	return l.Doubts(l.View(0), &Read{Key: []byte("t:0"), Mode: read.Session, Arrived: now, Token: token.Append(nil, []token.Part{part})})
}

func TestASettledWriteIsTakenToHaveMovedOnlyIfItsBucketWasReleased(t *testing.T) {
	for last, want := range map[news]bool{{shard: 1, epoch: 1, owned: true}: true, {shard: 1, epoch: 2}: false} {
		l := nodeOfThreeShards(origin.Owners{}, last, news{shard: 2}, news{shard: 0, epoch: 3, owned: true})
		l.View(1).Settled = 300
		if got := waitsFor(l, 1, wal.Position{Timeline: 1, LSN: 200}); got != want {
			t.Errorf("after %+v the read waits: %t", last, got)
		}
	}
}

// Shard 1 has lost the log with its take, and other moves have raised its epoch since. Shard 0 has seized the bucket.
func TestALostLogThatHadAMoveMayHaveHadAnyBucketThatHasMoved(t *testing.T) {
	for epoch, want := range map[keyspace.Epoch]bool{1: false, 3: true} {
		l := nodeOfThreeShards(origin.Owners{}, news{shard: 1}, news{shard: 2}, news{shard: 0, epoch: 4, owned: true})
		l.Facts[1].Ownership.Epoch = 6
		if got := waitsFor(l, epoch, wal.Position{Timeline: 2, LSN: 200}); got != want {
			t.Errorf("a write at epoch %d makes the read wait: %t", epoch, got)
		}
	}
}

// afterAnUndoneMove returns a read of the one bucket, with a write of shard 1. That had taken the bucket at epoch 3. Both shards
// were restored to before that, and another move has taken shard 1 to epoch 3 again.
func afterAnUndoneMove(epoch keyspace.Epoch, heard clock.Instant) (*Layout, *Read) {
	l := nodeOfThreeShards(origin.Owners{}, news{shard: 0, epoch: 1, owned: true}, news{shard: 1}, news{shard: 2})
	l.Facts[1].Ownership.Epoch = 3
	restored := viewAfter(writes(1, 100, 90_000), writes(2, 20_000, 30_000))
	restored.Shard, restored.Horizon = 1, heard
	l.Shards[1].Store(restored)
	l.Tables = map[string]*origin.Table{"t": {Table: keyspace.Table{
		Name: "t", Key: []keyspace.KeyType{keyspace.Int64}, Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 1},
	}}}
	part := token.Part{Shard: 1, Epoch: epoch, Incarnation: token.IncarnationOf(1), Exact: true, Position: wal.Position{Timeline: 1, LSN: 80_000}}
	return l, &Read{Key: []byte("t:0"), Mode: read.Session, Arrived: arrival, Token: token.Append(nil, []token.Part{part})}
}

func TestALostLogThatHadAMoveMayHaveHadABucketThatSeemsNeverToHaveMoved(t *testing.T) {
	for epoch, want := range map[keyspace.Epoch]bool{1: false, 3: true} {
		l, r := afterAnUndoneMove(epoch, arrival)
		if _, _, report := l.Demand(l.View(0), r); (report != "") != want {
			t.Errorf("a lost write of epoch %d gets the report %q", epoch, report)
		}
	}
}

func TestAReadWaitsForTheVerdictOnALogThatHadAMove(t *testing.T) {
	l, r := afterAnUndoneMove(3, arrival.Add(-100*time.Millisecond))
	var broken error
	if _, _, report := l.Demand(l.View(0), r); report == "" && !l.Doubts(l.View(0), r) {
		broken = errors.New("the read neither waits nor hears of the loss")
	}
	knownbug.Expect(t, "O902", broken)
}

// Run 3 has the first log again. A node that lags would serve the row from before the write, to a token that asked only for the copy.
func TestAWriteThatIsReportedInDoubtIsStillOwed(t *testing.T) {
	shard := new(Shard)
	shard.Store(viewAfter(writes(1, 100, 90_000), writes(2, 20_000, 30_000), writes(3, 90_000, 91_000)))
	l := new(Knowledge).Change(func(l *Layout) { l.Resize([]*Shard{shard}) })
	part := token.Part{Incarnation: token.IncarnationOf(1), Exact: true, Position: wal.Position{Timeline: 1, LSN: 80_000}}
	r := &Read{Key: []byte("t:0"), Mode: read.Session, Arrived: arrival, Token: token.Append(nil, []token.Part{part})}
	_, next, first := l.Demand(l.View(0), r)
	r.Token = next
	if need, _, second := l.Demand(l.View(0), r); first == "" || second != "" || need != 80_000 {
		t.Errorf("the reports are %q and %q, and the new token asks for %d", first, second, need)
	}
}
