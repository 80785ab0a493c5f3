package e2e

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/origin"
)

// ticketed prepares a store that gives tickets, and allows prepared transactions.
func ticketed(t *testing.T, l layout) *tier {
	l.store.Settings = map[string]string{"max_prepared_transactions": "2"}
	c := prepare(t, l)
	for _, s := range c.shards {
		s.exec("SELECT freshet.switch_tickets(true)")
	}
	return c
}

// ticketIn runs statements, and returns the last ticket that they give.
func (c *tier) ticketIn(conn *pgx.Conn, sql string) (ticket string) {
	c.Helper()
	results, err := conn.PgConn().Exec(c.Context(), sql).ReadAll()
	check(c.T, err)
	for _, result := range results {
		if len(result.Rows) > 0 && strings.HasPrefix(string(result.Rows[0][0]), "f2.") {
			ticket = string(result.Rows[0][0])
		}
	}
	check(c.T, complain(ticket != "", "no ticket came of %s", sql))
	return ticket
}

func setRevSQL(id, rev int) string {
	return fmt.Sprintf("UPDATE trips SET rev = %d WHERE id = %d RETURNING freshet.ticket('trips:' || id)", rev, id)
}

// ticketOf sets a trip's revision, and returns the ticket of that write.
func (c *tier) ticketOf(s *shard, id, rev int) string {
	c.Helper()
	conn := pgtest.Connect(c.T, s.Primary().DSN)
	defer conn.Close(c.Context())
	return c.ticketIn(conn, setRevSQL(id, rev))
}

// sheds reads a key until the session's token is empty.
func (c *tier) sheds(session *freshet.Session, key, want string) {
	c.Helper()
	eventually(c.T, func() error {
		c.reads(session.Get, key, want)
		return complain(session.Token() == "", "the token is still %q", session.Token())
	})
}

func TestATicketReadsItsOwnWrite(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := ticketed(t, l)
		c.start(l.nodes)
		c.warm("trips:1")
		conn, session := pgtest.Connect(t, c.shards[0].Primary().DSN), c.client.NewSession()
		for rev := 1; rev <= 100; rev++ {
			sql := [...]string{
				setRevSQL(1, rev),
				"BEGIN; SAVEPOINT s; " + setRevSQL(1, rev) + "; RELEASE s; COMMIT",
				fmt.Sprintf("BEGIN; SAVEPOINT s; SELECT freshet.ticket(); ROLLBACK TO s; UPDATE trips SET rev = %d WHERE id = 1; COMMIT", rev),
			}[rev%3]
			check(t, session.Add(c.ticketIn(conn, sql)))
			c.reads(session.Get, "trips:1", tripRow(1, rev))
		}
		c.sheds(session, "trips:1", tripRow(1, 100))
	})
}

func TestANodeJoinsTheTicketsOfASessionThatOnlyWrites(t *testing.T) {
	t.Parallel()
	c := ticketed(t, solo)
	c.start(1)
	c.awaitFresh()
	conn := pgtest.Connect(t, c.shards[0].Primary().DSN)
	var tickets []string
	for rev := 1; rev <= 100; rev++ {
		tickets = append(tickets, c.ticketIn(conn, setRevSQL(1, rev)))
	}
	var joined string
	eventually(t, func() error {
		reply, err := call(c.nodes[0].addr, "FCALL_RO", "join", "0", strings.Join(tickets, ","))
		joined = strings.Join(reply, ",")
		return cmp.Or(err, complain(!strings.Contains(joined, ",") && !strings.HasPrefix(joined, "f2.m"), "they join to %s", joined))
	})
	c.reads(c.resume(joined).Get, "trips:1", tripRow(1, 100))
}

