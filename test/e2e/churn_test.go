package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

const churnSchema = tripsSchema + "CREATE TABLE riders (id int PRIMARY KEY); CREATE ROLE guest"

func TestALongMigrationOfOneTableLeavesAnotherServed(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		servesTripsThroughAMigration(t, deploy(t, l.with(churnSchema, "trips, riders")))
	})
}

func TestALongMigrationLeavesAnotherTableServedWhenNoReplicaStreams(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum.with(churnSchema, "trips, riders"))
	for _, m := range c.shards[0].Replicas() {
		pgtest.Exec(t, m, `SELECT pg_create_physical_replication_slot('taken_' || n)
			FROM generate_series(1, current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots)) n`)
	}
	c.start(2)
	c.awaitFresh()
	servesTripsThroughAMigration(t, c)
}

func servesTripsThroughAMigration(t *testing.T, c *tier) {
	c.warm("trips:1")
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan struct{})
	running := pgtest.Connect(t, c.shards[0].Primary().DSN).PgConn().Exec(ctx, `DO $$ BEGIN LOOP
			GRANT SELECT ON riders TO guest; COMMIT; REVOKE SELECT ON riders FROM guest; COMMIT; END LOOP; END $$`)
	go func() { _ = running.Close(); close(ended) }()
	defer func() { stop(); <-ended }()

	// Hits go on for longer than any proof from before the migration lasts.
	pace := time.Tick(20 * time.Millisecond)
	for began := time.Now(); time.Since(began) < 2*bound; <-pace {
		_, err := c.client.Get(t.Context(), "trips:1")
		check(t, err)
	}
	c.kept("trips:1")
	c.shards[0].setRev(1, 1)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
	c.reads(c.client.Get, "trips:2", tripRow(2, 0)) // a miss
	select {
	case <-ended:
		t.Error("the migration ended early")
	default:
	}
}
