package setup_test

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// noWALWriter leaves asynchronous commits unflushed for as long as PostgreSQL can.
var noWALWriter = map[string]string{"wal_writer_delay": "10s", "autovacuum": "off"}

func run(t *testing.T, conn *pgx.Conn, sql string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql)
	shardtest.Must(t, err)
}

func setStandbyNames(t *testing.T, primary *pgshard.Member, names string) {
	t.Helper()
	pgtest.Exec(t, primary, "ALTER SYSTEM SET synchronous_standby_names = '"+names+"'")
	pgtest.Exec(t, primary, "SELECT pg_reload_conf()")
	shardtest.AwaitSQL(t, primary, "SELECT current_setting('synchronous_standby_names') = '"+names+"'")
}

func TestATakeWaitsForACopyThatWasCommittedAsynchronously(t *testing.T) {
	t.Parallel()
	shard := startMovable(t, pgtest.Options{Replicas: 1, Async: true, Settings: noWALWriter})
	primary, replica := shard.Primary(), shard.Members[1]
	release(t, primary, "{1}")
	const take = "SET freshet.check_rows = off; SELECT freshet.take('{1}', freshet.receipt('{1}', 9, 0))"
	// The first asynchronous commit may wake the WAL writer, which then sleeps for a whole round.
	const copyRow = asMover + "SET synchronous_commit = off; INSERT INTO trips (id) VALUES (%d)"
	pgtest.Exec(t, primary, fmt.Sprintf(copyRow, 1001))
	shardtest.AwaitSQL(t, primary, "SELECT flush_lsn >= pg_current_wal_insert_lsn() FROM pg_stat_replication")
	replica.Pause()
	pgtest.Exec(t, primary, fmt.Sprintf(copyRow, 2001))
	expectError(t, primary, take, "only 0 of 1 replicas")
	replica.Resume()
	pgtest.Exec(t, primary, take)
}

func TestAMoveDoesNotTrustADeclaredQuorum(t *testing.T) {
	t.Parallel()
	for name, weaken := range map[string]func(*testing.T, *pgshard.Member, []*pgshard.Member){
		"no names": func(t *testing.T, primary *pgshard.Member, _ []*pgshard.Member) { setStandbyNames(t, primary, "") },
		"any name": func(t *testing.T, primary *pgshard.Member, _ []*pgshard.Member) { setStandbyNames(t, primary, "*") },
		"a stranger": func(t *testing.T, primary *pgshard.Member, members []*pgshard.Member) {
			setStandbyNames(t, primary, fmt.Sprintf(`ANY 1 (%s, "back up")`, members[1].Name))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := startMovable(t, pgtest.Options{Replicas: 2})
			shard.Members[2].Kill()
			weaken(t, shard.Primary(), shard.Members)
			expectError(t, shard.Primary(), "SELECT freshet.release('{1}')", "only 1 of 2 replicas")
			expect(t, shard.Primary(), "SELECT epoch FROM freshet.shard", "1")
		})
	}
}

func TestAReleaseDoesNotCommitIfItsReceiptNoLongerHolds(t *testing.T) {
	t.Parallel()
	primary := startMovable(t, pgtest.Options{}).Primary()
	mover := pgtest.Connect(t, primary.DSN)
	for _, change := range []string{"synchronous_commit = off", "freshet.replicas = 1"} {
		run(t, mover, "BEGIN; SELECT freshet.release('{1}'); SET LOCAL "+change)
		if _, err := mover.Exec(t.Context(), "COMMIT"); err == nil {
			t.Errorf("a release whose receipt was given committed after %s", change)
		}
	}
	expect(t, primary, "SELECT epoch FROM freshet.shard", "1")
}

func TestATakeSeesEveryChangeToTheCopyBeforeIt(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
	pgtest.Exec(t, from, "INSERT INTO trips VALUES (0)")
	take, mover := release(t, from, "{0}"), pgtest.Connect(t, to.DSN)
	for _, c := range []struct{ before, change, want string }{
		{"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT", "DELETE FROM trips", "READ COMMITTED"},
		{"BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT", "UPDATE trips SET status = 'stale'", "READ COMMITTED"},
		{"BEGIN; SELECT freshet.contents('{0}')", "DELETE FROM trips", copyDiffers},
		{"BEGIN; " + take + "; ROLLBACK", "UPDATE trips SET status = 'stale'", copyDiffers},
		{"SELECT freshet.contents('{0}')", "DROP TABLE trips; " + tripsSQL, copyDiffers},
	} {
		pgtest.Exec(t, to, asMover+"DELETE FROM trips; INSERT INTO trips VALUES (0)")
		run(t, mover, c.before)
		pgtest.Exec(t, to, asMover+c.change)
		if _, err := mover.Exec(t.Context(), take); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s, then %s: got error %v, want %q", c.before, c.change, err, c.want)
		}
		run(t, mover, "ROLLBACK")
	}
}

