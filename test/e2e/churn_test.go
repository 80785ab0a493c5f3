package e2e

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestALongMigrationOfOneTableCostsTheHitsOfAnotherNothing(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo.with(tripsSchema+"CREATE TABLE riders (id int PRIMARY KEY); CREATE ROLE guest", "trips, riders"))
	c.warm("trips:1")
	migration := pgtest.Connect(t, c.shards[0].Primary().DSN).PgConn()
	running := migration.Exec(t.Context(), `DO $$ BEGIN WHILE clock_timestamp() < statement_timestamp() + '4 s' LOOP
		GRANT SELECT ON riders TO guest; COMMIT; REVOKE SELECT ON riders FROM guest; COMMIT; END LOOP; END $$`)
	ended := make(chan error)
	go func() { ended <- running.Close() }()
	var refusal error
	for pace := time.Tick(20 * time.Millisecond); ; {
		select {
		case err := <-ended:
			check(t, err)
			knownbug.Expect(t, "TU1", refusal)
			return
		case <-pace:
			if refusal == nil {
				_, refusal = c.client.Get(t.Context(), "trips:1")
			}
		}
	}
}
