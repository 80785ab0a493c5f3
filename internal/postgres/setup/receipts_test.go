package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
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
