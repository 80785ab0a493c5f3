package doctor

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestAReplicasOwnSenderIsNotRoomForTheTier(t *testing.T) {
	t.Parallel()
	// The primary gives one sender to its replica, which leaves it one too few.
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Settings: map[string]string{"max_wal_senders": "10"}})
	expect(t, shard.Spec, "member s0m0: max_wal_senders leaves room for 9, and the tier uses up to 10")
}