func TestThereIsNoTokenInAWritingStatement(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	pgtest.Exec(t, primary, `INSERT INTO trips VALUES (1); CREATE SEQUENCE numbers; CREATE FUNCTION cancel() RETURNS text LANGUAGE sql
		AS $$ WITH w AS (UPDATE trips SET status = 'cancelled') SELECT freshet.token() $$`)
	for _, sql := range []string{
		"WITH w AS (UPDATE trips SET status = 'cancelled') SELECT freshet.token('trips:1')",
		"COMMIT; WITH w AS (DELETE FROM trips) SELECT freshet.token()",
		"UPDATE trips SET status = freshet.token('trips:1')",
		"SELECT cancel()",
	} {
		expectError(t, primary, sql, "after an explicit COMMIT")
	}
	pgtest.Exec(t, primary, "BEGIN; UPDATE trips SET status = 'done'; COMMIT; SELECT (SELECT count(*) FROM trips), freshet.token('trips:1')")
}

func TestATokenCoversACommitThatWasNotFlushed(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	conn := pgtest.Connect(t, primary.DSN)
	for id := range 5 {
		shardtest.Must(t, tokenAfterAsynchronousCommit(t, conn, id))
	}
}

func TestThereIsNoTokenForACommitThatNoReplicaHas(t *testing.T) {
	t.Parallel()
	const waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
	for name, c := range map[string]struct {
		setting string
		end     func(*testing.T, *pgshard.Member)
	}{
		"names cleared": {"on", func(t *testing.T, primary *pgshard.Member) { setStandbyNames(t, primary, "") }},
		"cancelled": {"on", func(t *testing.T, primary *pgshard.Member) {
			pgtest.Exec(t, primary, "SELECT pg_cancel_backend(pid) "+waiting)
		}},
		"local": {"local", nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2})
			primary := shard.Primary()
			pgtest.Exec(t, primary, "CREATE ROLE app; GRANT ALL ON trips TO app")
			const write = "SET ROLE app; BEGIN; SET LOCAL synchronous_commit = %s; INSERT INTO trips (id) VALUES (%d); COMMIT; SELECT freshet.token()"
			pgtest.Exec(t, primary, fmt.Sprintf(write, c.setting, 1001))
			for _, replica := range shard.Replicas() {
				replica.Kill()
			}
			result := make(chan error, 1)
			go func() {
				result <- primary.Exec(context.WithoutCancel(t.Context()), fmt.Sprintf(write, c.setting, 1002))
			}()
			if c.end != nil {
				shardtest.AwaitSQL(t, primary, "SELECT count(*) = 1 "+waiting)
				c.end(t, primary)
			}
			if err := <-result; err == nil || !strings.Contains(err.Error(), "no token") {
				t.Errorf("got error %v, want no token", err)
			}
		})
	}
}

func TestUnderAQuorumTheSetUpsRoleMustSeeTheReplicas(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(1)
	spec.Shards[0].Acks = config.AcksQuorum
	pgtest.Exec(t, primary, "CREATE ROLE owner; "+tripsSQL)
	expectError(t, primary, "SET ROLE owner; "+setup.SQL(spec, 0, pgshard.TierRole), "GRANT pg_read_all_stats TO owner")
}

func TestATakeDoesNotVouchForRowsThatItsOwnCommitCouldLose(t *testing.T) {
	t.Parallel()
	const copyAndTake = "INSERT INTO trips (id) VALUES (1001); SET freshet.check_rows = off; SELECT freshet.take('{1}', freshet.receipt('{1}', 9, 0))"
	async := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	expectError(t, async.Primary(), copyAndTake, "commit the copy")
	// A member that is marked out could acknowledge this one.
	expectError(t, shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2}).Primary(), copyAndTake, "commit the copy")
	// And a subscriber this one, once the standby is gone.
	expectError(t, shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1}).Primary(), copyAndTake, "commit the copy")
	shardtest.StartWithTrips(t, pgtest.Options{}).Exec(copyAndTake)
}

