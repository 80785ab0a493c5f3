package e2e

import (
	"bytes"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/protocol"
)

// dump saves the whole database, and returns a function that restores it over itself.
func (s *shard) dump() (restore func(options ...string)) {
	installation, err := pgbin.Find()
	check(s.t, err)
	archive, err := installation.Command("pg_dump", "--format=custom", s.Primary().DSN).Output()
	check(s.t, err)
	return func(options ...string) {
		// One transaction that locks every table can deadlock with any query of two, and then changes nothing.
		eventually(s.t, func() error {
			command := installation.Command("pg_restore", append(options, "--clean", "--if-exists", "--dbname", s.Primary().DSN)...)
			command.Stdin = bytes.NewReader(archive)
			output, err := command.CombinedOutput()
			if err != nil && !bytes.Contains(output, []byte("deadlock detected")) {
				s.t.Fatalf("pg_restore: %v\n%s", err, output)
			}
			return err
		})
	}
}

// readersToken changes a row, and returns the token of a session that has only read it.
func (c *tier) readersToken(key string, id, rev int) string {
	session := c.resume("")
	eventually(c.T, func() error {
		c.shards[0].setRev(id, rev)
		c.reads(session.GetStrict, key, tripRow(id, rev))
		return complain(session.Token() != "", "the write settled before it was read")
	})
	return session.Token()
}

func TestADumpThatIsRestoredOverTheDatabaseIsReported(t *testing.T) {
	variants(t, map[string][]string{"at once": {"--single-transaction"}, "step by step": nil}, func(t *testing.T, options []string) {
		c := deploy(t, layout{nodes: 2})
		s := c.shards[0]
		restore := s.dump()
		losers := []string{c.tokenOf(s.Primary(), 1, 1)}
		c.follows("trips:1", tripRow(1, 1))
		s.restart(s.Primary())
		losers = append(losers, c.tokenOf(s.Primary(), 1, 2), c.readersToken("trips:1", 1, 3))
		restore(options...)
		c.follows("trips:1", tripRow(1, 0))
		kept := c.tokenOf(s.Primary(), 2, 1)

		for _, anew := range []bool{false, true} {
			if anew {
				c.awaitAccount(func(account protocol.Remains) bool {
					return slices.ContainsFunc(account.Runs, func(r protocol.Run) bool { return r.Restored.At != 0 })
				})
				c.replaceNodes()
			}
			for _, loser := range losers {
				c.isToldOnce(loser, "trips:1", tripRow(1, 0))
			}
			c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
		}
	})
}

func TestARestoreOfOneTableIsReported(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	s.exec("CREATE TABLE dumped (LIKE trips INCLUDING ALL); INSERT INTO dumped TABLE trips")
	loser := c.tokenOf(s.Primary(), 1, 1)
	s.exec("DROP TABLE trips; CREATE TABLE trips (LIKE dumped INCLUDING ALL); INSERT INTO trips TABLE dumped")
	c.follows("trips:1", tripRow(1, 0))
	knownbug.Expect(t, "U305", c.untold(c.resume(loser), "trips:1"))
}
