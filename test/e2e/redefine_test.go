package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
)

// allRead requires the first rows of a table, once no older answer is allowed.
func (c *tier) allRead(table string, row func(id int) string) {
	c.Helper()
	time.Sleep(bound)
	for id := 1; id <= straddledRows; id++ {
		c.reads(c.client.Get, fmt.Sprint(table, ":", id), row(id))
	}
	c.requireNoneMended()
}

func withRev(rev int) func(int) string { return func(id int) string { return tripRow(id, rev) } }

func TestRowsWrittenJustBeforeASchemaChangeAreNotKeptInTheirOldShape(t *testing.T) {
	const write, alter = "UPDATE trips SET rev = 7 WHERE id <= 50;", "ALTER TABLE trips DROP old"
	variants(t, map[string][]string{
		"in its transaction": {write + alter},
		// The change shows while the write is still to be flushed, and so to be streamed. The first commit wakes the WAL writer.
		"asynchronously": {"SET synchronous_commit = off", "INSERT INTO migrations VALUES (1)", "SELECT pg_sleep(0.1)", write, alter},
	}, func(t *testing.T, statements []string) {
		l := solo.with(tripsSchema+"ALTER TABLE trips ADD old int; CREATE TABLE migrations (n int)", "")
		l.store.Settings = map[string]string{"wal_writer_delay": "10s"}
		c := deploy(t, l)
		c.warm("trips:1")
		migrator := pgtest.Connect(t, c.shards[0].Primary().DSN).PgConn()
		for _, sql := range statements {
			check(t, migrator.Exec(t.Context(), sql).Close())
		}
		c.follows("trips:999", tripRow(999, 0))
		c.shards[0].setRev(999, 1)
		c.allRead("trips", withRev(7))
	})
}

// PostgreSQL describes no partition anew when its parent is renamed.
func TestWritesFollowPartitionedTablesThatSwapNames(t *testing.T) {
	t.Parallel()
	const table = `CREATE TABLE %[1]s (id bigint PRIMARY KEY, rev bigint) PARTITION BY RANGE (id); CREATE TABLE %[1]s_all PARTITION OF %[1]s DEFAULT;
		INSERT INTO %[1]s SELECT generate_series(1, 50), 0;`
	c := deploy(t, solo.with(fmt.Sprintf(table, "trips")+fmt.Sprintf(table, "next"), "trips, next"))
	s := c.shards[0]
	s.exec(muteTrigger) // it would publish them anew
	s.exec("UPDATE trips SET rev = 1; UPDATE next SET rev = 2")
	c.allRead("trips", withRev(1))
	s.exec(swapped("ALTER TABLE %s RENAME TO %s", "trips", "next", "spare"))
	c.allRead("trips", withRev(2))
	s.exec("UPDATE trips SET rev = 3")
	c.allRead("trips", withRev(3))
	c.allRead("next", withRev(1))
}

func TestATableWhoseNamePostgreSQLCutsIsStreamed(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("trips", 14)
	c := deploy(t, solo.with(strings.ReplaceAll(tripsSchema, "trips", long), "{name: trips, relation: "+long+"}"))
	s := c.shards[0]
	s.exec("ALTER PUBLICATION freshet DROP TABLE " + long)
	for _, n := range c.nodes {
		c.restart(n) // so that its stream starts before the table is published
	}
	s.streamed(s.Members)
	c.setUp(s)
	c.warm("trips:1")
	c.allRead("trips", withRev(0))
	s.exec("UPDATE " + long + " SET rev = 1 WHERE id <= 50")
	c.allRead("trips", withRev(1))
}

func (c *tier) restart(n *node) {
	n.Kill()
	n.Process = c.spawn(n.name+"-again", exec.Command(binary(c.T), "node", "--config", n.file))
}

func TestARefusedNameOfATableCostsItsOtherNamesNothing(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo.with(tripsSchema+"ALTER TABLE trips ADD source regclass",
		"{name: whole, relation: trips}, {name: trips, columns: [id, rev]}"))
	c.rejects("whole:1", "regclass")
	c.warm("trips:1", "trips:2")
	resets := func(s admin.Status) uint64 { return s.Shards[0].Resets }
	before := c.total(resets)
	c.shards[0].setRev(2, 1)
	c.follows("trips:2", tripRow(2, 1))
	if c.kept("trips:1"); c.total(resets) > before {
		t.Error("an update emptied the shard")
	}
}

func TestAKeeperRestartsWhileScoutsCoverLateDecoding(t *testing.T) {
	t.Parallel()
	l := quorum
	l.store.Settings = map[string]string{"wal_keep_size": "128MB"}
	c := deploy(t, l)
	s := c.shards[0]
	c.warm("trips:10", "trips:11")
	resume := s.starveSenders()
	s.setRev(11, 1)
	c.awaitStale()
	c.restart(c.nodes[0])
	c.awaitFresh()
	resume()
	c.kept("trips:10")
	c.reads(c.client.GetStrict, "trips:11", tripRow(11, 1))
}

func TestAStoredGeneratedColumnIsServed(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo.with("CREATE TABLE riders (id int PRIMARY KEY, phone text); INSERT INTO riders VALUES (1, '5550100')", "riders"))
	s := c.shards[0]
	c.follows("riders:1", `{"id":1,"phone":"5550100"}`)
	s.exec("ALTER TABLE riders ADD tail text GENERATED ALWAYS AS (right(phone, 4)) STORED")
	c.follows("riders:1", `{"id":1,"phone":"5550100","tail":"0100"}`)
	s.exec("UPDATE riders SET phone = '5550199'")
	c.follows("riders:1", `{"id":1,"phone":"5550199","tail":"0199"}`)
	if s.Version() >= 17 {
		s.exec("ALTER TABLE riders ALTER tail SET EXPRESSION AS (right(phone, 2))")
		c.follows("riders:1", `{"id":1,"phone":"5550199","tail":"99"}`)
	}
	s.exec("ALTER TABLE riders ALTER tail DROP EXPRESSION; UPDATE riders SET tail = 'set'")
	c.follows("riders:1", `{"id":1,"phone":"5550199","tail":"set"}`)
	if s.Version() >= 18 {
		s.exec("ALTER TABLE riders ADD head text GENERATED ALWAYS AS (left(phone, 3)) VIRTUAL")
		c.rejects("riders:1", "virtual generated column")
	}
}
