package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// deposeAndWake returns an old primary that runs on beside the new one, with autovacuum off.
func deposeAndWake(t *testing.T, l layout) (*tier, *pgshard.Member) {
	l.store.Settings = map[string]string{"autovacuum": "off", "autovacuum_naptime": "1s"}
	c := prepare(t, l)
	s := c.sealed(l.nodes)
	old := s.Primary()
	pgtest.Exec(t, old, "CHECKPOINT")
	check(t, s.CatchUp(t.Context()))
	c.awaitProbed(old) // A commit that is first seen after the freeze would count as one past the fork.
	old.Pause()
	check(t, s.Promote(t.Context(), s.Members[1]))
	c.writeOnceAdmitted(s.Primary().DSN, 1)
	c.follows("trips:1", tripRow(1, 1))

	old.Resume()
	pgtest.Exec(t, old, "CHECKPOINT") // It logs, but takes no transaction id.
	return c, old
}

func TestWithoutScoutsADeposedPrimarysHousekeepingStopsNoRead(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "housekeeping", knownbug.Provoke(t, func(t *testing.T) error {
		l := async
		l.store.NoScouts = true
		c, old := deposeAndWake(t, l)
		pgtest.Exec(t, old, "ANALYZE trips")
		return c.firstRefusal("trips:1", tripRow(1, 1))
	}))
}

func TestADeposedPrimaryStopsReadsByAWriteAndNotByItsHousekeeping(t *testing.T) {
	variants(t, map[string]bool{"a write": true, "an automatic ANALYZE": false}, func(t *testing.T, writes bool) {
		undisturbed(t, func(t *testing.T, neverRefuses refusalCheck) {
			c, old := deposeAndWake(t, async)
			s := c.shards[0]
			neverRefuses(c, "trips:1", tripRow(1, 1))
			if writes {
				pgtest.Exec(t, old, "UPDATE trips SET rev = 2 WHERE id = 1")
				c.withholds("trips:1", "second primary")
				return
			}
			s.set(old, "autovacuum", "on")
			s.await(old, "SELECT last_autoanalyze IS NOT NULL FROM pg_stat_user_tables WHERE relname = 'trips'")
			pgtest.Exec(t, old, "BEGIN; UPDATE trips SET rev = 2; ROLLBACK; CHECKPOINT")
			neverRefuses(c, "trips:1", tripRow(1, 1))
			pgtest.Exec(t, old, "UPDATE trips SET rev = 2 WHERE id = 1")
			c.withholds("trips:1", "second primary")
		})
	})
}

func TestAWokenPrimaryStopsOnlyTheKeysOfItsEarlierWrites(t *testing.T) {
	t.Parallel()
	undisturbed(t, func(t *testing.T, neverRefuses refusalCheck) {
		c := prepare(t, async)
		s := c.sealed(async.nodes)
		old := s.Primary()
		for _, replica := range s.Replicas() {
			s.redirect(replica, nil)
			s.await(replica, "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
		}
		s.setRev(2, 1)
		old.Pause()
		check(t, s.Promote(t.Context(), s.Members[1]))
		c.writeOnceAdmitted(s.Primary().DSN, 1)
		c.follows("trips:1", tripRow(1, 1))

		old.Resume()
		c.awaitProbed(old)
		c.withholds("trips:2", "a write to this key")
		neverRefuses(c, "trips:1", tripRow(1, 1))
		c.reads(c.client.GetStrict, "trips:3", tripRow(3, 0))
		c.withholds("trips:2", "a write to this key")

		pgtest.Exec(t, old, "UPDATE trips SET rev = 2 WHERE id = 2")
		c.withholds("trips:1", "second primary")
	})
}

// firstRefusal makes strict reads for as long as the bound, and returns nil if all are answered.
func (c *tier) firstRefusal(key, want string) error {
	c.Helper()
	for end := time.Now().Add(bound); time.Now().Before(end); {
		row, err := c.client.GetStrict(c.Context(), key)
		if errors.Is(err, freshet.ErrRefused) {
			return err
		} else if err != nil || string(row) != want {
			c.Fatalf("%s: got %s (%v), want %s", key, row, err, want)
		}
	}
	return nil
}
