package probe

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
)

// admitted returns the timelines whose admission lock is held on a member.
func admitted(t testing.TB, m *pgshard.Member) string {
	return pgtest.Value[string](t, m, fmt.Sprintf(
		"SELECT coalesce(string_agg(objid::text, ' '), '') FROM pg_locks WHERE locktype = 'advisory' AND classid = %d", AdmissionKey))
}

func (p testProber) admit(history wal.History) origin.Sample {
	p.t.Helper()
	sample, err := p.Ask(p.t.Context(), origin.Question{Admit: history})
	shardtest.Must(p.t, err)
	return sample
}

func TestOnlyAPrimaryOfTheVeryHistoryIsAdmittedAndOnlyWhileAsked(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	m := shard.Members[1]
	p := open(t, shard, m)
	expect := func(what string, history wal.History, locks string) wal.History {
		t.Helper()
		sample := p.admit(history)
		if got := admitted(t, m); got != locks || sample.Interlock.Admitting != (locks != "") {
			t.Fatalf("%s: the locks are %q, and the sample has %+v", what, got, sample.Interlock)
		}
		return sample.History
	}
	old := expect("nothing is asked", wal.History{}, "")
	expect("a replica", old, "")

	shardtest.Must(t, shard.Promote(t.Context(), m))
	own := expect("the history before the promotion", old, "")
	twin := own
	twin.Forks = []wal.Position{{Timeline: 1, LSN: own.Forks[0].LSN - 8}}
	expect("another promotion to the same number", twin, "")
	expect("its own", own, "2")
	expect("its own again", own, "2")
	expect("no longer asked", wal.History{}, "")
	p.Close()
	expect("a new connection", own, "2")
	expect("another is named", twin, "")
}

func TestAPrimaryIsAdmittedWhileHeldWritersHaveAllItsConnections(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Settings: map[string]string{"max_connections": "16"}})
	p := open(t, shard, shard.Primary())
	history := p.take(none).History
	p.Close()
	for {
		conn, err := pgconn.Connect(t.Context(), shard.Primary().DSN)
		if err != nil {
			break
		}
		defer postgres.Close(conn)
	}
	if !p.admit(history).Interlock.Admitting {
		t.Error("the lock is not held")
	}
}
