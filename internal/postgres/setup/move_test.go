package setup_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// release gives buckets up, and returns the statement that takes them.
func release(t *testing.T, m *pgshard.Member, buckets string) (take string) {
	t.Helper()
	var receipt *int64
	for receipt == nil {
		receipt = pgtest.Value[*int64](t, m, "SELECT freshet.release('"+buckets+"')")
	}
	return fmt.Sprintf("SELECT freshet.take('%s', %d)", buckets, *receipt)
}

// startMovable returns a shard that has all the buckets of a store of two, and has closed the first two.
func startMovable(t *testing.T, opts pgtest.Options) *shardtest.Shard {
	t.Helper()
	shard := shardtest.Start(t, opts)
	setUpMovable(shard)
	return shard
}

func setUpMovable(shard *shardtest.Shard) {
	shard.Spec.Shards, shard.Spec.Routing.InitialShards = append(shard.Spec.Shards, config.Shard{}), 1
	shard.SetUp(shardtest.Trips)
	shard.Exec("SELECT freshet.close('{0,1}')")
	shard.Settle()
}

func closeBuckets(t *testing.T, m *pgshard.Member, buckets string) {
	t.Helper()
	pgtest.Exec(t, m, "SELECT freshet.close('"+buckets+"')")
}

// expectRelease closes buckets, and then expects a receipt, whose top bits are the epoch's, inverted.
func expectRelease(t *testing.T, m *pgshard.Member, buckets, epoch string) {
	t.Helper()
	closeBuckets(t, m, buckets)
	expect(t, m, "(~freshet.release('"+buckets+"')) >> 42", epoch)
}

const asMover = "SET freshet.mover = on; "

const copyDiffers = "not those that the old shard released"

func TestAMoveSurvivesRetriesAndAnotherSetUp(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	from, to := start(t, spec, 0), start(t, spec, 1)
	expect(t, to, owned, "1@1 3@1 5@1 7@1")
	const rows = "INSERT INTO trips VALUES (0, 'a'), (10, 'b')"
	pgtest.Exec(t, from, rows)
	pgtest.Exec(t, to, asMover+rows)
	var take string
	for range 2 {
		take = release(t, from, "{0,2}")
		expect(t, to, take, "3")
		pgtest.Exec(t, from, setup.SQL(spec, 0, pgshard.TierRole))
		expect(t, from, owned, "4@1 6@1")
		expect(t, to, owned, "0@3 1@1 2@3 3@1 5@1 7@1")
		expect(t, to, "SELECT epoch FROM freshet.shard", "3")
		pgtest.Exec(t, from, asMover+"DELETE FROM trips")
		pgtest.Exec(t, to, "DELETE FROM trips WHERE id = 0")
	}
	expect(t, from, release(t, to, "{0}"), "5")

	expectError(t, to, take, "pass the receipt of the latest release")
	expectError(t, to, "SELECT freshet.take('{4}', NULL)", "pass the receipt that freshet.release returned")
	expectError(t, to, "SELECT freshet.release('{4}')", "never owned bucket 4")
	expectError(t, to, "SELECT freshet.release('{0,1}')", "bucket 0 was released before the others")
	for _, buckets := range []string{"{8}", "{-1}", "{}", "{1,NULL}"} {
		expectError(t, to, "SELECT freshet.release('"+buckets+"')", "from 0 to 7")
	}
	for _, sql := range []string{"SELECT freshet.release('{1}')", "SELECT freshet.seize('{0}')", "UPDATE freshet.ownership SET owned = true"} {
		expectError(t, to, "SET ROLE freshet; "+sql, "permission denied")
	}
	expectError(t, to, setup.SQL(spec, 0, pgshard.TierRole), "this database is shard 1")
}

