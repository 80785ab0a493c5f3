package e2e

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/origin"
)

// The SQLSTATEs with which a shard refuses an application's write, and a mover's.
const notOpen, notAMoversBucket = "FR003", "FR004"

// oddAndEven has no rows. Shard 0 owns the even keys.
var oddAndEven = layout{shards: 2, settings: "routing: {by: modulo}", schema: emptyTrips}

// refuses fails unless SQL ends with an SQLSTATE on the primary.
func (s *shard) refuses(code, sql string) {
	s.t.Helper()
	if err := s.Primary().Exec(s.t.Context(), sql); !hasCode(err, code) {
		s.t.Fatalf("shard %d: %.200s: got %v, want %s", s.number, sql, err, code)
	}
}

// unconfine does what a superuser's migration could.
func (s *shard) unconfine() {
	s.t.Helper()
	s.exec(`DO $$ DECLARE name name; BEGIN
		FOR name IN SELECT evtname FROM pg_event_trigger LOOP EXECUTE format('ALTER EVENT TRIGGER %I DISABLE', name); END LOOP;
		ALTER TABLE trips DISABLE TRIGGER ALL; END $$`)
}

func TestAShardTakesNoRowOfAnothersBucketThoughNoNodeRuns(t *testing.T) {
	t.Parallel()
	c := prepare(t, oddAndEven)
	wrong := c.shards[0]
	wrong.exec("INSERT INTO trips VALUES (2, 0)")
	for _, write := range []string{
		"INSERT INTO trips VALUES (1, 0)",
		"UPDATE trips SET id = 1",
		"INSERT INTO trips VALUES (1, 0); ALTER TABLE trips ALTER rev SET DEFAULT 0",
		"INSERT INTO trips SELECT CASE id WHEN 220000 THEN 1 ELSE id END, 0 FROM generate_series(4, 240000, 2) id",
		"SET session_replication_role = replica; INSERT INTO trips VALUES (1, 0)",
	} {
		wrong.refuses(notOpen, write)
	}
	if ids := pgtest.Value[string](t, wrong.Primary(), "SELECT array_agg(id)::text FROM trips"); ids != "{2}" {
		t.Errorf("shard 0 has %.100s", ids)
	}
	c.start(1)
	c.reads(c.client.Get, "trips:1", absent)
}

func TestAbsencesAreRefusedUntilAShardConfinesItsTableAgain(t *testing.T) {
	t.Parallel()
	l := oddAndEven
	l.nodes = 2
	c := deploy(t, l)
	wrong := c.shards[0]
	c.shards[1].exec("INSERT INTO trips VALUES (3, 0)")
	c.warm("trips:1", "trips:3")

	wrong.unconfine()
	wrong.exec("INSERT INTO trips VALUES (0, 0), (1, 0)")
	const fix = "freshet setup --shard 0"
	c.neverStale("trips:1", tripRow(1, 0))
	c.withholds("trips:1", fix)
	c.follows("trips:3", tripRow(3, 0))
	c.prints(fix, c.nodes[0], "status")
	c.remembersUnconfined(0, "trips")
	c.awaitTripwire()

	wrong.Primary().Kill()
	c.restartNodes()
	c.reads(c.client.Get, "trips:3", tripRow(3, 0))
	c.neverServes("trips:1", fix)

	check(t, wrong.Primary().Start(t.Context()))
	if err := wrong.Primary().Exec(t.Context(), c.setupSQL(0)); err == nil || !strings.Contains(err.Error(), "trips") {
		t.Fatalf("the set-up of a shard with a misplaced row gave %v", err)
	}
	wrong.exec("SET freshet.check_rows = off; " + c.setupSQL(0))
	eventually(t, func() error {
		_, err := c.client.Get(t.Context(), "trips:0")
		return err
	})
	c.neverServes("trips:1", fix)
	c.prints("may take rows of table trips", c.nodes[0], "doctor")
	wrong.asMover("DELETE FROM trips WHERE id = 1")
	wrong.exec(c.setupSQL(0))
	c.follows("trips:1", absent)
	c.remembersUnconfined(0, "")
	wrong.refuses(notOpen, "INSERT INTO trips VALUES (1, 0)")
}

