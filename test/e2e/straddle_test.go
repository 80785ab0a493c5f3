package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// Many rows are used because the monitor repairs one now and then.
const straddledRows = 50

func TestAWriteThatIsOpenAcrossACatalogChangeLeavesNoWrongRow(t *testing.T) {
	type history struct {
		layout
		before, meanwhile string
		// want is the status after the commit, or empty for no row.
		between, want string
	}
	const schema = `CREATE TYPE state AS ENUM ('live', 'paid'); CREATE TABLE riders (id bigint PRIMARY KEY); INSERT INTO riders VALUES (1);
		CREATE TABLE trips (id bigint PRIMARY KEY, status state) PARTITION BY RANGE (id);
		CREATE TABLE part PARTITION OF trips FOR VALUES FROM (0) TO (1000);
		INSERT INTO trips SELECT generate_series(1, 100), 'live'`
	histories := map[string]history{}
	for name, l := range bothSources {
		histories["published/"+name] = history{l, "ALTER PUBLICATION freshet DROP TABLE trips", "ALTER PUBLICATION freshet ADD TABLE trips", "live", "paid"}
		histories["renamed/"+name] = history{l, "SELECT", "ALTER TYPE state RENAME VALUE 'paid' TO 'settled'", "live", "settled"}
		histories["detached/"+name] = history{l, "SET lock_timeout = '200ms'", "ALTER TABLE trips DETACH PARTITION part CONCURRENTLY", "", ""}
	}
	variants(t, histories, func(t *testing.T, h history) {
		c := deploy(t, h.with(schema, "trips, riders"))
		row := func(id int, status string) string {
			if status == "" {
				return absent
			}
			return fmt.Sprintf(`{"id":%d,"status":%q}`, id, status)
		}
		c.warm("riders:1")
		dsn := c.shards[0].Primary().DSN
		writer, migrator := pgtest.Connect(t, dsn).PgConn(), pgtest.Connect(t, dsn).PgConn()
		check(t, migrator.Exec(t.Context(), h.before).Close())
		check(t, writer.Exec(t.Context(), "BEGIN; UPDATE trips SET status = 'paid'").Close())
		if err := migrator.Exec(t.Context(), h.meanwhile).Close(); h.want != "" { // the detach times out, and stays pending
			check(t, err)
		}
		time.Sleep(bound)
		for id := 1; id <= straddledRows; id++ {
			c.reads(c.client.Get, tripKey(id), row(id, h.between))
		}
		c.kept("riders:1")

		check(t, writer.Exec(t.Context(), "COMMIT").Close())
		for id := 1; id <= straddledRows; id++ {
			c.reads(c.client.GetStrict, tripKey(id), row(id, h.want))
		}
		time.Sleep(bound) // until then an entry may be served on its own fill's word
		c.warm("trips:1")
		time.Sleep(bound)
		c.kept("trips:1")
		c.kept("riders:1")
	})
}

func TestDDLThatNoProbeSeesLeavesNoWrongRow(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum.with(`CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint, private bigint) PARTITION BY RANGE (id);
		CREATE TABLE part PARTITION OF trips FOR VALUES FROM (0) TO (100);
		INSERT INTO trips SELECT generate_series(1, 99), 0, 42`, "{name: trips, columns: [id, rev]}"))
	s := c.shards[0]
	first, second := s.stall(s.Members[1]), s.stall(s.Members[2])
	const swap = "ALTER TABLE trips RENAME rev TO x; ALTER TABLE trips RENAME private TO rev; ALTER TABLE trips RENAME x TO private"
	for _, sql := range []string{
		swap, "UPDATE trips SET private = 1", "UPDATE trips SET private = 2", swap,
		"CREATE TABLE brief PARTITION OF trips FOR VALUES FROM (100) TO (200)",
		"INSERT INTO trips VALUES (100)", "INSERT INTO trips SELECT generate_series(101, 199)", "DROP TABLE brief",
	} {
		s.exec(sql)
	}
	first()
	second()
	time.Sleep(bound)
	for id := 1; id <= straddledRows; id++ {
		c.reads(c.client.Get, tripKey(id), tripRow(id, 2))
		c.reads(c.client.Get, tripKey(100+id), absent)
	}
}