func TestATakeNeedsProofOfTheReleaseAndOfTheCopy(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
	pgtest.Exec(t, from, "ALTER TABLE trips ADD at timestamptz; INSERT INTO trips VALUES (0, 'a', '2024-02-29Z'), (8, 'b', NULL), (2, 'c', NULL)")
	pgtest.Exec(t, to, "ALTER TABLE trips DROP status, ADD at timestamptz, ADD status text; INSERT INTO trips VALUES (1)")
	expectError(t, to, "SELECT freshet.take('{0}', 3)", "pass the receipt")

	take := release(t, from, "{0}")
	expectError(t, to, strings.Replace(take, "{0}", "{0,4}", 1), "for exactly these buckets")
	expectError(t, from, take, "this is the shard that released bucket 0")
	for _, step := range []string{
		"SELECT 'never copied'",
		"INSERT INTO trips VALUES (0, '2024-02-29Z', 'a')",
		"INSERT INTO trips VALUES (8, NULL, 'stale')",
		"UPDATE trips SET status = 'b' WHERE id = 8; INSERT INTO trips VALUES (16)",
	} {
		pgtest.Exec(t, to, asMover+step)
		expectError(t, to, take, copyDiffers)
	}
	expect(t, to, owned, "1@1 3@1 5@1 7@1")
	pgtest.Exec(t, to, asMover+"DELETE FROM trips WHERE id = 16")
	pgtest.Exec(t, to, "SET TimeZone = 'Asia/Tokyo'; SET DateStyle = German; "+take)
	expectError(t, from, take, "this is the shard that released bucket 0")

	// Rows that the release did not read are taken only on the mover's word, on both shards.
	closeBuckets(t, from, "{2}")
	pgtest.Exec(t, from, "SET freshet.check_rows = off; SELECT freshet.release('{2}')")
	take = release(t, from, "{2}")
	expectError(t, to, take, copyDiffers)
	pgtest.Exec(t, to, "SET freshet.check_rows = off; "+take)
	expect(t, to, owned, "0@3 1@1 2@4 3@1 5@1 7@1")
}

func TestNoReceiptIsGivenOutWhileAFailoverCouldUndoTheRelease(t *testing.T) {
	t.Parallel()
	shard := startMovable(t, pgtest.Options{Replicas: 2, Async: true})
	primary, replica := shard.Primary(), shard.Members[2]
	expect(t, primary, "coalesce(freshet.release('{0}'), freshet.release('{0}'))", "")
	expectRelease(t, primary, "{0}", "2")

	// The replica falls silent between the two calls' waits, and misses the release.
	conn := pgtest.Connect(t, primary.DSN)
	_, err := conn.Exec(t.Context(), "BEGIN; SELECT freshet.release('{1}')")
	shardtest.Must(t, err)
	replica.Pause()
	_, err = conn.Exec(t.Context(), "COMMIT")
	shardtest.Must(t, err)
	expectError(t, primary, "SELECT freshet.release('{1}')", "only 1 of 2 replicas")
	replica.Resume()
	expectRelease(t, primary, "{1}", "3")
}

func TestAMoveWaitsForAReplicaThatIsDownUntilItIsCountedOut(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"release('{1}')", "take('{1}', freshet.receipt('{1}', 1, 0))"} {
		t.Run(step[:4], func(t *testing.T) {
			t.Parallel()
			shard := startMovable(t, pgtest.Options{Replicas: 2, Async: true})
			primary := shard.Primary()
			shard.Members[2].Kill()
			shardtest.AwaitSQL(t, primary, "SELECT count(*) = 1 FROM pg_stat_replication")
			expectError(t, primary, "SELECT freshet."+step, "only 1 of 2 replicas")
			expect(t, primary, "SELECT epoch FROM freshet.shard", "1")
			shard.Exec("SET freshet.in_service = '" + shard.Members[1].Name + "'; SELECT freshet." + step)
			expect(t, primary, "SELECT epoch FROM freshet.shard", "2")
		})
	}
}

