package e2e

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/token"
)

// All tokens come from one connection, whose plans must follow each restore.
func TestAWriteAfterADumpsRestoreDoesNotHideAnEarlierOnesLoss(t *testing.T) {
	type restore struct {
		selection []string
		watched   bool
	}
	variants(t, map[string]restore{
		"one table": {[]string{"--table=trips"}, true}, "one table, with no node": {[]string{"--table=trips"}, false},
		"the database": {nil, true}, "the database, with no node": {nil, false},
	}, func(t *testing.T, r restore) {
		c := prepare(t, solo)
		s := c.shards[0]
		writer := pgtest.Connect(t, s.Primary().DSN)
		write := func(id, rev int) (text string) {
			s.setRev(id, rev)
			check(t, writer.QueryRow(t.Context(), "SELECT freshet.token($1)", tripKey(id)).Scan(&text))
			return text
		}
		if r.watched {
			c.start(1)
		}
		restore := s.dump(r.selection...)
		for rev := 1; rev <= 2; rev++ {
			loser := write(1, rev)
			restore()
			later := write(2, rev)
			if len(c.nodes) == 0 {
				c.start(1)
			}
			c.follows("trips:2", tripRow(2, rev))
			// That is what cookies and the browser's script keep.
			c.isToldOnce(token.WithoutKeys(loser+","+later), "trips:1", tripRow(1, 0))
			c.isToldOnce(token.Merge(loser, write(1, 7)), "trips:1", tripRow(1, 7))
			c.reads(c.resume(later).Get, "trips:2", tripRow(2, rev))
			c.knowsTheLogOf(write(2, 9), "trips:2", tripRow(2, 9))
		}
	})
}

func TestANoteOfARestoreIsEnoughToEndEarlierTokens(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	earlier := c.tokenOf(s.Primary(), 1, 1)
	s.exec("SELECT freshet.note_restore()")
	eventually(t, func() error { return c.untold(c.resume(earlier), "trips:1") })
	c.knowsTheLogOf(c.tokenOf(s.Primary(), 2, 1), "trips:2", tripRow(2, 1))
}

// One connection takes all the tickets.
func TestATicketDuringOrAfterARestoreDoesNotHideAnEarlierOnesLoss(t *testing.T) {
	variants(t, map[string]bool{"with a node": true, "with no node": false}, func(t *testing.T, watched bool) {
		c := prepare(t, solo)
		s := c.shards[0]
		writer, operator := pgtest.Connect(t, s.Primary().DSN), pgtest.Connect(t, s.Primary().DSN).PgConn()
		write := func(id, rev int) (text string) {
			check(t, writer.QueryRow(t.Context(), "UPDATE trips SET rev = $2 WHERE id = $1 RETURNING freshet.ticket()", id, rev).Scan(&text))
			return text
		}
		if watched {
			c.start(1)
		}
		for rev := 1; rev <= 2; rev++ {
			loser := write(1, rev)
			check(t, operator.Exec(t.Context(), "BEGIN; SELECT freshet.note_restore(); UPDATE trips SET rev = 0 WHERE id = 1").Close())
			during := write(2, rev)
			check(t, operator.Exec(t.Context(), "COMMIT").Close())
			after := write(3, rev)
			if len(c.nodes) == 0 {
				c.start(1)
			}
			c.reads(c.resume(after).Get, "trips:3", tripRow(3, rev))
			// A client keeps only the later of two acknowledged tickets that name one database.
			c.isToldOnce(during, "trips:1", tripRow(1, 0))
			c.isToldOnce(loser+","+after, "trips:1", tripRow(1, 0))
		}
	})
}

func TestATokenFromAfterARestoreOutlastsAnUpgrade(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	s.dump()()
	kept := c.tokenOf(s.Primary(), 1, 1)
	c.follows("trips:1", tripRow(1, 1))
	check(t, s.Primary().Upgrade(t.Context()))
	s.setRev(2, 1)
	c.follows("trips:2", tripRow(2, 1))
	c.reads(c.resume(kept).Get, "trips:1", tripRow(1, 1))
}

// knowsTheLogOf reads with a writer's token. A node that takes it for another log's waits for a new proof, and puts a part of its own in its place.
func (c *tier) knowsTheLogOf(written, key, want string) {
	c.Helper()
	session := c.resume(written)
	c.reads(session.Get, key, want)
	parts, err := token.Parse(nil, []byte(session.Token()))
	check(c.T, err)
	kept := slices.ContainsFunc(parts, func(p token.Part) bool { return p.Exact })
	if !kept && len(token.Seen(session.Token())) > 0 {
		c.Errorf("the read of %s turned token %s into %s", key, written, session.Token())
	}
}

