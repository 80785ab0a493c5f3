package setup_test

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/trail"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

func TestAReceiptIsGivenOnlyOnceTheReplicasHaveItsRecord(t *testing.T) {
	t.Parallel()
	primary := startMovable(t, pgtest.Options{Replicas: 1}).Primary()
	shardtest.Release(t, primary, "{0,1}")
	const ofOneBucket, epoch = "freshet.release('{1}') IS NULL", "(SELECT epoch FROM freshet.shard)"
	expect(t, primary, ofOneBucket, "true")
	expect(t, primary, ofOneBucket, "false")
	expect(t, primary, ofOneBucket, "false")
	expect(t, primary, epoch+", (SELECT array_agg(bucket ORDER BY bucket) FROM freshet.receipts() WHERE epoch = 2 AND NOT taken)", `(3,"{0,1,1}")`)
}

func TestReceiptsLeadBackThroughFifteenMovesOfATableWithAnUncachedColumn(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	spec.Tables[0].Columns = []string{"id"}
	shards := []*pgshard.Member{start(t, spec, 0), start(t, spec, 1)}
	var broken error
	for moves := 1; moves < origin.MaxHandovers && broken == nil; moves++ {
		owner := moves % 2
		claimed := pgtest.Value[keyspace.Epoch](t, shards[owner], release(t, shards[1-owner], "{0}"))
		lines := trail.Lines{}
		for book, m := range shards {
			conn := pgtest.Connect(t, m.TierURL)
			ownership, err := catalog.LoadOwnership(t.Context(), conn.PgConn())
			shardtest.Must(t, err)
			shardtest.Must(t, conn.Close(t.Context()))
			lines.Add(trail.Book(book), trail.Handovers(ownership), 0, spec.Routing.Buckets)
		}
		if behind := trail.Follow(lines[0], trail.Book(owner), claimed).Behind; len(behind) > 0 {
			broken = fmt.Errorf("after %d moves, writes seem left behind: %v", moves, behind)
		}
	}
	knownbug.Expect(t, "R802", broken)
}
