package e2e

import (
	"errors"
	"iter"
	"strings"
	"testing"

	"github.com/freshet/freshet"
)

// threeAsyncPairs put trip N on shard N.
var threeAsyncPairs = layout{shards: 3, store: asyncPair.store, acks: asyncPair.acks, settings: "routing: {by: modulo}", schema: emptyTrips}

// doomed writes a version that the shard's replica lacks. Lose then fails over.
func (c *tier) doomed(id int) (held string, lose func()) {
	s := c.shards[id]
	s.exec("INSERT INTO trips VALUES ($1, 0)", id)
	check(c.T, s.CatchUp(c.Context()))
	heal := s.cutOff()
	return c.tokenOf(s.Primary(), id, 1), func() {
		s.Primary().Kill()
		heal()
		check(c.T, s.Promote(c.Context(), s.Members[1]))
		c.follows(tripKey(id), tripRow(id, 0))
	}
}

func (c *tier) hearsOfALoss(session *freshet.Session, id int) {
	c.Helper()
	row, err := c.answer(session.Get, tripKey(id))
	check(c.T, complain(errors.Is(err, freshet.ErrWriteLost), "got %s (%v), want to hear of a loss", row, err))
	c.reads(session.Get, tripKey(id), tripRow(id, 0))
}

func TestAWatchBringsNoLostWriteBackToItsSession(t *testing.T) {
	t.Parallel()
	c := deploy(t, threeAsyncPairs)
	first, loseFirst := c.doomed(0)
	second, loseSecond := c.doomed(1)
	c.shards[2].exec("INSERT INTO trips VALUES (2, 0)")
	session := c.resume(first + "," + second)
	w := c.watch(session, "trips:2")
	eventually(t, func() error { return w.has(tripRow(2, 0)) })
	loseFirst()
	loseSecond()
	c.hearsOfALoss(session, 0)
	c.hearsOfALoss(session, 1)

	c.shards[2].setRev(2, 1)
	eventually(t, func() error { return w.has(tripRow(2, 1)) })
	c.reads(session.Get, "trips:0", tripRow(0, 0))
	c.reads(session.Get, "trips:1", tripRow(1, 0))
}

func TestAWatchThatStartsAgainHearsOfTheLossOfItsRow(t *testing.T) {
	t.Parallel()
	c := deploy(t, threeAsyncPairs)
	first, loseFirst := c.doomed(0)
	second, loseSecond := c.doomed(1)
	session := c.resume(first + "," + second)
	next, stop := iter.Pull2(session.Watch(t.Context(), "trips:1"))
	defer stop()
	until := func(wanted func(freshet.Row, error) bool) {
		t.Helper()
		for row, err, _ := next(); !wanted(row, err); row, err, _ = next() {
			check(t, complain(errors.Is(err, freshet.ErrNotCurrent), "the watch gave %s (%v)", row, err))
		}
	}
	until(func(row freshet.Row, _ error) bool { return string(row) == tripRow(1, 1) })
	loseFirst()
	c.hearsOfALoss(session, 0)
	c.shards[1].setRev(1, 2)
	until(func(_ freshet.Row, err error) bool { return err != nil && strings.Contains(err.Error(), "read again") })

	loseSecond()
	c.hearsOfALoss(session, 1)
	until(func(_ freshet.Row, err error) bool { return errors.Is(err, freshet.ErrWriteLost) })
	until(func(row freshet.Row, _ error) bool { return string(row) == tripRow(1, 0) })
}
