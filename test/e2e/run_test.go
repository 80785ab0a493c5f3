package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// isToldOnce fails unless a session's token is answered with the loss of a write, and then with a row.
func (c *tier) isToldOnce(token, key, want string) {
	c.Helper()
	session := c.resume(token)
	if row, err := c.answer(session.Get, key); !errors.Is(err, freshet.ErrWriteLost) {
		c.Fatalf("token %q got %s (%v), want to hear of a loss", token, row, err)
	}
	c.reads(session.Get, key, want)
}

func (c *tier) resume(token string) *freshet.Session {
	c.Helper()
	session, err := c.client.ResumeSession(token)
	check(c.T, err)
	return session
}

// tokenOf sets a trip's revision on a member, and returns the token of a session that did only that.
func (c *tier) tokenOf(m *pgshard.Member, id, rev int) string {
	c.Helper()
	pgtest.Exec(c.T, m, "UPDATE trips SET rev = $2 WHERE id = $1", id, rev)
	return pgtest.Value[string](c.T, m, "SELECT freshet.token($1)", tripKey(id))
}

func TestWriteThatARestoreLostIsReported(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := prepare(t, l)
		s := c.shards[0]
		survivor := c.tokenOf(s.Primary(), 2, 1)
		restore := s.snapshot(s.Members...)
		c.start(l.nodes)
		s.exec(padding)
		loser := c.tokenOf(s.Primary(), 1, 1)
		c.awaitFresh()
		c.reads(c.resume(loser).Get, "trips:1", tripRow(1, 1))

		restore()
		c.follows("trips:1", tripRow(1, 0))
		// The new log passes the token's number.
		s.exec(padding + "; INSERT INTO padding TABLE padding")
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		c.reads(c.resume(survivor).Get, "trips:2", tripRow(2, 1))
		if l.acks != "quorum" {
			c.replaceNodes()
			c.reads(c.resume(survivor).Get, "trips:2", tripRow(2, 1))
		}
	})
}

func TestNodeThatStartsAfterARestoreReportsTheLoss(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	restore := s.snapshot(s.Primary())
	loser := c.tokenOf(s.Primary(), 1, 1)
	restore()
	s.exec(padding)
	c.start(1)
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}

func TestTokenOfARestoredPrimaryIsNotTakenForReached(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	// The restored server turns the tier away, so the node goes on with its last proof.
	s.exec("ALTER ROLE freshet NOLOGIN")
	restore := s.snapshot(s.Primary())
	s.exec("ALTER ROLE freshet LOGIN")
	s.exec(padding)
	c.start(1)
	c.warm("trips:1")

	restore()
	session := c.resume(c.tokenOf(s.Primary(), 1, 1))
	if row, err := session.Get(t.Context(), "trips:1"); !freshet.Retryable(err) {
		t.Fatalf("before the node had heard of the restore, got %s (%v)", row, err)
	}
	s.exec("ALTER ROLE freshet LOGIN")
	c.reads(session.Get, "trips:1", tripRow(1, 1))
}

func TestWriteLostBetweenTwoPromotionsToOneTimelineIsReported(t *testing.T) {
	t.Parallel()
	c := deploy(t, async)
	s := c.shards[0]
	first, second := s.Members[1], s.Members[2]
	survivor := c.tokenOf(s.Primary(), 2, 1)
	check(t, s.CatchUp(t.Context()))
	check(t, s.Primary().Stop(t.Context()))
	s.set(second, "primary_conninfo", "")
	pgtest.Exec(t, first, "SELECT pg_promote()")
	c.command("member", "out", "0", s.Members[0].Name)
	writer, reader := c.tokenOf(first, 1, 1), c.client.NewSession()
	c.reads(reader.GetStrict, "trips:1", tripRow(1, 1))

	first.Kill()
	pgtest.Exec(t, second, "SELECT pg_promote()")
	pgtest.Exec(t, second, padding)
	c.command("member", "out", "0", first.Name)
	c.follows("trips:1", tripRow(1, 0))
	c.isToldOnce(writer, "trips:1", tripRow(1, 0))
	c.isToldOnce(reader.Token(), "trips:1", tripRow(1, 0))
	c.reads(c.resume(survivor).Get, "trips:2", tripRow(2, 1))
}

func TestTokensOutliveRestartsAndFailoversAndThenEmpty(t *testing.T) {
	variants(t, map[string]layout{"solo": solo, "async": {store: async.store}, "quorum": {store: quorum.store, acks: "quorum"}}, func(t *testing.T, l layout) {
		c := deploy(t, l)
		s := c.shards[0]
		restart := func() { check(t, s.Primary().Start(t.Context())) }
		events := []func(){
			func() { s.Primary().Kill(); restart() },
			func() { check(t, s.Primary().Stop(t.Context())); restart() },
			c.replaceNodes,
		}
		if len(s.Members) > 1 {
			events = append(events, func() {
				old := s.Primary()
				check(t, s.CatchUp(t.Context()))
				s.failOver()
				check(t, s.Rejoin(t.Context(), old))
			}, c.replaceNodes)
		}
		var tokens []string
		for id, event := range events {
			reader := c.resume(c.tokenOf(s.Primary(), id, 1))
			tokens = append(tokens, reader.Token())
			c.reads(reader.GetStrict, tripKey(id), tripRow(id, 1))
			event()
			time.Sleep(bound) // until no node can answer from what it knew before
			c.reads(reader.Get, tripKey(id), tripRow(id, 1))
			for id, token := range tokens {
				c.reads(c.resume(token).Get, tripKey(id), tripRow(id, 1))
			}
		}
		for _, token := range tokens {
			session := c.resume(token)
			eventually(t, func() error {
				c.reads(session.Get, "trips:100", tripRow(100, 0))
				return complain(session.Token() == "", "the token is still %q", session.Token())
			})
		}
	})
}

func TestWriteToARestoredPrimaryIsLostWhenAReplicaAheadOfItIsPromoted(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{nodes: 2, store: pgtest.Options{Replicas: 1, Async: true}})
	s := c.shards[0]
	primary, replica := s.Members[0], s.Members[1]
	restore := s.snapshot(primary)
	c.start(2)
	s.exec(padding)
	s.setRev(1, 1)
	check(t, s.CatchUp(t.Context()))
	c.awaitFresh()
	c.warm("trips:1")

	restore()
	loser := c.tokenOf(primary, 2, 1)
	c.follows("trips:1", tripRow(1, 0))
	c.follows("trips:2", tripRow(2, 1))
	primary.Kill()
	pgtest.Exec(t, replica, "SELECT pg_promote()")
	c.command("member", "out", "0", primary.Name)
	c.follows("trips:1", tripRow(1, 1))
	c.follows("trips:2", tripRow(2, 0))
	c.isToldOnce(loser, "trips:2", tripRow(2, 0))
}
