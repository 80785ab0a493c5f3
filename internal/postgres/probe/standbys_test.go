package probe

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

func TestAProbeListsTheStandbysButNotTheTiersOwnConnections(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	primary, replica := open(t, shard, shard.Primary()), shard.Members[1]
	for _, name := range []string{"freshet:n0:scout", "pg_receivewal", "barman_receive_wal"} {
		conn, err := pgconn.Connect(t.Context(), shard.Primary().DSN+"&replication=true&application_name="+name)
		shardtest.Must(t, err)
		defer conn.Close(t.Context())
	}
	written := shard.Flushed()
	sample := primary.until("the replica's slot to show its position", func(s origin.Sample) bool {
		return slices.ContainsFunc(s.Standbys, func(standby origin.Standby) bool { return standby.Flushed >= written })
	})
	for _, standby := range sample.Standbys {
		if len(sample.Standbys) != 3 || standby.Backup == (standby.Name == replica.Name) || sample.Receiver != 0 {
			t.Fatalf("the primary has standbys %+v, and receiver %d", sample.Standbys, sample.Receiver)
		}
	}
	s := open(t, shard, replica).take(none)
	if s.Receiver == 0 || s.Backlog || len(s.Standbys) > 0 {
		t.Errorf("replica: %+v", s)
	}
	replica.Kill()
	primary.until("the replica to have left", func(s origin.Sample) bool { return len(s.Standbys) == 2 })
}

func TestBothConnectionsOfANamedBackupAreKnownAsSuch(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	p := open(t, shard, shard.Primary())
	var pids []uint32
	connect := func() *pgconn.PgConn {
		conn, err := pgconn.Connect(t.Context(), shard.Primary().DSN+"&replication=true&application_name=nightly")
		shardtest.Must(t, err)
		t.Cleanup(func() { postgres.Close(conn) })
		pids = append(pids, conn.PID())
		return conn
	}
	expect := func(want ...bool) {
		t.Helper()
		p.until(fmt.Sprint("backups: ", want), func(s origin.Sample) bool {
			exempt := func(pid uint32) bool {
				return slices.ContainsFunc(s.Standbys, func(c origin.Standby) bool { return c.PID == origin.PID(pid) && c.Backup })
			}
			return len(s.Standbys) == len(want) && slices.EqualFunc(pids, want, func(pid uint32, w bool) bool { return exempt(pid) == w })
		})
	}
	connect()
	expect(false)
	connect().Exec(t.Context(), "BASE_BACKUP (CHECKPOINT 'fast')") // It is not read, and so never ends.
	expect(false, true)
	connect()
	expect(false, true, true)
}

func TestAProbeSeesTheDatabasesSynchronousCommitChange(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	p := open(t, shard, shard.Primary())
	p.take(none)
	database := pgtest.Value[string](t, shard.Primary(), "SELECT current_database()::text")
	shard.Exec("ALTER ROLE freshet SET synchronous_commit = on")
	shard.Exec("ALTER DATABASE " + database + " SET synchronous_commit = local")
	p.until("weak commits", func(s origin.Sample) bool { return s.Commits == origin.CommitsWeak })
	shard.Exec("ALTER DATABASE " + database + " RESET synchronous_commit")
	p.until("a hidden default", func(s origin.Sample) bool { return s.Commits == origin.CommitsHidden })
	shard.Exec("ALTER ROLE freshet RESET synchronous_commit")
	p.until("durable commits", func(s origin.Sample) bool { return s.Commits == origin.CommitsWait })
}

func TestAProbeGoesByTheSynchronousCommitThatWritersGet(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	for _, step := range []struct {
		sql  string
		want origin.CommitDefault
	}{
		{"ALTER ROLE freshet IN DATABASE postgres SET synchronous_commit = local", origin.CommitsHidden},
		{"ALTER ROLE ALL SET synchronous_commit = on", origin.CommitsWait},
		{"CREATE ROLE app NOLOGIN; ALTER ROLE app SET synchronous_commit = off", origin.CommitsWait},
		{"ALTER ROLE app LOGIN", origin.CommitsWeakForRole},
		{"ALTER ROLE app IN DATABASE postgres SET synchronous_commit = remote_apply", origin.CommitsWait},
	} {
		shard.Exec(step.sql)
		if got := open(t, shard, shard.Primary()).take(none).Commits; got != step.want {
			t.Errorf("after %s: got %d, want %d", step.sql, got, step.want)
		}
	}
}

