package e2e

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

// The new log grows past the token, and has a record of its own there.
func TestAWriteThatARollbackWithMemoryDiscardedIsReported(t *testing.T) {
	variants(t, map[string]bool{"by a node that saw that": true, "by a new node": false}, func(t *testing.T, seen bool) {
		c := prepare(t, solo)
		s := c.shards[0]
		s.pinStart()
		restore := s.setAside()
		if seen {
			c.start(1)
		}
		s.exec(padding)
		loser := c.tokenOf(s.Primary(), 1, 1)
		if seen {
			c.follows("trips:1", tripRow(1, 1))
		}
		restore()
		if seen {
			c.follows("trips:1", tripRow(1, 0))
		}
		s.exec(padding + "; DROP TABLE padding; " + padding)
		c.tokenOf(s.Primary(), 2, 1)
		if !seen {
			c.start(1)
			knownbug.Assumed(t, "rolled-back-token", c.untold(c.resume(loser), "trips:1"))
		}
		c.follows("trips:2", tripRow(2, 1))
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		t.Run("and a new write is not", func(t *testing.T) {
			_, err := c.answer(c.resume(c.tokenOf(s.Primary(), 4, 1)).Get, "trips:4")
			knownbug.Expect(t, "rolled-back-token", err)
		})

		for range 2 {
			s.exec(switchFile)
		}
		c.reads(c.resume(c.tokenOf(s.Primary(), 3, 1)).Get, "trips:3", tripRow(3, 1))
	})
}

// The node has known the run for only a moment, and first sees it again once the new log is the longer.
func TestAReadThatARollbackWithMemoryDiscardedIsReportedOnce(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	s.pinStart()
	c.start(1)
	for rev := 1; rev < 5; rev += 2 {
		c.nodes[0].Pause()
		restore := s.setAside()
		c.nodes[0].Resume()
		loser := c.readersToken("trips:1", 1, rev)
		c.awaitNewerProof()

		c.nodes[0].Pause()
		restore()
		s.exec(padding + "; DROP TABLE padding")
		time.Sleep(bound) // No machine is back at once.
		c.nodes[0].Resume()
		c.isToldOnce(loser, "trips:1", tripRow(1, rev-1))

		reader := c.readersToken("trips:1", 1, rev+1)
		c.reads(c.resume(reader).Get, "trips:1", tripRow(1, rev+1))
	}
}
