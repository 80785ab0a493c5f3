package sandbox_test

import (
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestTheFaultsOfAnOrdinaryWeekReachTheStore(t *testing.T) {
	t.Parallel()
	box := up(t, sandbox.Options{Shards: 1, Nodes: 2})
	members := box.Info().Shards[0].Members
	// count adds up a query's number over some members.
	count := func(members []sandbox.MemberInfo, sql string) (sum int) {
		for _, m := range members {
			var n int
			conn := pgtest.Connect(t, m.DSN)
			check(t, conn.QueryRow(t.Context(), sql).Scan(&n))
			check(t, conn.Close(t.Context()))
			sum += n
		}
		return sum
	}
	primary, replicas := members[:1], members[1:]
	const events = "SELECT count(*) FROM events"

	end := begin(t, box, "{do: replay_lag, shards: [0], delay_s: 600, for_s: 600}")
	eventually(t, "both replicas are late", func() bool {
		return count(replicas, "SELECT count(*) WHERE current_setting('recovery_min_apply_delay') = '10min'") == 2
	})
	together(t, box, "{do: write_flood, shard: 0, rows: 2500, for_s: 2}")
	if written, shown := count(primary, events), count(replicas, events); written != 5000 || shown != 0 {
		t.Errorf("the primary has %d rows, and the replicas %d", written, shown)
	}
	end()
	eventually(t, "the replicas have caught up", func() bool { return count(replicas, events) == 10000 })

	for fault, stopped := range map[string]string{
		"replay_pause": "SELECT count(*) WHERE pg_get_wal_replay_pause_state() = 'paused'",
		"replay_block": "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'startup' AND wait_event_type = 'Lock'",
	} {
		end = begin(t, box, "{do: "+fault+", shards: [0], for_s: 600}")
		eventually(t, fault+" has stopped both replicas", func() bool { return count(replicas, stopped) == 2 })
		end()
		eventually(t, "they replay again", func() bool { return count(replicas, stopped) == 0 })
	}

	const senders = "SELECT coalesce(array_agg(active_pid), '{}') FROM pg_replication_slots WHERE slot_type = 'logical' AND active"
	stopped := func() (n int) {
		states := processStates(t)
		for _, m := range members {
			var pids []int
			conn := pgtest.Connect(t, m.DSN)
			check(t, conn.QueryRow(t.Context(), senders).Scan(&pids))
			check(t, conn.Close(t.Context()))
			for _, pid := range pids {
				if states[pid] == 'T' {
					n++
				}
			}
		}
		return n
	}
	end = begin(t, box, "{do: decode_stall, shards: [0], for_s: 600}")
	eventually(t, "both keepers' senders are stopped", func() bool { return stopped() >= 2 })
	end()
	eventually(t, "they run again", func() bool { return stopped() == 0 })

	end = begin(t, box, "{do: open_txn, shard: 0, for_s: 600}")
	eventually(t, "a writer is idle", func() bool {
		return count(primary, "SELECT count(*) FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND state = 'idle in transaction'") == 1
	})
	together(t, box, "{do: add_column, shards: [0]}")
	count(primary, "SELECT count("+sandbox.AddedColumn+") FROM trips")
	end()
	eventually(t, "it has committed", func() bool { return count(primary, events) == 5001 })

	end = begin(t, box, "{do: keepers_kill, shard: 0, for_s: 600}")
	eventually(t, "both keepers are dead", func() bool {
		return count(members, "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'freshet:%'") == 0
	})
	end()
}

// processStates maps each process to the first letter of its state.
func processStates(t *testing.T) map[int]byte {
	out, err := exec.Command("ps", "-A", "-o", "pid=,stat=").Output()
	check(t, err)
	states := map[int]byte{}
	for line := range strings.Lines(string(out)) {
		fields := strings.Fields(line)
		pid, _ := strconv.Atoi(fields[0])
		states[pid] = fields[1][0]
	}
	return states
}
