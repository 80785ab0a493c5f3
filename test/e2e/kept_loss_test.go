package e2e

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// Only the database's notes tell the node of the write's run.
func TestAReadOfAnotherKeyKeepsASeizedWriteInTheToken(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	home, away := c.shards[0], c.shards[1]
	loser := c.tokenOf(home.Primary(), 4, 1)
	home.restart(home.Primary())
	home.release("{0}")
	away.exec("SELECT freshet.seize('{0}', 2)")
	kept := c.tokenOf(home.Primary(), 2, 1)
	c.start(1)
	session, later := c.resume(loser), c.resume(kept)
	c.follows("trips:4", tripRow(4, 0))
	eventually(t, func() error {
		c.reads(later.Get, "trips:2", tripRow(2, 1))
		return complain(later.Token() == "", "the token is still %q", later.Token())
	})
	c.reads(session.Get, "trips:2", tripRow(2, 1))
	c.isToldOnce(session.Token(), "trips:4", tripRow(4, 0))
}

func TestARestoreOfAllShardsToBeforeABucketsFirstMoveIsReported(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	home, away := c.shards[0], c.shards[1]
	restoreHome, restoreAway := home.snapshot(home.Primary()), away.snapshot(away.Primary())
	away.exec(home.release("{0}"))
	losers := []string{c.tokenOf(away.Primary(), 4, 1), pgtest.Value[string](t, away.Primary(), "SELECT freshet.token()")}
	restoreHome()
	restoreAway()
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	for _, loser := range losers {
		c.isToldOnce(loser, "trips:4", tripRow(4, 0))
	}
}

func TestASeizureDoesNotConcernAReferenceTable(t *testing.T) {
	t.Parallel()
	c := prepare(t, withCities)
	away, home := c.shards[0], c.shards[1]
	home.exec("INSERT INTO trips VALUES (1, 0)")
	tokens := pgtest.Value[[]string](t, home.Primary(), "SELECT ARRAY[freshet.token(), freshet.token('cities:oslo')]")
	home.release("{1}")
	away.exec("SELECT freshet.seize('{1}', 2)")
	c.start(1)
	c.follows("trips:1", absent)
	c.follows("cities:oslo", `{"name":"oslo","rev":0}`)
	for _, token := range tokens {
		c.reads(c.resume(token).Get, "cities:oslo", `{"name":"oslo","rev":0}`)
	}
	c.reads(c.resume(tokens[1]).Get, "trips:1", absent)
	c.isToldOnce(tokens[0], "trips:1", absent)
}
