package e2e

import (
	"fmt"
	"testing"
	"time"
)

// migration is a change after which nothing else is written.
type migration struct{ sql, key, want string }

func (c *tier) migrate(steps ...migration) {
	c.Helper()
	for _, step := range steps {
		c.Log(step.sql)
		c.warm(step.key)
		c.shards[0].exec(step.sql)
		c.follows(step.key, step.want)
	}
}

func TestSchemaChangesShowWithoutALaterWrite(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l.with(`CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE spot AS (x int);
			CREATE TABLE trips (id bigint PRIMARY KEY, mood mood); INSERT INTO trips VALUES (1, 'calm')`, ""))
		c.migrate(
			migration{"ALTER TABLE trips ADD fare int DEFAULT 7", "trips:1", `{"id":1,"mood":"calm","fare":7}`},
			migration{"ALTER TYPE mood RENAME VALUE 'calm' TO 'still'", "trips:1", `{"id":1,"mood":"still","fare":7}`},
			migration{"ALTER TABLE trips RENAME fare TO price", "trips:1", `{"id":1,"mood":"still","price":7}`},
			migration{"ALTER TABLE trips DROP mood", "trips:1", `{"id":1,"price":7}`},
			migration{"ALTER TABLE trips ALTER price TYPE int USING price * 2", "trips:1", `{"id":1,"price":14}`},
			migration{"ALTER TABLE trips DROP price, ADD at spot DEFAULT ROW(3)", "trips:1", `{"id":1,"at":{"x":3}}`},
			migration{"ALTER TYPE spot RENAME ATTRIBUTE x TO east", "trips:1", `{"id":1,"at":{"east":3}}`},
			migration{"UPDATE trips SET at = ROW(4)", "trips:1", `{"id":1,"at":{"east":4}}`},
			migration{"TRUNCATE trips", "trips:1", absent},
			migration{`CREATE TABLE next (id bigint PRIMARY KEY, rev bigint); INSERT INTO next VALUES (1, 9);
				GRANT SELECT ON next TO freshet; ALTER PUBLICATION freshet ADD TABLE next;
				DROP TABLE trips; ALTER TABLE next RENAME TO trips`, "trips:1", tripRow(1, 9)},
			migration{"UPDATE trips SET rev = 10", "trips:1", tripRow(1, 10)},
		)
	})
}

func TestSessionReadsItsOwnSchemaChange(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		session, name := c.client.NewSession(), "rev"
		for round := range 10 {
			c.warm("trips:1")
			next := fmt.Sprint("rev", round)
			c.shards[0].write(session, fmt.Sprintf("ALTER TABLE trips RENAME %s TO %s", name, next))
			name = next
			c.reads(session.Get, "trips:1", fmt.Sprintf(`{"id":1,"%s":0}`, name))
		}
	})
}

func TestPartitionChangesShowInBothPublicationModes(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l.with(`CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint) PARTITION BY RANGE (id);
			CREATE TABLE low PARTITION OF trips FOR VALUES FROM (0) TO (100);
			CREATE TABLE high (rev bigint, id bigint PRIMARY KEY);
			ALTER TABLE trips ATTACH PARTITION high FOR VALUES FROM (100) TO (200)`, ""))
		c.migrate(
			migration{"INSERT INTO trips VALUES (1, 0), (2, 0)", "trips:1", tripRow(1, 0)},
			migration{"UPDATE trips SET id = 101, rev = 1 WHERE id = 1", "trips:1", absent},
			migration{"UPDATE high SET rev = 2", "trips:101", tripRow(101, 2)},
			migration{"UPDATE trips SET id = 102 WHERE id = 2", "trips:102", tripRow(102, 0)},
			migration{"ALTER TABLE trips DETACH PARTITION high CONCURRENTLY", "trips:101", absent},
			migration{"ALTER TABLE trips ATTACH PARTITION high FOR VALUES FROM (100) TO (200)", "trips:101", tripRow(101, 2)},
			migration{"TRUNCATE high", "trips:101", absent},
			migration{`CREATE TABLE extra PARTITION OF trips FOR VALUES FROM (200) TO (300);
					INSERT INTO trips VALUES (201, 0)`, "trips:201", tripRow(201, 0)},
			migration{"DROP TABLE extra", "trips:201", absent},
		)

		s := c.shards[0]
		s.exec("INSERT INTO trips VALUES (1, 0)")
		s.exec("ALTER PUBLICATION freshet SET (publish_via_partition_root = true)")
		time.Sleep(bound)
		c.warm("trips:1", "trips:101")
		s.exec("UPDATE trips SET id = 101")
		c.follows("trips:1", absent)
		c.follows("trips:101", tripRow(101, 0))
	})
}

func TestWritesThatThePublicationHidesAreNotMissed(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		s := c.shards[0]
		for i, damage := range []string{
			"ALTER PUBLICATION freshet DROP TABLE trips",
			"ALTER PUBLICATION freshet SET TABLE trips WHERE (id > 1)",
			"ALTER PUBLICATION freshet SET (publish = 'insert')",
			"DROP PUBLICATION freshet",
		} {
			t.Log(damage)
			c.warm("trips:1")
			s.exec(damage)
			s.setRev(1, i+1)
			c.rejects("trips:1", "setup")
			c.setUp(s)
			c.follows("trips:1", tripRow(1, i+1))
		}
		c.migrate(migration{`ALTER PUBLICATION freshet DROP TABLE trips; UPDATE trips SET rev = 9 WHERE id = 1;
			ALTER PUBLICATION freshet ADD TABLE trips`, "trips:1", tripRow(1, 9)})
	})
}

func TestHousekeepingDropsNoEntry(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		s := c.shards[0]
		c.warm("trips:1")
		for i, sql := range []string{
			"CREATE ROLE analyst; GRANT SELECT ON trips TO analyst",
			"GRANT UPDATE (rev) ON trips TO analyst",
			"VACUUM (FREEZE, ANALYZE)",
			"CREATE INDEX CONCURRENTLY ON trips (rev)",
			"REINDEX TABLE trips",
			"ALTER TABLE trips OWNER TO analyst",
			"ALTER TABLE trips ALTER rev SET DEFAULT 0",
			"CREATE TABLE other (id int); TRUNCATE other",
			c.setupSQL(0),
		} {
			t.Logf("%.60s", sql)
			s.exec(sql)
			// Once a later write shows, the tier has dealt with the statement.
			c.warm("trips:2")
			s.setRev(2, i+1)
			c.follows("trips:2", tripRow(2, i+1))
			c.kept("trips:1")
		}
	})
}

// Published by leaf, a partition's own filter would hide the write, and then go with no trace in the catalog.
func TestABriefRowFilterOnAPartitionHidesNoWrite(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo.with(`CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint) PARTITION BY LIST (id);
		CREATE TABLE rest PARTITION OF trips DEFAULT; INSERT INTO trips VALUES (1, 0)`, ""))
	for i, role := range []string{"origin", "replica"} {
		c.warm("trips:1")
		c.shards[0].exec(fmt.Sprintf(`SET session_replication_role = %s; ALTER PUBLICATION freshet ADD TABLE rest WHERE (id > 1);
			UPDATE trips SET rev = %d; ALTER PUBLICATION freshet SET TABLE trips`, role, i+1))
		time.Sleep(bound)
		c.reads(c.client.Get, "trips:1", tripRow(1, i+1))
	}
}