func TestALocalReaderAnswersATicketByItself(t *testing.T) {
	t.Parallel()
	c, local, _ := deployWithLocal(t, quorum)
	s := c.shards[0]
	s.exec("SELECT freshet.switch_tickets(true)")
	c.warm("trips:1")
	ticket := c.ticketOf(s, 1, 1)
	eventually(t, func() error {
		s.setRev(2, 1) // A feed from the primary must pass the commit.
		session, err := local.ResumeSession(ticket)
		check(t, err)
		before := local.Stats().Local
		c.reads(session.Get, "trips:1", tripRow(1, 1))
		return complain(local.Stats().Local > before, "the node answered")
	})
}

func TestATicketThatIsUsedEarlyOrRolledBackHoldsUpNoRead(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := ticketed(t, l)
		c.start(l.nodes)
		c.warm("trips:1")
		conn, was := pgtest.Connect(t, c.shards[0].Primary().DSN), 0
		var sessions []*freshet.Session
		for i, end := range []struct {
			between, last string
			commits       bool
		}{{"", "ROLLBACK", false}, {"", "COMMIT", true}, {"PREPARE TRANSACTION 'p'", "COMMIT PREPARED 'p'", true}} {
			session := c.resume(c.ticketIn(conn, "BEGIN; "+setRevSQL(1, i+1)))
			for _, sql := range []string{end.between, end.last} {
				c.reads(session.Get, "trips:1", tripRow(1, was))
				check(t, conn.PgConn().Exec(t.Context(), sql).Close())
			}
			if end.commits {
				was = i + 1
			}
			c.reads(session.Get, "trips:1", tripRow(1, was))
			sessions = append(sessions, session)
		}
		for _, session := range sessions {
			c.sheds(session, "trips:1", tripRow(1, was))
		}
	})
}

func TestATicketOutlastsWhatKeepsItsCommit(t *testing.T) {
	type history struct {
		layout
		fault func(*shard)
	}
	variants(t, map[string]history{
		"a restart":         {solo, func(s *shard) { s.restart(s.Primary()) }},
		"a crash":           {solo, (*shard).crash},
		"a backend's crash": {solo, (*shard).crashBackend},
		"a failover":        {quorum, (*shard).failOver},
		"an upgrade":        {solo, func(s *shard) { check(s.t, s.Primary().Upgrade(s.t.Context())) }},
	}, func(t *testing.T, h history) {
		c := ticketed(t, h.layout)
		s := c.shards[0]
		c.start(h.nodes)
		c.awaitFresh()
		resolved := c.resume(c.ticketOf(s, 1, 1))
		c.reads(resolved.Get, "trips:1", tripRow(1, 1))
		earlier, last := resolved.Token(), c.ticketOf(s, 2, 1)
		h.fault(s)
		next := c.ticketOf(s, 3, 1)
		for range 2 {
			for i, ticket := range []string{earlier, last, next} {
				c.reads(c.resume(ticket).Get, tripKey(i+1), tripRow(i+1, 1))
			}
			c.replaceNodes()
		}
		c.sheds(c.resume(last), "trips:2", tripRow(2, 1))
	})
}

// useIDs commits some transactions, which get the ids that lost ones had.
func (s *shard) useIDs() {
	s.exec("DO $$ BEGIN FOR i IN 1..50 LOOP UPDATE trips SET rev = i WHERE id = 9; COMMIT; END LOOP; END $$")
}

func TestAFailoverThatLosesATicketsCommitIsReported(t *testing.T) {
	t.Parallel()
	c := ticketed(t, asyncPair)
	s := c.shards[0]
	c.start(1)
	c.awaitFresh()
	conn := pgtest.Connect(t, s.Primary().DSN)
	// The replica gets this ticket's mark, and not its commit.
	marked := c.ticketIn(conn, "BEGIN; "+setRevSQL(1, 1))
	survivor := c.ticketOf(s, 2, 1)
	s.cutOff()
	check(t, conn.PgConn().Exec(t.Context(), "COMMIT").Close())
	unmarked := c.ticketOf(s, 3, 1)
	s.failOver()
	c.awaitFresh()
	s.useIDs()
	c.isToldOnce(marked, "trips:1", tripRow(1, 0))
	c.isToldOnce(unmarked, "trips:3", tripRow(3, 0))
	c.reads(c.resume(survivor).Get, "trips:2", tripRow(2, 1))
}