func TestAReceiptCoversAWriteThatTheReleasesSnapshotLacks(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
	mover := pgtest.Connect(t, from.DSN)
	writer := pgtest.Connect(t, from.DSN)
	run(t, writer, "BEGIN; INSERT INTO trips VALUES (0)")
	closeBuckets(t, from, "{0}")
	run(t, mover, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
	run(t, writer, "COMMIT; SELECT freshet.token('trips:0')")
	if _, err := mover.Exec(t.Context(), "SELECT freshet.release('{0}')"); err == nil || !strings.Contains(err.Error(), "READ COMMITTED") {
		t.Errorf("got error %v", err)
	}
	run(t, mover, "ROLLBACK")
	take := release(t, from, "{0}")
	expectError(t, to, take, copyDiffers)
	pgtest.Exec(t, to, asMover+"INSERT INTO trips VALUES (0)")
	pgtest.Exec(t, to, take)
}

// tokenAfterAsynchronousCommit returns the token's error, or else checks that it covers the commit.
func tokenAfterAsynchronousCommit(t *testing.T, conn *pgx.Conn, id int) error {
	t.Helper()
	results, err := conn.PgConn().Exec(t.Context(), fmt.Sprintf(`BEGIN; SET LOCAL synchronous_commit = off; INSERT INTO trips VALUES (%d);
		SELECT pg_current_wal_insert_lsn(); COMMIT; SELECT freshet.token()`, id)).ReadAll()
	if err != nil {
		return err
	}
	written, err := wal.ParseLSN(string(results[3].Rows[0][0]))
	shardtest.Must(t, err)
	if part := parse(t, string(results[5].Rows[0][0]))[0]; part.Position.LSN <= written {
		t.Errorf("got a token at %s for a commit after %s", part.Position.LSN, written)
	}
	return nil
}

func TestAStalledWALWriterLeadsToNoEarlyToken(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Settings: map[string]string{"autovacuum": "off", "wal_writer_delay": "10ms"}})
	primary := shard.Primary()
	conn := pgtest.Connect(t, primary.DSN)
	writer := pgtest.Value[int](t, primary, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'")
	// A writer that is stopped in the middle of a flush would hold up everyone.
	shardtest.Await(t, "the WAL writer to stop while idle", func() bool {
		shardtest.Must(t, syscall.Kill(writer, syscall.SIGCONT))
		shardtest.AwaitSQL(t, primary, "SELECT wait_event = 'WalWriterMain' FROM pg_stat_activity WHERE backend_type = 'walwriter'")
		shardtest.Must(t, syscall.Kill(writer, syscall.SIGSTOP))
		return pgtest.Value[bool](t, primary, "SELECT wait_event IS NOT DISTINCT FROM 'WalWriterMain' FROM pg_stat_activity WHERE pid = $1", writer)
	})
	// PostgreSQL 16 has no other way to flush the log.
	err := tokenAfterAsynchronousCommit(t, conn, 1001)
	if err != nil && (shard.Version() > 16 || !strings.Contains(err.Error(), "the WAL writer has not flushed")) {
		t.Error(err)
	}
	shardtest.Must(t, syscall.Kill(writer, syscall.SIGCONT))
	shardtest.Must(t, tokenAfterAsynchronousCommit(t, conn, 1002))
}

func TestATokenIsGivenWhileTheLogEndsInAnOpenTransaction(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	other, conn := pgtest.Connect(t, primary.DSN), pgtest.Connect(t, primary.DSN)
	run(t, other, "BEGIN")
	run(t, conn, "BEGIN READ ONLY")
	for id := range 5 {
		run(t, other, fmt.Sprintf("INSERT INTO trips VALUES (%d)", id))
		run(t, conn, "SELECT freshet.token()")
	}
}

const takeUnchecked = "SET freshet.check_rows = off; SELECT freshet.take('{1}', freshet.receipt('{1}', 9, 0))"

func TestARoleThatCannotSeeTheStandbysDoesNotMoveBuckets(t *testing.T) {
	t.Parallel()
	shard := pgtest.Start(t, pgtest.Options{Replicas: 1, Async: true})
	primary := shard.Primary()
	shardtest.AwaitSQL(t, primary, "SELECT count(replay_lsn) = 1 FROM pg_stat_replication")
	const asOwner = "SET ROLE owner; "
	pgtest.Exec(t, primary, "CREATE ROLE owner; CREATE ROLE cache; ALTER DATABASE postgres OWNER TO owner; "+asOwner+tripsSQL)
	pgtest.Exec(t, primary, asOwner+setup.SQL(specOf(1), 0, "cache"))
	expect(t, primary, "freshet.replicas()", "1")
	// As if the standby had come after the set-up.
	expectError(t, primary, asOwner+"SET freshet.replicas = 0; "+takeUnchecked, "GRANT pg_read_all_stats TO owner")
	pgtest.Exec(t, primary, "GRANT pg_read_all_stats TO owner")
	pgtest.Exec(t, primary, asOwner+takeUnchecked)
}