// Whatever the settings are at the call, a subscriber or an emptied list can end the commit's wait in a standby's place.
func TestAReleaseDoesNotCountOnItsOwnCommitReachingAReplica(t *testing.T) {
	t.Parallel()
	for name, replicas := range map[string]int{"the only one is synchronous": 1, "a quorum": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := startMovable(t, pgtest.Options{Replicas: replicas})
			primary := shard.Primary()
			mover := pgtest.Connect(t, primary.DSN)
			run(t, mover, "BEGIN")
			for range 2 {
				var receipt *int64
				shardtest.Must(t, mover.QueryRow(t.Context(), "SELECT freshet.release('{0}')").Scan(&receipt))
				if receipt != nil {
					t.Fatal("got a receipt for a release that no replica has")
				}
				run(t, mover, "RESET ALL")
			}
			for _, replica := range shard.Members[1:] {
				replica.Kill()
			}
			setStandbyNames(t, primary, "")
			run(t, mover, "COMMIT")
			expectError(t, primary, "SELECT freshet.release('{0}')", "only 0 of")
			for _, replica := range shard.Members[1:] {
				shardtest.Must(t, replica.Start(t.Context()))
			}
			shard.Settle()
			expectRelease(t, primary, "{0}", "2")
		})
	}
}

// The other replica would do for a commit, but the shard cannot tell whether that one is marked out.
func TestAQuorumGivesNoReceiptUntilADeadReplicaIsCountedOutOrBack(t *testing.T) {
	t.Parallel()
	shard := startMovable(t, pgtest.Options{Replicas: 2})
	primary, alive, dead := shard.Primary(), shard.Members[1], shard.Members[2]
	dead.Kill()
	expectError(t, primary, "SELECT freshet.release('{0}')", "only 1 of 2 replicas")
	expect(t, primary, "SELECT epoch FROM freshet.shard", "1")

	mover := pgtest.Connect(t, primary.DSN)
	_, err := mover.Exec(t.Context(), "SET freshet.in_service = '"+alive.Name+"'")
	shardtest.Must(t, err)
	// The dead one could come back and acknowledge the commit, so only a second call can tell that the other has it.
	for call, want := range []string{"NULL", "2"} {
		var epoch string
		shardtest.Must(t, mover.QueryRow(t.Context(), "SELECT coalesce(((~freshet.release('{0}')) >> 42)::text, 'NULL')").Scan(&epoch))
		if epoch != want {
			t.Errorf("with the dead replica counted out, call %d gives epoch %s, want %s", call+1, epoch, want)
		}
	}

	shardtest.Must(t, dead.Start(t.Context()))
	shard.Settle()
	expectRelease(t, primary, "{1}", "")
	expectRelease(t, primary, "{1}", "3")
}

func TestATakeThatIsRepeatedAfterWritesDoesNotAdviseToOverwriteThem(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
	take := release(t, from, "{0}")
	// To the shard, this is what a write looks like after a failover has undone the take.
	pgtest.Exec(t, to, asMover+"INSERT INTO trips VALUES (0)")
	const remedy = "SELECT freshet.seize('{0}', 2)"
	expectError(t, to, take, "a new copy would lose those writes: run "+remedy)
	expect(t, to, remedy, "3")
	expectError(t, to, take, ownsAlready)
	expect(t, to, owned, "0@3 1@1 3@1 5@1 7@1")
}

const ownsAlready = "already owns buckets {0}"

func TestTheFirstTakeOfAReceiptComparesWhateverTheShardOwns(t *testing.T) {
	t.Parallel()
	for name, claim := range map[string]string{
		"a seizure at a lower epoch":  "SELECT freshet.seize('{0}')",
		"a seizure at the next epoch": "SELECT freshet.seize('{0}', 2)",
		"a seizure at a higher epoch": "SELECT freshet.seize('{0}', 7)",
		"a release that was undone":   "SELECT freshet.take('{0}', freshet.receipt('{0}', 2, 0))",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
			const row = "INSERT INTO trips VALUES (8, 'booked')"
			pgtest.Exec(t, from, row)
			pgtest.Exec(t, to, claim)
			take := release(t, from, "{0}")
			expectError(t, to, take, ownsAlready)
			pgtest.Exec(t, to, row)
			pgtest.Exec(t, to, take)
			pgtest.Exec(t, to, "DELETE FROM trips")
			pgtest.Exec(t, to, take)
		})
	}
}

