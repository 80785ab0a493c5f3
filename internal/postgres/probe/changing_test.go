package probe

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

// A promotion can leave a replica with more received than its timeline has. Logins are slow just then, since all writers come at once.
func TestAMemberThatChangesUnderAProbeKeepsItsSession(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	shard.Exec(`CREATE TABLE public.ahead AS SELECT 0 AS bytes; GRANT SELECT ON public.ahead TO PUBLIC;
		ALTER FUNCTION pg_catalog.pg_last_wal_receive_lsn RENAME TO really_received;
		CREATE FUNCTION pg_catalog.pg_last_wal_receive_lsn() RETURNS pg_lsn LANGUAGE sql RETURN really_received() + (TABLE public.ahead)`)
	shard.Settle()
	p := open(t, shard, shard.Replicas()[0])
	before, backend := p.take(none), p.Backend()

	shard.Exec("UPDATE public.ahead SET bytes = 1 << 20")
	shard.Settle()
	newcomer := open(t, shard, shard.Replicas()[0])
	for _, asked := range []*Prober{p.Prober, newcomer.Prober} {
		if _, err := asked.Ask(t.Context(), origin.Question{}); !errors.Is(err, origin.ErrChanging) {
			t.Fatalf("with more received than the timeline has, the probe gave %v", err)
		}
	}
	// A keeper takes a server's first answer to show where the address led when that probe left.
	if newcomer.session != nil {
		t.Error("a session that has never answered was kept, and would pass for a new connection")
	}
	shard.Exec("UPDATE public.ahead SET bytes = 0")
	shard.Settle()
	if after := p.take(none); p.Backend() != backend || after.Replayed <= before.Replayed {
		t.Errorf("backend %v at %v was followed by %v at %v", backend, before.Replayed, p.Backend(), after.Replayed)
	}
}
