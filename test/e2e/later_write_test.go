package e2e

import (
	"strings"
	"testing"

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
	for _, part := range parts {
		if part.Seen() {
			c.Errorf("the read of %s turned token %s into %s", key, written, session.Token())
		}
	}
}

func TestAReadAfterADumpsRestoreDoesNotHideAnEarlierOnesLoss(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	restore := s.dump("--table=trips")
	// A read adds a part only if the row has just changed.
	sees := func(held string, id int) (next string) {
		eventually(t, func() error {
			s.setRev(id, 1)
			session := c.resume(held)
			_, err := session.GetStrict(t.Context(), tripKey(id))
			next = session.Token()
			key, _ := token.EncodeKey(nil, []byte(tripKey(id)))
			return complain(err == nil && strings.Contains(next, "."+string(key)), "the token is %q (%v)", next, err)
		})
		return next
	}
	earlier := sees("", 1)
	restore()
	c.isToldOnce(token.WithoutKeys(sees(earlier, 2)), "trips:1", tripRow(1, 0))
}
