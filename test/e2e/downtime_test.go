package e2e

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestASessionThatMissedWhileItsPrimaryWasDownLosesNothing(t *testing.T) {
	variants(t, map[string]bool{"stopped": false, "crashed": true}, func(t *testing.T, crashed bool) {
		c := prepare(t, layout{store: pgtest.Options{Replicas: 2}, acks: "quorum"})
		c.start(1)
		c.awaitFresh()
		primary, session := c.shards[0].Primary(), c.client.NewSession()
		c.reads(c.resume(c.tokenOf(primary, 1, 1)).Get, "trips:1", tripRow(1, 1))
		c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
		if crashed {
			primary.Kill()
		} else {
			check(t, primary.Stop(t.Context()))
		}
		c.reads(session.Get, "trips:2", tripRow(2, 0))
		check(t, primary.Start(t.Context()))
		c.reads(c.resume(c.tokenOf(primary, 1, 2)).Get, "trips:1", tripRow(1, 2))
		c.reads(session.Get, "trips:2", tripRow(2, 0))
	})
}

func TestReadersLoseNothingThroughRestartsUnderLoad(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{store: pgtest.Options{Replicas: 2}, acks: "quorum"})
	s := c.shards[0]
	primary := s.Primary()
	c.start(2)
	c.awaitFresh()
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	keysOf := func(reader int) []string { return []string{"trips:3", fmt.Sprint("trips:", 1000+reader)} }
	var readers []*freshet.Session
	for _, work := range []func(){
		func() { _ = primary.Exec(ctx, "UPDATE trips SET rev = rev + 1 WHERE id = 3") }, // It fails while the primary is down.
		func() {
			reader := c.client.NewSession()
			readers = append(readers, reader)
			for _, key := range keysOf(len(readers) - 1) {
				if _, err := reader.Get(ctx, key); errors.Is(err, freshet.ErrWriteLost) {
					t.Error(err)
				}
			}
		},
	} {
		load.Go(func() {
			for pace := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-pace {
				work()
			}
		})
	}
	for rev := 1; rev <= 4; rev++ {
		s.restart(primary)
		s.await(primary, "SELECT count(*) >= 2 FROM pg_stat_replication WHERE sync_state <> 'async'")
		c.reads(c.resume(c.tokenOf(primary, 1, rev)).Get, "trips:1", tripRow(1, rev))
		s.exec("SELECT pg_sleep(1)") // A shorter run is a known issue.
	}
	stop()
	load.Wait()
	for i, reader := range readers {
		for _, key := range keysOf(i) {
			if _, err := c.answer(reader.Get, key); errors.Is(err, freshet.ErrWriteLost) {
				t.Fatal(err)
			}
		}
	}
}
