package shardtest

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// Release gives up buckets, such as {2,4}, which takes a few calls.
func Release(t testing.TB, primary *pgshard.Member, buckets string) {
	t.Helper()
	Await(t, "the release has ended", func() bool {
		return pgtest.Value[bool](t, primary, "SELECT freshet.release('"+buckets+"') IS NOT NULL")
	})
}
