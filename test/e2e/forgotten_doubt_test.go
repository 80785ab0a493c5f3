package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"os/exec"
)

func TestALossThatANodeReportedOutlastsTheRestartsOfNodeAndServer(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	s := c.addShard(layout{schema: "SELECT"})
	server := s.Primary()
	first, second := server.DataDir+".first", server.DataDir+".second"
	check(t, server.Stop(t.Context()))
	for _, image := range []string{first, second} {
		output(t, exec.Command("cp", "-a", server.DataDir, image))
	}
	check(t, server.Start(t.Context()))
	rebuild := func(image string, restore func(...string)) {
		s.restoreFrom(image, server)
		restore()
		c.setUp(s)
	}
	s.exec(tripsSchema)
	c.setUp(s)
	rebuild(first, s.dump())
	c.etcd = fmt.Sprintf("etcd: {endpoints: ['http://%s']}\n", c.startEtcd())
	c.start(1)
	c.reads(c.resume(c.tokenOf(server, 2, 1)).Get, "trips:2", tripRow(2, 1))

	// A dump has the record of a write that falls within it, but not the row.
	dumping := pgtest.Connect(t, server.DSN)
	check(t, dumping.PgConn().Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ").Close())
	var snapshot string
	check(t, dumping.QueryRow(t.Context(), "SELECT pg_export_snapshot()").Scan(&snapshot))
	s.exec("CREATE TABLE lead AS SELECT generate_series(1, 20000)") // The restore must end short of the token.
	loser := c.tokenOf(server, 1, 1)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
	rebuild(second, s.dump("--snapshot="+snapshot))
	time.Sleep(bound) // The restore need not show sooner.
	c.follows("trips:1", tripRow(1, 0))
	check(t, c.untold(c.resume(loser), "trips:1"))
	time.Sleep(6 * time.Second) // for etcd's account

	c.stopAllNodes()
	s.exec(padding)
	s.exec("CHECKPOINT")
	time.Sleep(bound) // A node that ran on would see the log pass the token.
	check(t, server.Stop(t.Context()))
	check(t, server.Start(t.Context()))
	c.launch()
	c.follows("trips:1", tripRow(1, 0))
	check(t, c.untold(c.resume(loser), "trips:1"))
}

func TestAnUncheckedPartitionIsStillDoubtedAfterPgUpgrade(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	c.settings = oddAndEven.settings
	for range 2 {
		c.addShard(layout{schema: "CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint) PARTITION BY RANGE (id)"})
	}
	for _, s := range c.shards {
		s.exec(asOwner + "CREATE TABLE part PARTITION OF trips DEFAULT;" + c.setupSQL(s.number))
	}
	even := c.shards[0]
	even.exec("INSERT INTO trips VALUES (2, 0)")
	c.start(1)
	c.reads(c.client.GetStrict, "trips:101", absent)
	even.exec("ALTER TABLE trips DETACH PARTITION part; INSERT INTO part VALUES (101, 0); ALTER TABLE trips ATTACH PARTITION part DEFAULT")
	if even.Primary().Exec(t.Context(), "SELECT freshet.publish()") == nil {
		t.Fatal("another shard's row passed the check")
	}
	notAbsent := func() error {
		row, err := c.client.GetStrict(t.Context(), "trips:101")
		return complain(err != nil || string(row) != absent, "trips:101 exists, and reads as absent")
	}
	eventually(t, notAbsent)

	check(t, even.Primary().Upgrade(t.Context()))
	c.reads(c.client.GetStrict, "trips:2", tripRow(2, 0))
	for end := time.Now().Add(bound); time.Now().Before(end); {
		check(t, notAbsent())
	}
	c.withholds("trips:101", "SELECT freshet.publish()")
	even.asMover("DELETE FROM trips WHERE id = 101")
	even.exec("SELECT freshet.publish()")
	c.reads(c.client.GetStrict, "trips:101", absent)
}
