package probe

import (
	"context"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestAProbeThatDDLHasOvertakenTakesOneFingerprint(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	shard.Exec("CREATE ROLE guest")
	p := open(t, shard, shard.Primary())
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		// It ends with the server.
		_ = shard.Primary().Exec(ctx, `DO $$ BEGIN LOOP GRANT SELECT ON trips TO guest; COMMIT; REVOKE SELECT ON trips FROM guest; COMMIT; END LOOP; END $$`)
	}()
	defer func() { stop(); <-ended }()

	var last origin.Sample
	var taken uint64
	p.until("a probe loads a catalog with one fingerprint", func(sample origin.Sample) bool {
		now, err := queryNumber(t.Context(), p.session.conn, "SELECT generic_plans + custom_plans FROM pg_prepared_statements WHERE name = 'freshet_fingerprint'")
		once := err == nil && now == taken+1 && sample.Catalog != last.Catalog && p.session.watch.watched != p.session.watch.fingerprint
		last, taken = sample, now
		return once
	})
}
