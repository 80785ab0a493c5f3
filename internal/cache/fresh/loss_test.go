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
	if waits(1) || !waits(3) {
		t.Fatalf("a write from before the take makes the read wait: %t; one from after it: %t", waits(1), waits(3))
	}
	var err error
	if !waits(5) {
		err = errors.New("the read does not wait if the silent shard had reached a higher epoch")
	}
	knownbug.Expect(t, "abandoned-take", err)
}
