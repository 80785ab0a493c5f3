package e2e

import "testing"

func TestLookUpsAreAddedChangedMovedAndRemovedWhileNodesRun(t *testing.T) {
	t.Parallel()
	const (
		row  = "{name: trips, key: [rider, id], route_by: rider, columns: [stage]}"
		list = row + ", {name: live, relation: trips, by: [rider], columns: [id], "
	)
	l := layout{nodes: 2, shards: 2, settings: "routing: {by: modulo, buckets: 4}"}
	c := deploy(t, l.with(`CREATE TYPE stage AS ENUM ('riding', 'done');
		CREATE TABLE trips (id bigint PRIMARY KEY, rider bigint NOT NULL, stage stage);
		CREATE UNIQUE INDEX wide ON trips (id, rider); ALTER TABLE trips REPLICA IDENTITY USING INDEX wide`, row))
	change := func(tables string) {
		c.tables = tables
		for _, s := range c.shards {
			c.setUp(s)
		}
		c.reload()
	}
	// A reload takes effect in no fixed time.
	becomes := func(want string) {
		for _, read := range c.readers() {
			eventually(t, func() error {
				got, err := read(t.Context(), "live:1")
				return complain(string(got) == want, "got %s (%v), want %s", got, err, want)
			})
		}
	}
	const rows = "INSERT INTO trips VALUES (2, 1, 'riding'), (4, 1, 'done'), (6, 1, 'done')"
	to, from := c.shards[0], c.shards[1]
	from.exec(rows)
	c.follows("trips:1:2", `{"stage":"riding"}`)

	change(list + "where: {stage: riding}, max_rows: 4}")
	c.rejects("live:1", "CREATE INDEX CONCURRENTLY")
	c.follows("trips:1:3", absent)
	for _, s := range c.shards {
		s.exec("CREATE INDEX ON trips (rider, stage, id)")
	}
	c.follows("live:1", `[{"id":2}]`)
	c.warm("live:1")
	c.prints("0 faults", c.nodes[0], "doctor")

	change(list + "where: {stage: done}, max_rows: 4}")
	becomes(`[{"id":4},{"id":6}]`)
	c.warm("live:1")
	change(list + "where: {stage: done}, order: [id desc], limit: 1}")
	becomes(`[{"id":6}]`)

	c.warm("live:1")
	to.asMover(rows)
	to.exec(from.release("{1}"))
	session := c.client.NewSession()
	to.write(session, "INSERT INTO trips VALUES (8, 1, 'done')", "trips:1:8")
	c.reads(session.Get, "live:1", `[{"id":8}]`)

	c.warm("live:1")
	to.exec(swapped("ALTER TYPE stage RENAME VALUE '%s' TO '%s'", "riding", "done", "spare"))
	c.follows("live:1", `[{"id":2}]`)

	change(row)
	c.rejects("live:1", "not cached")
	c.follows("trips:1:8", `{"stage":"riding"}`)
}