func TestAReadAfterADumpsRestoreDoesNotHideAnEarlierOnesLoss(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	restore := c.shards[0].dump("--table=trips")
	earlier := c.seesNewRow("", 1)
	restore()
	c.isToldOnce(token.WithoutKeys(c.seesNewRow(earlier, 2)), "trips:1", tripRow(1, 0))
}

// seesNewRow returns a session's token once it has read a trip at revision 1. A read adds a part only if the row has just changed.
func (c *tier) seesNewRow(held string, id int) (next string) {
	eventually(c.T, func() error {
		c.shards[0].setRev(id, 1)
		session := c.resume(held)
		_, err := session.GetStrict(c.Context(), tripKey(id))
		next = session.Token()
		key, _ := token.EncodeKey(nil, []byte(tripKey(id)))
		return complain(err == nil && strings.Contains(next, "."+string(key)), "the token is %q (%v)", next, err)
	})
	return next
}

// The second read is sent without the first one's part, so only the client has both.
func TestTwoReadsThatOverlapAcrossADumpsRestoreHideNoLoss(t *testing.T) {
	variants(t, map[string][]string{"one table": {"--table=trips"}, "the database": nil}, func(t *testing.T, selection []string) {
		c := deploy(t, solo)
		s := c.shards[0]
		restore := s.dump(selection...)
		var later string
		for range 2 {
			earlier := c.seesNewRow("", 1)
			restore()
			c.follows("trips:1", tripRow(1, 0))
			later = c.seesNewRow("", 2)
			c.isToldOnce(token.WithoutKeys(earlier+","+later), "trips:1", tripRow(1, 0))
			c.reads(c.resume(later).Get, "trips:2", tripRow(2, 1))
		}
		s.setRev(3, 1)
		c.stopAllNodes()
		s.restart(s.Primary())
		c.launch()
		c.follows("trips:3", tripRow(3, 1))
		c.reads(c.resume(later).Get, "trips:2", tripRow(2, 1))
	})
}

func TestTwoLentQueriesThatOverlapAcrossADumpsRestoreHideNoLoss(t *testing.T) {
	t.Parallel()
	_, s, gone := withoutNodes(t, asyncPair)
	b := pgxBorrower(t, gone, balancerOf(t, s.Primary()), balancerOf(t, s.Members[1]))
	restore := s.dump()
	var earlier, later string
	writeBusyRow(t, s.Primary(), 2)
	b.onReplica(&earlier, 2)
	restore("--single-transaction")
	writeBusyRow(t, s.Primary(), 1)
	eventually(t, func() error {
		later = ""
		trip, err := b.read(&later)
		return errors.Join(err, complain(err != nil || *trip == busyTrip{1, 1, 1, true}, "got %v", trip))
	})
	both := token.WithoutKeys(earlier + "," + later)
	b.gets(&both, "lost", "1")
	b.gets(&later, "1")
}

func TestAWriteAfterAParallelRestoreDoesNotHideAnEarlierOnesLoss(t *testing.T) {
	variants(t, map[string]bool{"by a superuser": false, "whose tokens cannot name the database": true}, func(t *testing.T, unnamed bool) {
		c := prepare(t, solo)
		s := c.shards[0]
		if unnamed {
			s.exec("CREATE ROLE humble; REVOKE EXECUTE ON FUNCTION pg_control_system FROM PUBLIC; GRANT USAGE ON SCHEMA freshet TO humble; ALTER FUNCTION freshet.database_id OWNER TO humble")
		}
		c.start(1)
		installation, err := pgbin.Find()
		check(t, err)
		archive := filepath.Clean(s.Primary().DataDir) + ".dump"
		check(t, installation.Command("pg_dump", "--format=custom", "--file", archive, s.Primary().DSN).Run())
		for rev := 1; rev <= 2; rev++ {
			loser := c.tokenOf(s.Primary(), 1, rev)
			output, err := installation.Command("pg_restore", "--jobs=4", "--clean", "--if-exists", "--dbname", s.Primary().DSN, archive).CombinedOutput()
			check(t, complain(err == nil, "pg_restore: %v\n%s", err, output))
			later := c.tokenOf(s.Primary(), 2, rev)
			c.follows("trips:2", tripRow(2, rev))
			c.isToldOnce(token.WithoutKeys(loser+","+later), "trips:1", tripRow(1, 0))
			c.reads(c.resume(later).Get, "trips:2", tripRow(2, rev))
			c.knowsTheLogOf(c.tokenOf(s.Primary(), 2, 9), "trips:2", tripRow(2, 9))
		}
	})
}
