package doctor

import (
	"testing"

	"github.com/freshet/freshet/internal/postgres/shardtest"
	"github.com/freshet/freshet/internal/sandbox/pgtest"
)

func TestOnlyAReplicaNeedsRoomForScouts(t *testing.T) {
	t.Parallel()
	// The primary gives one sender to its replica, which leaves it just enough.
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Settings: map[string]string{"max_wal_senders": "9"}})
	expect(t, shard.Spec, "member s0m1: max_wal_senders leaves room for 9, and the tier uses up to 10")
}
