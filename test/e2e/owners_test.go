package e2e

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/node/admin"
)

const fourBuckets = "routing: {by: modulo, buckets: 4, initial_shards: 2}"

// remembers waits until etcd, if there is one, has heard of a bucket's owner.
func (c *tier) remembers(bucket int, want origin.Tenure) {
	c.Helper()
	c.awaitOwner(bucket, func(seen origin.Owner) bool { return seen.Served == want })
}

func (c *tier) awaitOwner(bucket int, condition func(origin.Owner) bool) {
	c.Helper()
	file, err := config.Load(c.nodes[0].file)
	check(c.T, err)
	eventually(c.T, func() error {
		owners, err := cluster.InspectOwners(c.Context(), file.Etcd)
		return complain(file.Etcd == nil || bucket < len(owners.Buckets) && condition(owners.Buckets[bucket]), "etcd has %v, %v", owners, err)
	})
}

// neverServes is like withholds, and fails if the key is answered before that.
func (c *tier) neverServes(key, reason string) {
	c.Helper()
	eventually(c.T, func() error {
		row, err := c.client.Get(c.Context(), key)
		if err == nil {
			c.Fatalf("%s gives %q", key, row)
		}
		return complain(strings.Contains(err.Error(), reason), "%s gives %v", key, err)
	})
}

// remedy returns the SQL that the status gives for a shard's buckets.
func (c *tier) remedy(shard int) (sql string) {
	c.Helper()
	c.awaitStatus(func(status admin.Status) error {
		sql = regexp.MustCompile(`SELECT freshet.seize.*confirm\(\)`).FindString(strings.Join(status.Shards[shard].Problems, "\n"))
		return complain(sql != "", "no remedy in %q", status.Shards[shard].Problems)
	})
	return sql
}

func TestARestoredShardsOldClaimIsNotServedWhileTheOwnerIsDown(t *testing.T) {
	variants(t, map[string]int{"without etcd": 1, "with etcd": 2}, func(t *testing.T, nodes int) {
		c := prepare(t, layout{shards: 2, settings: fourBuckets})
		old, owner := c.shards[0], c.shards[1]
		restore := old.snapshot(old.Members...)
		c.start(nodes)
		c.awaitFresh()
		owner.exec(old.release("{0}"))
		owner.setRev(4, 1)
		c.follows("trips:4", tripRow(4, 1))
		c.remembers(0, origin.Tenure{Shard: 1, Epoch: 3})
		c.awaitTripwire()

		owner.Primary().Kill()
		restore()
		c.restartNodes()
		c.withholds("trips:4", "freshet status names the fix")
		if nodes > 1 {
			if out, err := c.attempt(c.nodes[0], "doctor"); err == nil || !strings.Contains(out, "no newer than the last release") {
				t.Errorf("freshet doctor: %v: %s", err, out)
			}
		}

		// The operator gives the owner up for lost.
		old.exec(c.remedy(0))
		c.follows("trips:4", tripRow(4, 0))
		c.follows("trips:2", tripRow(2, 0))
	})
}

func TestNodesThatStartWhileAShardIsDownServeTheOthers(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	c.shards[1].Primary().Kill()
	c.start(1)
	c.follows("trips:2", tripRow(2, 0))
}

func TestAShardThatIsAddedAgainDoesNotClaimTheBucketsThatLeftIt(t *testing.T) {
	t.Parallel()
	l := layout{shards: 2, settings: fourBuckets}
	c := prepare(t, l)
	first := c.shards[0]
	first.exec(c.shards[1].release("{1,3}"))
	first.setRev(1, 1)
	c.shards = c.shards[:1]

	added := c.addShard(l)
	c.setUp(added)
	added.exec(first.release("{0}"))
	added.setRev(4, 1)
	c.settings = strings.Replace(fourBuckets, "4", "8", 1)
	c.setUp(first)
	c.setUp(added)
	c.start(1)
	c.follows("trips:1", tripRow(1, 1))
	c.follows("trips:4", tripRow(4, 1))
}

func TestDoctorNamesTheFixForAClaimAtTheEpochOfARelease(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: fourBuckets})
	c.shards[0].release("{0}")
	c.shards[1].exec("SELECT freshet.seize('{0}'); UPDATE trips SET rev = 1 WHERE id % 4 = 0")
	const fix = "SELECT freshet.seize(ARRAY[0], 2)"
	if out, err := c.attempt(c.nodes[0], "doctor"); err == nil || !strings.Contains(out, fix) {
		t.Errorf("freshet doctor: %v: %s", err, out)
	}
	c.shards[1].exec(fix)
	c.follows("trips:4", tripRow(4, 1))
}

