package e2e

import (
	"errors"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// The write is of a run that no node knows.
func TestADatabaseThatIsMadeAnewWhileNoNodeRunsEndsEarlierTokens(t *testing.T) {
	variants(t, map[string]int{"with etcd": 2, "a lone node": 1}, func(t *testing.T, nodes int) {
		c, s := withCopy(t, solo)
		c.start(nodes)
		if nodes > 1 {
			c.awaitRuns(1)
			s.exec("COMMENT ON ROLE freshet IS NULL")
		}
		c.killNodes()
		s.restart(s.Primary())
		s.execIn("live", "UPDATE trips SET rev = 1")
		var loser string
		check(t, s.connect("live").QueryRow(t.Context(), "SELECT freshet.token('trips:1')").Scan(&loser))
		s.exec("DROP DATABASE live WITH (FORCE)")
		s.exec("CREATE DATABASE live")
		s.restart(s.Primary())
		s.execIn("live", tripsSchema+c.setupSQL(0))
		c.launch()
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	})
}

func TestADumpThatIsRestoredBetweenTwoSetUpsOfOneDatabaseEndsEarlierTokens(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	loser := c.tokenOf(s.Primary(), 1, 1)
	s.exec("DROP SCHEMA freshet CASCADE; DROP PUBLICATION freshet; DROP TABLE trips; " + tripsSchema + c.setupSQL(0))
	c.awaitNewerProof()
	c.follows("trips:1", tripRow(1, 0))
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}

func TestTheSetUpKeepsTheRestOfTheRolesComment(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	s.exec(`COMMENT ON ROLE freshet IS E'It''s \\ the cache.\nAsk us.'`)
	c.setUp(s)
	c.setUp(s)
	s.await(s.Primary(), `SELECT shobj_description('freshet'::regrole, 'pg_authid') ~ '^It''s \\ the cache.\nAsk us.\nFreshet[^\n]*: \d+$'`)
}

// A restore to another server does that, and so does a slip in the file.
func TestAStoreThatTheShardsURLOnceLedToIsAnotherStore(t *testing.T) {
	t.Parallel()
	c, former := prepare(t, solo), prepare(t, solo)
	own := c.shards[0]
	own.set(own.Primary(), "autovacuum", "off") // Until it is named, its ANALYZE would pass for a second primary's write.
	own.exec("UPDATE freshet.badge SET badge = 4096")
	former.shards[0].exec("UPDATE freshet.badge SET badge = 4097")
	c.shards[0] = former.shards[0]
	c.start(2)
	c.awaitRuns(1)
	c.shards[0] = own
	c.killNodes()
	c.launch()
	c.awaitFresh()
	written := former.tokenOf(former.shards[0].Primary(), 1, 1)
	_, alarm := c.answer(c.resume(written).Get, "trips:1")
	if !errors.Is(alarm, freshet.ErrWriteLost) {
		check(t, alarm)
	}

	c.killNodes()
	_, err := c.etcdClient().Delete(t.Context(), config.DefaultEtcdPrefix+"/past/remains/0/", clientv3.WithPrefix())
	check(t, err)
	c.launch()
	c.reads(c.resume(written).Get, "trips:1", tripRow(1, 0))
	knownbug.Expect(t, "UC3", alarm)
}

// copyRolesComment gives the statement that pg_dumpall would.
const copyRolesComment = "SELECT format('COMMENT ON ROLE freshet IS %L', shobj_description('freshet'::regrole, 'pg_authid'))"

func TestALoneNodeThatStartsOnAnotherServerEndsEarlierTokens(t *testing.T) {
	variants(t, map[string]bool{"with the old server's roles": true, "with new roles": false}, func(t *testing.T, copied bool) {
		c := prepare(t, solo)
		former := prepare(t, solo)
		s, old := c.shards[0], former.shards[0].Primary()
		loser := former.tokenOf(old, 1, 1)
		if copied {
			s.exec(pgtest.Value[string](t, old, copyRolesComment))
			c.setUp(s)
		}
		c.start(1)
		if copied {
			c.isToldOnce(loser, "trips:1", tripRow(1, 0))
			return
		}
		knownbug.Assumed(t, "H510", c.untold(c.resume(loser), "trips:1"))
	})
}

func TestAStoreWhoseRolesWereCopiedIsAnotherStore(t *testing.T) {
	t.Parallel()
	c, other := prepare(t, solo), prepare(t, solo)
	s, first := c.shards[0], other.shards[0]
	s.exec("UPDATE freshet.badge SET badge = 4096")
	first.exec("UPDATE freshet.badge SET badge = 4097")
	other.setUp(first)
	s.exec(pgtest.Value[string](t, first.Primary(), copyRolesComment))
	c.start(1)
	written := other.tokenOf(first.Primary(), 1, 1)
	_, alarm := c.answer(c.resume(written).Get, "trips:1")
	if !errors.Is(alarm, freshet.ErrWriteLost) {
		check(t, alarm)
	}

	s.exec("COMMENT ON ROLE freshet IS NULL")
	c.setUp(s)
	c.replaceNodes()
	c.reads(c.resume(written).Get, "trips:1", tripRow(1, 0))
	knownbug.Expect(t, "W603", alarm)
}
