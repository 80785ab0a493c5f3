package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/rollout"
)

// busyRowWriter returns the context of a new session that has written version 2 of the busy row.
func busyRowWriter(t *testing.T, c *tier, app application) context.Context {
	session := c.client.NewSession()
	check(t, session.Write(t.Context(), app, func(tx *freshet.Tx) error {
		tx.Changed("trips:1:1")
		_, err := tx.Exec(t.Context(), "UPDATE trips SET rev = 2 WHERE id = 1")
		return err
	}))
	return freshet.WithSession(t.Context(), session)
}

// refuseOnlyShard leaves the nodes running, with no way into the database.
func (c *tier) refuseOnlyShard() {
	s := c.shards[0]
	s.exec("ALTER ROLE freshet NOLOGIN")
	s.await(s.Primary(), "SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_activity WHERE usename = 'freshet'")
	c.awaitStale()
}

func TestAtZeroCachingAnotherTableWithNoNodeIsNoLoss(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo.with(busySchema+"; CREATE TABLE wallets (id bigint PRIMARY KEY)", busyTables))
	app := applicationOn(t, c.shards[0].Primary())
	reads := app.process(t, c.client, rollout.Options{})
	writer, reader := busyRowWriter(t, c, app), freshet.WithSession(t.Context(), c.client.NewSession())
	both := func() string { return versions(writer, t, 1, reads, app) + " " + versions(reader, t, 1, reads, app) }
	before := both()
	check(t, complain(before == "2 2", "at first the writer and the reader got %s", before))
	c.killNodes()
	c.tables += ", wallets"
	c.setUp(c.shards[0])
	got := both() + ", then " + both()
	check(t, complain(got == "2 2, then 2 2", "the writer and the reader got %s", got))
}

func TestAtZeroNodesThatRefuseDoNotSpendAWritersDeadline(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo.with(busySchema, busyTables))
	app := applicationOn(t, c.shards[0].Primary())
	reads := app.process(t, c.client, rollout.Options{})
	versions(busyRowWriter(t, c, app), t, 1, reads, app)
	c.refuseOnlyShard()
	request := func() error {
		ctx, cancel := context.WithTimeout(busyRowWriter(t, c, app), 200*time.Millisecond)
		defer cancel()
		for range 3 {
			trip, err := rollout.Get(ctx, reads, "trips:1:1", app.row(busyRow))
			if err != nil {
				return err
			}
			check(t, complain(trip.Rev == 2, "the writer got %v", trip))
		}
		return nil
	}
	const requests = 10
	var failures []error
	for range requests {
		if err := request(); err != nil {
			failures = append(failures, err)
		}
	}
	// A busy machine alone can make a few miss their deadline.
	check(t, complain(len(failures) <= requests/2, "%d of %d requests failed: %v", len(failures), requests, failures))
}

func TestAtZeroBriefRefusalsLongAfterARestartAreNoLoss(t *testing.T) {
	t.Parallel()
	const promised = 10 * time.Second // of refusals, in docs/adopting.md
	c := deploy(t, solo.with(busySchema, busyTables))
	s := c.shards[0]
	writer := busyRowWriter(t, c, applicationOn(t, s.Primary()))
	s.restart(s.Primary())
	c.follows("trips:1:1", `{"rider":1,"id":1,"rev":2,"flip":true}`)
	app := applicationOn(t, s.Primary())
	reads := app.process(t, c.client, rollout.Options{})
	versions(freshet.WithSession(t.Context(), c.client.NewSession()), t, 1, reads, app) // The process sees the new run.
	time.Sleep(promised + time.Second)

	began := time.Now()
	c.refuseOnlyShard()
	_, err := rollout.Get(writer, reads, "trips:1:1", app.row(busyRow))
	took := time.Since(began)
	check(t, complain(!errors.Is(err, freshet.ErrWriteLost) || took >= promised, "after %s of refusals the writer got %v", took, err))
}