func TestAWriteThatWasLostWithATakeIsReportedAfterTheMoveIsAbandoned(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	from, to := c.shards[0], c.shards[1]
	restore := to.snapshot(to.Members...)
	c.start(1)
	c.awaitFresh()
	to.exec(from.release("{0}"))
	byKey, byShard := c.client.NewSession(), c.client.NewSession()
	to.write(byKey, "UPDATE trips SET rev = 1 WHERE id = 4", "trips:4")
	to.write(byShard, "UPDATE trips SET rev = 2 WHERE id = 4")
	restore()
	from.exec("SELECT freshet.seize('{0}')")
	c.follows("trips:4", tripRow(4, 0))
	for _, session := range []*freshet.Session{byKey, byShard} {
		if row, err := c.answer(session.Get, "trips:4"); !errors.Is(err, freshet.ErrWriteLost) {
			t.Errorf("got %q, %v; want a report of the loss", row, err)
		}
	}
}

// To a node, this is like a restart of the old shard with no move at all, after which it must serve.
func TestAMoveAndARestoreThatNoNodeSawAreNoticed(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	old, owner := c.shards[0], c.shards[1]
	restore := old.snapshot(old.Members...)
	c.start(2)
	c.remembers(0, origin.Tenure{Shard: 0, Epoch: 1})
	c.killNodes()
	owner.exec(old.release("{0}"))
	owner.setRev(4, 1)
	owner.Primary().Kill()
	restore()
	c.launch()
	c.withholds("trips:4", "while no node followed it")
	old.release("{0}")
	old.exec("SELECT freshet.confirm()")
	c.follows("trips:2", tripRow(2, 0))
}

func TestAMoveAndARestoreWhileTheNodesWereFrozenAreNoticed(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	old, owner := c.shards[0], c.shards[1]
	restore := old.snapshot(old.Members...)
	c.start(1)
	c.awaitFresh()
	c.nodes[0].Pause()
	owner.exec(old.release("{0}"))
	owner.setRev(4, 1)
	owner.Primary().Kill()
	restore()
	c.nodes[0].Resume()
	c.neverServes("trips:4", "while no node followed it")
	old.release("{0}")
	old.exec("SELECT freshet.confirm()")
	c.follows("trips:2", tripRow(2, 0))
}

func TestATemplateCopyFromBeforeAMoveIsNotTakenForTheSameRun(t *testing.T) {
	variants(t, map[string]int{"without etcd": 1, "with etcd": 2}, func(t *testing.T, nodes int) {
		c := prepare(t, layout{shards: 2, settings: fourBuckets})
		old, owner := c.shards[0], c.shards[1]
		conn := pgtest.Connect(t, inDatabase(t, old.Primary().DSN, "template1"))
		run := func(sql string) {
			eventually(t, func() error {
				_, err := conn.Exec(t.Context(), sql)
				return err
			})
		}
		run("CREATE DATABASE backup TEMPLATE postgres")
		c.start(nodes)
		c.awaitFresh()
		c.remembers(0, origin.Tenure{Shard: 0, Epoch: 1})
		c.killNodes()
		owner.exec(old.release("{0}"))
		owner.setRev(4, 1)
		owner.Primary().Kill()
		run("DROP DATABASE postgres WITH (FORCE)")
		run("ALTER DATABASE backup RENAME TO postgres")
		c.launch()
		c.neverServes("trips:4", "names the fix")
		old.release("{0}")
		old.exec("SELECT freshet.confirm()")
		c.follows("trips:2", tripRow(2, 0))
	})
}

func TestASetUpThatIsDroppedAndMadeAgainAtOnceIsNoticed(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{settings: "routing: {by: modulo, buckets: 4}"})
	added := c.addShard(solo)
	c.setUp(added)
	c.settings = "routing: {by: modulo, buckets: 4, initial_shards: 1}"
	c.start(1)
	c.withholds("trips:1", "two shards say that they own")
	added.exec("SET freshet.mover = on; BEGIN; DROP SCHEMA freshet CASCADE; " + c.setupSQL(1))
	c.follows("trips:1", tripRow(1, 0))
}