func TestAMemberThatIsMarkedOutDoesNotVouchForAMove(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		async, outAtSetUp bool
		setting, want     string
	}{
		"counted":        {async: true, setting: "SET freshet.replicas = 1; ", want: "does not say which"},
		"named":          {async: true, setting: "SET freshet.in_service = 'NAME'; ", want: "no standby with the application_name"},
		"default name":   {async: true, setting: "SET freshet.in_service = walreceiver; ", want: "its own application_name"},
		"quorum, named":  {setting: "SET freshet.in_service = 'NAME'; ", want: "no standby with the application_name"},
		"quorum, set-up": {outAtSetUp: true, want: "only 1 of 2 replicas"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := shardtest.Start(t, pgtest.Options{Replicas: 2, Async: c.async})
			primary, inService := shard.Primary(), shard.Members[1]
			shard.Spec.Shards[0].Members[2].Out = c.outAtSetUp
			shard.SetUp(shardtest.Trips)
			inService.Kill()
			shardtest.AwaitSQL(t, primary, "SELECT count(*) = 1 AND count(replay_lsn) = 1 FROM pg_stat_replication")
			expectError(t, primary, strings.ReplaceAll(c.setting, "NAME", inService.Name)+takeUnchecked, c.want)
		})
	}
}

// freshet member out writes only to etcd, so to the shard such a member is one that was in service at the set-up.
func TestAMemberThatIsMarkedOutAfterTheSetUpIsNoPartOfAMovesQuorum(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2})
	primary, inService := shard.Primary(), shard.Members[1]
	inService.Kill()
	shardtest.AwaitSQL(t, primary, "SELECT count(*) = 1 AND count(replay_lsn) = 1 FROM pg_stat_replication")
	pgtest.Exec(t, primary, "INSERT INTO trips (id) VALUES (1001)")
	expectError(t, primary, takeUnchecked, "only 1 of 2 replicas")
}

func TestUnderAQuorumAStandbyThatCameAfterTheSetUpStandsInForNoMember(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 2})
	primary, member := shard.Primary(), shard.Members[1]
	shard.Spec.Shards[0].Members = shard.Spec.Shards[0].Members[:2]
	setStandbyNames(t, primary, member.Name)
	shard.SetUp(shardtest.Trips)
	pgtest.Exec(t, primary, "CREATE OR REPLACE FUNCTION freshet.replicas() RETURNS integer LANGUAGE sql RETURN 1")
	member.Kill()
	shardtest.AwaitSQL(t, primary, "SELECT count(*) = 1 AND count(replay_lsn) = 1 FROM pg_stat_replication")
	expectError(t, primary, "SET statement_timeout = '30s'; "+takeUnchecked, "only 0 of 1 replicas")
}

func TestAMoveDoesNotWaitForAStandbyThatIsNotInService(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 2, Async: true})
	primary, inService, late := shard.Primary(), shard.Members[1], shard.Members[2]
	shard.SetUp(shardtest.Trips)
	shardtest.AwaitSQL(t, primary, "SELECT count(replay_lsn) = 2 FROM pg_stat_replication")
	late.Pause()
	defer late.Resume()
	pgtest.Exec(t, primary, "CREATE TABLE later ()")
	pgtest.Exec(t, primary, "SET freshet.in_service = '"+inService.Name+"'; "+takeUnchecked)
}

func TestATokenNamesTheRightThatTheSetUpsRoleHasLost(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	shard.Exec(`CREATE ROLE owner; GRANT USAGE ON SCHEMA freshet TO owner;
		ALTER FUNCTION freshet.await_quorum OWNER TO owner; ALTER FUNCTION freshet.commit_waits OWNER TO owner`)
	expectError(t, shard.Primary(), "SELECT freshet.token()", "GRANT pg_read_all_stats TO owner")
	shard.Exec("GRANT pg_read_all_stats TO owner")
	shard.Exec("SELECT freshet.token()")
}

// A stopped checkpointer reads no settings, just like one that is busy with a fast checkpoint.
func TestAMoveDoesNotCountOnAListOfStandbysThatCommitsDoNotWaitForYet(t *testing.T) {
	t.Parallel()
	shard := startMovable(t, pgtest.Options{Replicas: 1})
	primary := shard.Primary()
	setStandbyNames(t, primary, "")
	shard.Exec("CHECKPOINT")
	checkpointer := pgtest.Value[int](t, primary, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
	shardtest.Must(t, syscall.Kill(checkpointer, syscall.SIGSTOP))
	defer func() { shardtest.Must(t, syscall.Kill(checkpointer, syscall.SIGCONT)) }()
	setStandbyNames(t, primary, shard.Members[1].Name)
	shardtest.AwaitSQL(t, primary, "SELECT sync_state = 'sync' FROM pg_stat_replication")

	expect(t, primary, "freshet.release('{1}') IS NULL", "true")
	expect(t, primary, "freshet.release('{1}') IS NULL", "false")
	const copyAndTake = asMover + "INSERT INTO trips (id) VALUES (1001); " + takeUnchecked
	expectError(t, primary, copyAndTake, "commit the copy")
}
