package catalog_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// The new records start at the same epoch, and may hold other claims.
func TestASetUpThatIsMadeAgainHasAnotherFingerprint(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	install(t, primary, plainSQL, specOf())
	fingerprint := prober(t, connect(t, primary), specOf())
	before := fingerprint()
	pgtest.Exec(t, primary, "BEGIN; DROP SCHEMA freshet CASCADE; "+setup.SQL(specOf(), 0, pgshard.TierRole))
	if fingerprint() == before {
		t.Error("the fingerprint is the same")
	}
}