func TestASeizureRecordsWhetherItHasTheRowsOfItsShardsRelease(t *testing.T) {
	t.Parallel()
	const unread = "SET freshet.check_rows = off; "
	m := start(t, specOf(2), 0)
	pgtest.Exec(t, m, "INSERT INTO trips VALUES (0), (2), (8)")
	for _, c := range []struct{ releasing, seizing, after, spent string }{
		{"", "", "0", "{}"},
		{"", "", "epoch + 1", "{}"},
		{"", asMover + "DELETE FROM trips WHERE id = 8;", "0", "{0}"},
		{"", unread, "epoch", "{}"},
		{unread, "", "epoch", "{}"},
		{unread, "", "epoch + 1", "{0,2,4}"},
		{"", "ALTER TABLE trips DROP CONSTRAINT trips_pkey;", "0", "{0,2,4}"},
	} {
		closeBuckets(t, m, "{0,2,4}")
		pgtest.Exec(t, m, c.releasing+"SELECT freshet.release('{0,2,4}')")
		epoch := pgtest.Value[int](t, m, "SELECT epoch FROM freshet.shard")
		pgtest.Exec(t, m, c.seizing+"SELECT freshet.seize('{0,2,4}', (SELECT "+c.after+" FROM freshet.shard))")
		expect(t, m, fmt.Sprintf("ARRAY(SELECT bucket FROM freshet.receipts() WHERE taken AND epoch = %d ORDER BY 1)", epoch+1), c.spent)
	}
}

func TestTheManualsGrantsLetARoleMoveBuckets(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
	for _, m := range []*pgshard.Member{from, to} {
		pgtest.Exec(t, m, "CREATE ROLE mover; GRANT SELECT ON trips TO mover;"+moversGrants(t))
	}
	pgtest.Exec(t, from, "SET ROLE mover; SELECT freshet.release('{0}')")
	pgtest.Exec(t, from, "SET ROLE mover; SELECT freshet.release('{0}')")
	pgtest.Exec(t, to, "SET ROLE mover; "+release(t, from, "{0}"))
	expect(t, to, "SELECT epoch FROM freshet.ownership WHERE bucket = 0 AND owned", "3")
}

func TestAStandbyThatIsNoMemberDoesNotStandInForOne(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 2, Async: true})
	primary := shard.Primary()
	shard.Spec.Shards[0].Members = shard.Spec.Shards[0].Members[:2]
	shardtest.AwaitSQL(t, primary, "SELECT count(replay_lsn) = 2 FROM pg_stat_replication")
	setUpMovable(shard)
	shard.Members[1].Kill()
	shardtest.AwaitSQL(t, primary, "SELECT count(*) = 1 FROM pg_stat_replication")
	expectError(t, primary, "SELECT freshet.release('{1}')", "only 1 of 2 replicas")
}

func TestATakeOfAReplacedReceiptDoesNotOutrankTheLaterRelease(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
	replaced := release(t, from, "{0}")
	pgtest.Exec(t, from, "SELECT freshet.seize('{0}')")
	pgtest.Exec(t, to, release(t, from, "{2}"))
	expectRelease(t, from, "{0}", "5")
	expect(t, to, replaced, "3")
	expect(t, to, "SELECT epoch FROM freshet.shard", "6")
}