func (c *tier) remembersUnconfined(shard int, tables string) {
	c.Helper()
	file, err := config.Load(c.nodes[0].file)
	check(c.T, err)
	eventually(c.T, func() error {
		owners, err := cluster.InspectOwners(c.Context(), file.Etcd)
		return complain(shard < len(owners.Unconfined) && owners.Unconfined[shard].Tables == tables, "etcd has %v, %v", owners.Unconfined, err)
	})
}

func TestAShardThatIsDownDoesNotStopTheOthersAbsences(t *testing.T) {
	variants(t, map[string]int{"a lone node": 1, "a cluster": 2}, func(t *testing.T, nodes int) {
		l := oddAndEven
		l.nodes = nodes
		c := deploy(t, l)
		if nodes > 1 {
			c.awaitOwner(0, func(seen origin.Owner) bool { return seen.Served.Epoch != 0 })
			c.remembersUnconfined(0, "")
		}
		c.shards[0].Primary().Kill()
		c.awaitStale()
		c.reads(c.client.Get, "trips:1", absent)
		if c.restartNodes(); nodes > 1 {
			c.reads(c.client.Get, "trips:1", absent)
		} else {
			c.neverServes("trips:1", "shard 0 has not been heard") // It cannot tell this from TestNoRowIsAbsentWhileAShardHasNeverBeenHeard.
		}
	})
}

// To the nodes, this history is the one above.
func TestARowThatAnUnheardShardTakesWithoutItsTriggersIsNotCalledAbsent(t *testing.T) {
	t.Parallel()
	knownbug.Assumed(t, "removed-triggers", knownbug.Provoke(t, func(t *testing.T) error {
		l := oddAndEven
		l.nodes = 2
		c := deploy(t, l)
		wrong := c.shards[0]
		wrong.exec("ALTER ROLE freshet NOLOGIN")
		eventually(t, func() error {
			ended := pgtest.Value[int](t, wrong.Primary(), "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE usename = 'freshet'")
			return complain(ended == 0, "the nodes had %d sessions", ended)
		})
		c.awaitStale()
		wrong.unconfine()
		wrong.exec("INSERT INTO trips VALUES (1, 0)")
		row, err := c.answer(c.client.GetStrict, "trips:1")

		wrong.exec("ALTER ROLE freshet LOGIN")
		c.remembersUnconfined(0, "trips")
		c.neverStale("trips:1", tripRow(1, 0))
		return complain(err != nil || string(row) != absent, "a strict read called the row absent")
	}))
}

func TestATableWithoutTheInterlockTakesAnyRowAndHasNoAbsences(t *testing.T) {
	t.Parallel()
	c := deploy(t, oddAndEven.with(emptyTrips+"; CREATE TABLE fares (id bigint PRIMARY KEY)", "{name: trips, interlock: off}, fares"))
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0), (2, 0)")
	c.follows("trips:2", tripRow(2, 0))
	c.neverServes("trips:1", "interlock: off")
	c.reads(c.client.Get, "fares:1", absent)
	c.shards[0].refuses(notOpen, "INSERT INTO fares VALUES (1)")
}

func TestAShardThatWasLoadedWithCopiesIsNotFaultedOnceTheyAreOutdated(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{settings: "routing: {by: modulo, buckets: 4, initial_shards: 1}"})
	first, added := c.shards[0], c.addShard(solo)
	c.setUp(first)
	added.exec("SET freshet.mover = on; " + c.setupSQL(1))
	first.exec("DELETE FROM trips WHERE id < 10")
	c.start(1)
	c.follows("trips:1", absent)
	c.prints("0 faults", c.nodes[0], "doctor")
}
