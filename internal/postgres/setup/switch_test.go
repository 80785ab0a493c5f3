package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const (
	givesTickets = "freshet.gives_tickets()"
	switchedOff  = "tickets are switched off"
)

var amongTickets = setup.Peers{Tickets: setup.TicketsOn}

func TestOnlyTheOperatorSwitchesAnUpgradedShardsTicketsOn(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	spec.Routing.Buckets = 4
	upgrade := setup.SQLAmong(amongTickets, spec, 0, pgshard.TierRole)
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, tripsSQL+"; CREATE ROLE app")
	pgtest.Exec(t, m, released.Format5.SetUp(t, 0))
	dumps := [][]byte{dump(t, m), dump(t, m, "--schema-only")}
	for range 2 {
		pgtest.Exec(t, m, upgrade)
		expectError(t, m, "SELECT freshet.ticket()", switchedOff)
	}
	for _, dumped := range append(dumps, dump(t, m)) {
		restored := pgtest.Start(t, pgtest.Options{}).Primary()
		restore(t, restored, dumped)
		pgtest.Exec(t, restored, upgrade)
		expect(t, restored, givesTickets, "false")
	}

	expectError(t, m, "SET ROLE app; SELECT freshet.switch_tickets(true)", "permission denied")
	expectError(t, m, "SELECT freshet.switch_tickets(NULL)", "pass true")
	conn := pgtest.Connect(t, m.DSN)
	for range 2 {
		expectNoTicket(t, conn, "SELECT freshet.ticket()", switchedOff)
		pgtest.Exec(t, m, "SELECT freshet.switch_tickets(true)")
		pgtest.Exec(t, m, setup.SQLAmong(setup.Peers{Tickets: setup.TicketsOff}, spec, 0, pgshard.TierRole))
		parseTicket(t, ask[string](t, conn, "SELECT freshet.ticket()"))
		pgtest.Exec(t, m, "SELECT freshet.switch_tickets(false)")
	}
}

func TestAFirstSetUpGivesTicketsAsTheOtherShardsDo(t *testing.T) {
	t.Parallel()
	spec := specOf(3)
	spec.Routing.InitialShards = 2
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, tripsSQL)
	for _, test := range []struct {
		shard  keyspace.Shard
		others setup.Tickets
		want   string
	}{
		{1, setup.TicketsUnknown, "true"},
		{1, setup.TicketsOff, "false"},
		{1, setup.TicketsUnheard, "true"},
		{2, setup.TicketsUnknown, "false"},
		{2, setup.TicketsOn, "true"},
	} {
		pgtest.Exec(t, m, setup.SQLAmong(setup.Peers{Tickets: test.others}, spec, test.shard, pgshard.TierRole))
		expect(t, m, givesTickets, test.want)
		pgtest.Exec(t, m, "DROP SCHEMA freshet CASCADE")
	}
}

func TestAnAddedShardDoesNotGuessWhetherToGiveTickets(t *testing.T) {
	t.Parallel()
	spec := specOf(3)
	spec.Routing.InitialShards = 2
	script := setup.SQLAmong(setup.Peers{Tickets: setup.TicketsUnheard}, spec, 2, pgshard.TierRole)
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, tripsSQL)
	for _, want := range []string{"true", "false"} {
		expectError(t, m, script, "could not ask the other shards whether they give tickets")
		pgtest.Exec(t, m, "SET freshet.tickets = "+want+";"+script)
		pgtest.Exec(t, m, script) // A later set-up needs no word.
		expect(t, m, givesTickets, want)
		pgtest.Exec(t, m, "DROP SCHEMA freshet CASCADE")
	}
}

// No trigger would stop the write, which the bucket's next owner would then lack.
func TestAReleaseWaitsForATicketOfATableWithoutTriggers(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{}, func(spec *config.Spec) { spec.Tables[0].Interlock = config.InterlockOff })
	early, late := s.connect(), s.connect()
	s.play(early, "BEGIN; SAVEPOINT s; SELECT freshet.ticket('trips:10'); ROLLBACK TO s")
	s.play(late, insertWithTicket)
	run(t, late, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	s.exec("SELECT freshet.close('{0}')")
	expectError(t, s.Primary(), "SELECT freshet.drain('10 ms')", "have not ended")
	expectNoTicket(t, late, "INSERT INTO trips VALUES (20) RETURNING freshet.ticket('trips:20')", "which shard 0 does not own")

	run(t, early, "INSERT INTO trips VALUES (10); COMMIT")
	shardtest.Release(t, s.Primary(), "{0}")
	expectNoTicket(t, late, "INSERT INTO trips VALUES (20) RETURNING freshet.ticket('trips:20')", "which shard 0 does not own")
}

// Nodes call such a ticket kept once its transaction commits, so that must not happen on a shard that has released the row.
func TestAReleaseWaitsForAPreparedTicket(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{}, func(spec *config.Spec) { spec.Tables[0].Interlock = config.InterlockOff })
	conn := s.connect()
	s.play(conn, "BEGIN; SELECT freshet.ticket('trips:10')")
	s.exec("SELECT freshet.close('{0}')")
	drained := make(chan error)
	go func() { drained <- s.Primary().Exec(t.Context(), "SELECT freshet.drain('1 h')") }()
	const draining = " FROM pg_stat_activity WHERE query ^@ 'SELECT freshet.drain' AND wait_event = 'PgSleep'"
	shardtest.AwaitSQL(t, s.Primary(), "SELECT count(*) > 0"+draining)
	run(t, conn, "PREPARE TRANSACTION 'late'")
	expectError(t, s.Primary(), "SET LOCAL lock_timeout = '200 ms'; SELECT freshet.drain()", "lock timeout") // The first still has the move's lock.
	s.crash()
	if <-drained == nil {
		t.Error("a drain that had begun did not wait")
	}
	expectError(t, s.Primary(), "SELECT freshet.drain('10 ms')", "it is prepared")
}

// Such a transaction may go on to wait for the set-up's locks, and PostgreSQL would not see the cycle.
func TestASetUpDoesNotWaitForTheTicketOfAnotherTable(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	s.exec("CREATE TABLE cars (id bigint PRIMARY KEY); CREATE TABLE notes (id bigint); GRANT ALL ON notes TO app")
	s.play(s.connect(), "BEGIN; INSERT INTO notes VALUES (:row) RETURNING freshet.ticket()")
	s.spec.Tables = append(s.spec.Tables, config.Table{Name: "cars", Relation: "cars"})
	s.setUp()
}