// Format 2's take refuses only a number that is not positive, and uses any other as an epoch.
func TestAReceiptIsNotTakenForAnEpoch(t *testing.T) {
	t.Parallel()
	from := start(t, specOf(2), 0)
	closeBuckets(t, from, "{0}")
	expect(t, from, "freshet.release('{0}') < 0", "true")
}

func TestANewTableIsCheckedInBucketsThatHaveMovedAway(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	spec.Routing.InitialShards = 1
	first := start(t, spec, 0)
	pgtest.Exec(t, first, "INSERT INTO trips VALUES (1); CREATE TABLE riders (id bigint PRIMARY KEY); INSERT INTO riders VALUES (1)")
	release(t, first, "{1}")
	spec.Tables = append(spec.Tables, config.Table{Name: "riders"})
	expectError(t, first, setup.SQL(spec, 0, pgshard.TierRole), "riders has a row with id = 1")
	pgtest.Exec(t, first, "DELETE FROM riders")
	pgtest.Exec(t, first, setup.SQL(spec, 0, pgshard.TierRole))
}

// A subscription locks a row before it updates it, which leaves the new row with an xmax.
func TestABucketWhoseRecordsWereReplicatedGetsTokens(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(2), 0)
	pgtest.Exec(t, primary, "SELECT FROM freshet.released FOR UPDATE; UPDATE freshet.released SET digest = 0")
	pgtest.Exec(t, primary, "SELECT freshet.token('trips:2')")
}

func TestNoBucketMovesWhileATablesRoutingDoesNotFitIt(t *testing.T) {
	t.Parallel()
	spec := specOf(1)
	spec.Routing.InitialShards = 1
	primary := start(t, spec, 0)
	pgtest.Exec(t, primary, "CREATE TABLE riders (id uuid PRIMARY KEY); INSERT INTO riders VALUES (md5('')::uuid)")
	spec.Tables = append(spec.Tables, config.Table{Name: "riders"})
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	const unfit = "does not fit the key of public.riders"
	expectError(t, primary, "SELECT freshet.contents('{1}')", unfit)
	expectError(t, primary, "SELECT freshet.release('{1}')", "the store's only one")
	spec.Shards = make([]config.Shard, 2)
	expectError(t, primary, setup.SQL(spec, 0, pgshard.TierRole), unfit)
	spec.Tables[1].Routing = config.TableRouting{By: keyspace.Hash, Function: "crc32"}
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	release(t, primary, "{1}")
}

func TestANewRoutingIsCheckedInBucketsThatHaveMovedAway(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	spec.Routing.InitialShards = 1
	first := start(t, spec, 0)
	pgtest.Exec(t, first, "INSERT INTO trips SELECT generate_series(0, 800, 8)")
	release(t, first, "{1}")
	spec.Tables[0].Routing = config.TableRouting{By: keyspace.Hash, Function: "crc32"}
	expectError(t, first, setup.SQL(spec, 0, pgshard.TierRole), "which routing puts in bucket 1")
}

func TestATakeDoesNotAdviseToSeizeBucketsWhoseRowsAreNotThere(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
	pgtest.Exec(t, from, "INSERT INTO trips VALUES (0)")
	if err := to.Exec(t.Context(), release(t, from, "{0}")); err == nil || strings.Contains(err.Error(), "seize") {
		t.Errorf("got %v", err)
	}
}

func TestAMoveDropsNothingThatAGuardCouldForbid(t *testing.T) {
	t.Parallel()
	from := start(t, specOf(2), 0)
	pgtest.Exec(t, from, `CREATE FUNCTION guard() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no drops''; END';
		CREATE EVENT TRIGGER guard ON sql_drop EXECUTE FUNCTION guard()`)
	release(t, from, "{0}")
}

func TestAConfirmationCountsUnderASavepoint(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(2), 0)
	pgtest.Exec(t, primary, "BEGIN; SAVEPOINT s; SELECT freshet.confirm(); COMMIT")
	expect(t, primary, "SELECT xmin = writer FROM freshet.confirmed", "true")
}
