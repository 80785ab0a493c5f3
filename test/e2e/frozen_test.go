package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

// leavesNothing fails unless the members are rid of a frozen tier within seconds. A frozen process
// is the hard case: unlike a dead machine, its kernel goes on answering for it.
func (c *tier) leavesNothing(s *shard) {
	c.Helper()
	const seconds = 15 * time.Second
	began := time.Now()
	for _, m := range s.Members {
		eventually(c.T, func() error {
			left := pgtest.Value[string](c.T, m, `SELECT coalesce(string_agg(concat_ws(' ', application_name, state, wait_event, left(query, 40)), '; '), '')
				FROM pg_stat_activity WHERE usename = 'freshet'`)
			return complain(left == "", "%s still has %s", m.Name, left)
		})
		s.await(m, "SELECT "+countTierSlots+" = 0")
	}
	if took := time.Since(began); took > seconds {
		c.Errorf("the tier's last session ended after %s", took)
	}
}

func TestAFrozenTierKeepsNoSlotThatWasWaitingForATransaction(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := prepare(t, l)
		s := c.shards[0]
		_, err := pgtest.Connect(t, s.Primary().DSN).Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 1 WHERE id = 1")
		check(t, err)
		c.start(l.nodes)
		c.reads(c.client.Get, "trips:2", tripRow(2, 0)) // it leaves an idle connection for fills
		for _, n := range c.nodes {
			n.Pause()
		}
		c.leavesNothing(s)
	})
}

func TestANodeThatFreezesInAFillKeepsNoLock(t *testing.T) {
	t.Parallel()
	// The row is small on disk, and its text is 26 MB, which no socket takes.
	c := prepare(t, solo.with(`CREATE TABLE trips (id bigint PRIMARY KEY, body numeric[]);
		INSERT INTO trips VALUES (1, array_fill(1e131071, ARRAY[200]))`, ""))
	s := c.shards[0]
	// This stands for the node's own socket, so that the reading stops at the row's first bytes.
	reached := make(chan struct{})
	reach := sync.OnceFunc(func() { close(reached) })
	down := func(_ context.Context, to io.Writer, from io.Reader) {
		for buffer := make([]byte, 64<<10); ; {
			size, err := from.Read(buffer)
			if bytes.Contains(buffer[:size], bytes.Repeat([]byte("0"), 1000)) {
				c.nodes[0].Pause()
				reach()
				<-t.Context().Done()
			}
			if _, failure := to.Write(buffer[:size]); err != nil || failure != nil {
				return
			}
		}
	}
	between, err := relay.Listen(c.freeAddr(), func(context.Context, net.Conn, func()) (relay.Route, error) {
		return relay.Route{Upstream: s.Primary().Addr, Down: down}, nil
	})
	check(t, err)
	t.Cleanup(between.Close)
	s.listed[0].url = pgshard.TierURLAt(between.Addr())
	c.start(1)
	eventually(t, func() error {
		select {
		case <-reached:
			return nil
		default:
			_, err := c.client.Get(t.Context(), "trips:1")
			return fmt.Errorf("no fill has returned the row: %w", err)
		}
	})
	c.leavesNothing(s)
}