func TestARestoreThatNobodyNotedIsReportedToATicket(t *testing.T) {
	t.Parallel()
	c := ticketed(t, solo)
	s := c.shards[0]
	survivor := c.ticketOf(s, 2, 1)
	prepared := c.ticketIn(pgtest.Connect(t, s.Primary().DSN), "BEGIN; "+setRevSQL(3, 1)+"; PREPARE TRANSACTION 'p'")
	restore := s.snapshot(s.Primary())
	s.exec("COMMIT PREPARED 'p'")
	loser := c.ticketOf(s, 1, 1)
	restore()
	s.exec(padding)
	s.crash()
	s.useIDs()
	c.start(1)
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	c.isToldOnce(prepared, "trips:3", tripRow(3, 0))
	c.reads(c.resume(survivor).Get, "trips:2", tripRow(2, 1))

	s.exec("COMMIT PREPARED 'p'")
	c.reads(c.resume(prepared).Get, "trips:3", tripRow(3, 1))
}

func TestADumpsRestoreIsReportedToATicket(t *testing.T) {
	variants(t, map[string][]string{"one table": {"--table=trips"}, "the database": nil}, func(t *testing.T, selection []string) {
		c := ticketed(t, solo)
		s := c.shards[0]
		c.start(1)
		c.ticketOf(s, 3, 1)
		restore := s.dump(selection...)
		loser := c.ticketOf(s, 1, 1)
		c.follows("trips:1", tripRow(1, 1))
		restore()
		later := c.ticketOf(s, 2, 1)
		c.follows("trips:1", tripRow(1, 0))
		for range 2 {
			c.isToldOnce(loser, "trips:1", tripRow(1, 0))
			c.reads(c.resume(later).Get, "trips:2", tripRow(2, 1))
			s.crash()
			c.replaceNodes()
		}
	})
}

func TestATicketFollowsItsRowsToAnotherShard(t *testing.T) {
	t.Parallel()
	c := ticketed(t, layout{shards: 2, settings: fourBuckets})
	to, from := c.shards[0], c.shards[1]
	survivor := c.ticketOf(from, 3, 1)
	restore := from.snapshot(from.Primary())
	loser := c.ticketOf(from, 1, 1)
	restore()
	last := c.ticketOf(from, 5, 1)
	c.start(2)
	c.warm("trips:7")
	to.asMover("UPDATE trips SET rev = 1 WHERE id IN (3, 5)")

	// This ticket has the epoch from before the take.
	conn := pgtest.Connect(t, to.Primary().DSN)
	early := c.ticketIn(conn, "BEGIN; SELECT freshet.ticket()")
	to.exec(from.release("{1,3}"))
	check(t, conn.PgConn().Exec(t.Context(), "UPDATE trips SET rev = 1 WHERE id = 7; COMMIT").Close())
	c.reads(c.resume(early).Get, "trips:7", tripRow(7, 1))

	judge := func() {
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		c.reads(c.resume(survivor).Get, "trips:3", tripRow(3, 1))
		c.reads(c.resume(last).Get, "trips:5", tripRow(5, 1))
	}
	judge()
	c.awaitEmptied(true)
	c.removeLastShard()
	c.replaceNodes()
	judge()
}

func TestASeizureIsReportedToATicket(t *testing.T) {
	t.Parallel()
	c := ticketed(t, layout{shards: 2, settings: fourBuckets})
	successor, lost := c.shards[0], c.shards[1]
	c.start(2)
	c.awaitFresh()
	c.remembers(1, origin.Tenure{Shard: 1, Epoch: 1})
	loser := c.ticketOf(lost, 1, 1)
	lost.Primary().Kill()
	c.withholds("trips:1", "")
	successor.exec("SELECT freshet.seize('{1,3}')")
	c.withholds("trips:1", "names the fix")
	successor.exec(c.remedy(0))
	c.follows("trips:1", tripRow(1, 0))
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}
