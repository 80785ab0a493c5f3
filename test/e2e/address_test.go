package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

// endpoint lists one address for a shard, which leads new connections to the returned member. It must be called before the nodes start.
func (c *tier) endpoint(s *shard) *atomic.Pointer[pgshard.Member] {
	var writer atomic.Pointer[pgshard.Member]
	writer.Store(s.Primary())
	endpoint, err := relay.Listen(c.freeAddr(), func(context.Context, net.Conn, func()) (relay.Route, error) {
		return relay.Route{Upstream: writer.Load().Addr}, nil
	})
	check(c.T, err)
	c.Cleanup(endpoint.Close)
	s.listed = []listing{{name: "writer", url: pgshard.TierURLAt(endpoint.Addr())}}
	return &writer
}

// A managed service moves its writer's address to the promoted standby. The old primary may live
// on, and keep the connections that it has.
func TestALoneAddressIsFollowedToAPromotedStandby(t *testing.T) {
	variants(t, map[string]int{"one node": 1, "two nodes": 2}, func(t *testing.T, nodes int) {
		c := prepare(t, layout{store: pgtest.Options{Replicas: 1, Async: true}})
		s := c.shards[0]
		writer := c.endpoint(s)
		check(t, s.CatchUp(t.Context()))
		c.start(nodes)
		c.awaitFresh()
		c.warm("trips:1", "trips:2")

		// With no transaction since, what the old primary logs next is nothing that a session can lose.
		old, successor, reader := s.Primary(), s.Members[1], c.client.NewSession()
		s.set(old, "autovacuum", "off")
		pgtest.Exec(t, old, "CHECKPOINT")
		for range 3 {
			c.reads(reader.GetStrict, "trips:4", tripRow(4, 0))
		}
		pgtest.Exec(t, old, "CHECKPOINT")
		check(t, s.CatchUp(t.Context()))
		pgtest.Exec(t, successor, "SELECT pg_promote()")
		pgtest.Exec(t, old, "CHECKPOINT")
		c.reads(reader.GetStrict, "trips:4", tripRow(4, 0))

		// It keeps the new primary from giving a stream, whose gap would drop the old entries.
		_, err := pgtest.Connect(t, successor.DSN).Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id()")
		check(t, err)
		writer.Store(successor)
		eventually(t, func() error { return successor.Exec(t.Context(), "UPDATE trips SET rev = 1 WHERE id IN (1, 5)") }) // once it is admitted
		c.reads(c.client.GetStrict, "trips:5", tripRow(5, 1))
		session := c.client.NewSession()
		check(t, commit(t.Context(), pgtest.Connect(t, successor.DSN), session, "UPDATE trips SET rev = 1 WHERE id = 2", "trips:2"))
		c.follows("trips:1", tripRow(1, 1))
		c.reads(session.Get, "trips:2", tripRow(2, 1))
		c.reads(reader.Get, "trips:4", tripRow(4, 0))
	})
}

// The ticket names the old primary, and COMMIT PREPARED needs no admission.
func TestAPreparedTicketIsMetOnceItCommitsWhereALoneAddressHasMoved(t *testing.T) {
	t.Parallel()
	c := ticketed(t, layout{store: pgtest.Options{Replicas: 1, Async: true}})
	s := c.shards[0]
	writer, successor := c.endpoint(s), s.Members[1]
	c.start(1)
	c.awaitFresh()
	c.warm("trips:1")
	s.streamed(s.Members)
	session := c.resume(c.ticketIn(pgtest.Connect(t, s.Primary().DSN), "BEGIN; "+setRevSQL(1, 1)+"; PREPARE TRANSACTION 'p'"))
	check(t, s.CatchUp(t.Context()))

	coordinator := pgtest.Connect(t, successor.DSN)
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	writer.Store(successor)
	check(t, coordinator.PgConn().Exec(t.Context(), "COMMIT PREPARED 'p'").Close())
	c.reads(session.Get, "trips:1", tripRow(1, 1))
}

func TestALoneMembersReadsAreRefusedWhileRedialsFailAndGoOnWithAReloadedPassword(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	s.exec("ALTER ROLE freshet PASSWORD 'old'")
	check(t, os.WriteFile(filepath.Join(s.Primary().DataDir, "pg_hba.conf"), []byte("host all all all scram-sha-256\n"), 0o600))
	s.set(s.Primary(), "work_mem", "5MB") // which shows when it has reloaded
	c.settings = fmt.Sprintf("database: {password: {file: %s}}", c.writeFile("password", "old"))
	c.start(1)
	c.awaitFresh()
	c.warm("trips:1")
	reported := func(want bool) {
		eventually(t, func() error {
			status := c.command("status")
			return complain(strings.Contains(status, "new connections fail") == want, "the status is:\n%s", status)
		})
	}
	s.exec("ALTER ROLE freshet PASSWORD 'new'")
	reported(true)
	// The server that refuses the node may be another, to which the address has moved.
	eventually(t, func() error {
		_, err := overRESP(c.nodes[0].addr)(t.Context(), "trips:1")
		return complain(err != nil && strings.Contains(err.Error(), "password authentication failed"), "the read gave %v", err)
	})
	c.writeFile("password", "new")
	c.reload()
	reported(false)
	c.follows("trips:1", tripRow(1, 0))
}

func TestWithoutTheInterlockAMemberThatIsPromotedWhileMarkedOutStopsTheProofs(t *testing.T) {
	t.Parallel()
	c := deploy(t, unguarded)
	s := c.shards[0]
	marked := s.Members[2]
	s.set(s.Primary(), "autovacuum", "off") // a commit of its own would make it a second primary
	c.command("member", "out", "0", marked.Name)
	time.Sleep(bound) // every keeper has heard of the mark
	c.warm("trips:1")

	pgtest.Exec(t, marked, "SELECT pg_promote()")
	pgtest.Exec(t, marked, "UPDATE trips SET rev = 1 WHERE id = 1")
	c.awaitStale()
	c.refuses(c.client.GetStrict, "trips:1", time.Second)
	if status := c.command("status"); !strings.Contains(status, "is marked out, but is a primary that takes writes") {
		t.Errorf("the status does not say why:\n%s", status)
	}
	c.command("member", "in", "0", marked.Name)
	c.follows("trips:1", tripRow(1, 1))
}
