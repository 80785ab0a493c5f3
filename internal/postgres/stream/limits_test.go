package stream

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
)

func TestASlotHoldsBackNoVacuumOfTheApplicationsTables(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	follow(t, shard, shard.Members[1]) // and it never confirms
	shard.Exec("INSERT INTO trips SELECT generate_series(1, 1000)")
	shard.Exec("DELETE FROM trips")
	shardtest.Await(t, "the dead rows are gone", func() bool {
		shard.Exec("VACUUM trips")
		return pgtest.Value[bool](t, shard.Primary(), "SELECT pg_relation_size('trips') = 0")
	})
}

func TestACatalogVacuumEndsAStreamThatHasNoFeedback(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Settings: map[string]string{"hot_standby_feedback": "off"}})
	r := follow(t, shard, shard.Members[1])
	shard.Exec("CREATE TABLE brief ()")
	shard.Exec("DROP TABLE brief")
	shard.Exec("VACUUM pg_class, pg_attribute")
	if err := r.ended(); !strings.Contains(err.Error(), "40001") {
		t.Error(err)
	}
	follow(t, shard, shard.Members[1]).expect("INSERT INTO trips VALUES (1)", `put trips:1 {"id":1,"body":null}`)
}

func TestAStreamRefusesAServerThatWasNotProbed(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	target := shard.Target(shard.Primary())
	target.Probed.Booted = 1
	if err := Run(t.Context(), target, &reader{t: t}); !strings.Contains(err.Error(), "load balancer") {
		t.Error(err)
	}
}

func TestPositionsAtTheEndsOfPagesAndSegmentsAreReached(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	readers := []*reader{follow(t, shard, shard.Members[0]), follow(t, shard, shard.Members[1])}
	conn := pgtest.Connect(t, shard.Primary().DSN)
	reach := func() {
		t.Helper()
		var token string
		shardtest.Must(t, conn.QueryRow(t.Context(), "SELECT freshet.token()").Scan(&token))
		if !regexp.MustCompile(`^f1\.0\.\d{6}0{8}100001\.`).MatchString(token) {
			t.Fatalf("token %s is not of timeline 1", token)
		}
		for _, r := range readers {
			r.take()
		}
	}
	exec(t, conn, "INSERT INTO trips VALUES (1)")
	exec(t, conn, "SELECT pg_switch_wal()")
	reach()

	// Each commit is padded so that it ends where the last one would have had to.
	const page = 8192
	for padding := 1000; shard.Flushed()%page != 0 || padding == 1000; {
		before := shard.Flushed()
		exec(t, conn, fmt.Sprintf("SELECT pg_logical_emit_message(true, '', repeat('x', %d))", padding))
		after := shard.Flushed()
		if after%page == 0 {
			break
		}
		if padding += int(page-after%page) - int(after-before); padding < 300 || padding > page {
			padding = 1000
		}
	}
	reach()
}

func TestCommitsAndSnapshotsAgreeAcrossAWraparoundOfTransactionIDs(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, streamsEarly)
	m := shard.Primary()
	install, err := pgbin.Find()
	shardtest.Must(t, err)
	// Ids more than half the range apart do not compare, so it takes three leaps to get there.
	for _, next := range []uint32{1 << 30, 5 << 29, 1<<32 - 16} {
		shard.Exec("UPDATE pg_database SET datallowconn = true")
		for _, database := range []string{"postgres", "template0", "template1"} {
			_, err := pgtest.Connect(t, strings.Replace(m.DSN, "/postgres?", "/"+database+"?", 1)).Exec(t.Context(), "VACUUM FREEZE")
			shardtest.Must(t, err)
		}
		shardtest.Must(t, m.Stop(t.Context()))
		if out, err := install.Command("pg_resetwal", "-x", fmt.Sprint(next), "-D", m.DataDir).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		statuses := filepath.Join(m.DataDir, "pg_xact", fmt.Sprintf("%04X", next>>20))
		shardtest.Must(t, os.WriteFile(statuses, make([]byte, 256<<10), 0o600))
		shardtest.Must(t, install.Own(statuses))
		shardtest.Must(t, m.Start(t.Context()))
	}

	r := follow(t, shard, m)
	snapshot := func() origin.Snapshot {
		s, err := postgres.ParseSnapshot(pgtest.Value[string](t, m, "SELECT pg_current_snapshot()::text"))
		shardtest.Must(t, err)
		return s
	}
	shard.Exec("BEGIN; INSERT INTO trips SELECT generate_series(1000, 3000); PREPARE TRANSACTION 'across'")
	early := snapshot()
	for id := range 32 {
		shard.Exec(fmt.Sprintf("INSERT INTO trips VALUES (%d)", id))
	}
	late := snapshot()
	shard.Exec("COMMIT PREPARED 'across'")
	commits := r.take()
	if len(commits) != 33 || commits[0].XID < commits[31].XID || len(commits[32].Changes) != 2001 {
		t.Fatalf("got %d commits, from id %d", len(commits), commits[0].XID)
	}
	if whole := late.Full(late.Next); late.Oldest >= 1<<32 || whole <= 1<<32 || origin.XID(whole) != late.Next {
		t.Errorf("snapshot %+v ends at %d", late, whole)
	}
	for i, commit := range commits {
		if early.Shows(commit.XID) || late.Shows(commit.XID) != (i < 32) || !snapshot().Shows(commit.XID) {
			t.Errorf("commit %d has id %d; snapshots %+v and %+v", i, commit.XID, early, late)
		}
	}
}
