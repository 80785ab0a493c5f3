package stream

import (
	"errors"
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

// A replica's new slot waits for a record of the running transactions, which may lie behind a vacuum's.
func TestMakingASlotHoldsUpNoReplay(t *testing.T) {
	t.Parallel()
	// With feedback too, the primary hears of a snapshot only some time after it is taken.
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true, Settings: map[string]string{"hot_standby_feedback": "off"}})
	replica := shard.Members[1]
	r := launch(t, shard, replica)
	shardtest.Await(t, "a slot is being made", func() bool { return r.position() > 0 || pgtest.Value[bool](t, replica, creationWaits) })
	for _, sql := range []string{"INSERT INTO trips VALUES (1), (2)", "DELETE FROM trips WHERE id = 1", "VACUUM trips", "INSERT INTO trips VALUES (3)"} {
		shard.Exec(sql)
	}
	replayed := fmt.Sprintf("SELECT pg_last_wal_replay_lsn() >= '%s'", shard.Flushed())
	var broken error
	shardtest.Await(t, "replay goes on or waits", func() bool {
		if pgtest.Value[bool](t, replica, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryConflictSnapshot')") {
			broken = errors.New("replay waits for the snapshot of the statement that makes the slot")
		}
		return broken != nil || pgtest.Value[bool](t, replica, replayed)
	})
	knownbug.Expect(t, "slot-snapshot", broken)
}
