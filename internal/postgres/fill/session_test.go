package fill_test

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// A standby refuses every serializable statement, even one that would change the level.
func TestFillsWorkWhereTransactionsAreSerializableByDefault(t *testing.T) {
	eachRoute(t, func(t *testing.T, route func(*pgshard.Member) string) {
		f := start(t, 1, plainSQL)
		f.exec("ALTER ROLE " + pgshard.TierRole + " SET default_transaction_isolation = serializable")
		for _, m := range f.Members {
			lease := f.lease(m, "t:1")
			lease.Member = route(m)
			f.expectRow(lease, firstRow)
		}
	})
}

func TestAnUnusedConnectionOutlastsTheMembersPatience(t *testing.T) {
	t.Parallel()
	for name, called := range map[string]bool{"left asleep": false, "woken for leases that others take": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, 0, plainSQL)
			const backend = "SELECT coalesce(max(pid), 0) FROM pg_stat_activity WHERE application_name = 'filler'"
			f.expectRow(f.lease(f.Primary(), "t:1"), firstRow)
			before := pgtest.Value[int](t, f.Primary(), backend)
			for range 14 {
				time.Sleep(time.Second / 2)
				if called {
					f.filler.CallInVain(f.Primary().TierURL)
				}
			}
			f.expectRow(f.lease(f.Primary(), "t:1"), firstRow)
			if after := pgtest.Value[int](t, f.Primary(), backend); after != before {
				t.Errorf("process %d has become %d", before, after)
			}
		})
	}
}
