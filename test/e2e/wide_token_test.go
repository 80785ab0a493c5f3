package e2e

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestASessionThatWroteAllOverALargeStoreCanReadASmallOne(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	readAfterWritesTo := func(shards int) (tooMany error) {
		parts := make([]token.Part, shards)
		for i := range parts {
			parts[i] = token.Part{Shard: keyspace.Shard(i + 1), Badge: keyspace.LeastBadge, Incarnation: token.IncarnationOf(1), Position: wal.Position{Timeline: 1, LSN: 1 << 24}}
		}
		eventually(t, func() error {
			_, err := c.resume(string(token.Append(nil, parts))).Get(t.Context(), "trips:1")
			if err != nil && strings.Contains(err.Error(), "parts that do not merge") {
				tooMany, err = err, nil
			}
			return err
		})
		return tooMany
	}
	check(t, readAfterWritesTo(100))
	check(t, readAfterWritesTo(200))
	check(t, readAfterWritesTo(750))
}