func TestTheVeryNextProbeShowsAConnectionThatCanAcknowledge(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	p := open(t, shard, shard.Primary())
	p.lull()
	for i, kind := range []string{"database", "true"} {
		conn, err := pgconn.Connect(t.Context(), shard.Primary().DSN+"&replication="+kind+"&application_name="+shard.Members[1].Name)
		shardtest.Must(t, err)
		defer conn.Close(t.Context())
		if s := p.take(none); len(s.Acknowledgers()) != 2+i || len(s.Subscribers) != 1 {
			t.Errorf("after replication=%s, the standbys are %+v and the subscribers %+v", kind, s.Standbys, s.Subscribers)
		}
	}
}

func TestAReplicaTellsTheNameByWhichItHasConnected(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	replica := shard.Members[1]
	p := open(t, shard, replica)
	p.until("its member's name", func(s origin.Sample) bool { return s.ReceiverName == replica.Name })
	conninfo := pgtest.Value[string](t, replica, `SELECT regexp_replace(current_setting('primary_conninfo'), '&application_name=.*', '')`)
	for _, step := range []struct{ option, want string }{
		{"&application_name=Some%20other", "Some other"},
		{"", pgtest.Value[string](t, replica, "SELECT coalesce(nullif(current_setting('cluster_name'), ''), 'walreceiver')")},
	} {
		pgtest.Exec(t, replica, "ALTER SYSTEM SET primary_conninfo = "+sqltext.Literal(conninfo+step.option))
		pgtest.Exec(t, replica, "SELECT pg_reload_conf()")
		p.until(step.want, func(s origin.Sample) bool { return s.ReceiverName == step.want })
	}
}

func TestABackupIsKnownAsSuchAfterItsLastByteIsSent(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	p := open(t, shard, shard.Primary())
	connect := func(name string) *pgconn.PgConn {
		conn, err := pgconn.Connect(t.Context(), shard.Primary().DSN+"&replication=true&application_name="+name)
		shardtest.Must(t, err)
		t.Cleanup(func() { postgres.Close(conn) })
		return conn
	}
	backup := connect("nightly")
	exempt := origin.Standby{PID: origin.PID(backup.PID()), Name: "nightly", Backup: true}
	result := backup.Exec(t.Context(), "BASE_BACKUP (CHECKPOINT 'fast')")
	p.until("the backup", func(s origin.Sample) bool { return slices.Contains(s.Standbys, exempt) })
	shardtest.Must(t, result.Close())
	// The member ends a session that is silent for a second.
	pgtest.Exec(t, shard.Primary(), "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name LIKE 'freshet:%'")
	connect("later") // A list that has this one was read after the backup's end.
	if s := p.until("a later list", func(s origin.Sample) bool { return len(s.Standbys) == 2 }); !slices.Contains(s.Standbys, exempt) {
		t.Fatalf("standbys: %+v", s.Standbys)
	}
}

func TestAListOfStandbysIsAsOldAsItsQuestion(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	p := open(t, shard, shard.Primary())
	p.take(none)
	shardtest.Await(t, "the list to be due", p.session.standbys.due)
	// The statement that lists the standbys waits for this lock, and so its reply is late.
	locker, err := pgconn.Connect(t.Context(), shard.Primary().DSN)
	shardtest.Must(t, err)
	defer postgres.Close(locker)
	_, err = locker.Exec(t.Context(), "BEGIN; LOCK pg_db_role_setting").ReadAll()
	shardtest.Must(t, err)
	released := locker.Exec(t.Context(), `DO $$ BEGIN
		WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND relation = 'pg_db_role_setting'::regclass) LOOP PERFORM pg_sleep(0.01); END LOOP;
		PERFORM pg_sleep(0.1); END $$; COMMIT`)
	if p.take(none); !p.session.standbys.due() {
		t.Error("the next probe would repeat a list that was asked for over 0.1 s ago")
	}
	shardtest.Must(t, released.Close())
}
