package e2e

import (
	"cmp"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
)

const withNext = tripsSchema + "CREATE TABLE next (LIKE trips INCLUDING ALL); INSERT INTO next SELECT id, 7 FROM trips;"

// boot starts a node with its file as it is.
func (c *tier) boot(n *node) {
	n.Process = c.spawn(n.name, exec.Command(binary(c.T), "node", "--config", n.file))
}

// run is boot, and waits until the node is ready.
func (c *tier) run(n *node) {
	c.boot(n)
	eventually(c.T, n.ready)
}

func TestARolloutThatDropsOutBringsTheMemberBack(t *testing.T) {
	t.Parallel()
	c := deploy(t, async)
	replica := c.shards[0].Replicas()[1].Name
	isOut := func(want bool) {
		t.Helper()
		eventually(t, func() error {
			status, err := c.attempt(c.nodes[0], "status")
			return cmp.Or(err, complain(strings.Contains(status, "(out)") == want, "the status is:\n%s", status))
		})
	}
	for _, n := range c.nodes {
		text, err := os.ReadFile(n.file)
		check(t, err)
		c.writeFile(n.name+".yaml", strings.Replace(string(text), "name: "+replica+",", "out: true, name: "+replica+",", 1))
		c.prints("", n, "reload")
	}
	isOut(true)
	c.replaceOldest("second0")
	c.replaceOldest("second1")
	isOut(false)
	c.awaitFresh()
}

// movedTable returns two nodes, of which the second still has the file from before trips came to stand for another relation.
func movedTable(t *testing.T) *tier {
	c := prepare(t, layout{schema: withNext, tables: "trips, next"})
	c.tables = "trips"
	c.start(2)
	c.awaitFresh()
	c.tables = "{name: trips, relation: next}"
	c.configure(c.nodes[0])
	c.command("reload")
	c.awaitReply(c.nodes[1], "trips:1", tripRow(1, 7))
	return c
}

func TestARestartWithAStaleFileBringsBackNoRelation(t *testing.T) {
	t.Parallel()
	c := movedTable(t)
	stale := c.nodes[1]
	stale.Stop(syscall.SIGTERM, patience)
	c.tables, c.settings = "trips", "origin_limit: 700"
	c.configure(stale)
	c.run(stale)
	c.client = c.connect()
	c.follows("trips:1", tripRow(1, 7))
	c.prints("freshet reload --publish", stale, "status")
}

func TestAStaleFileThatFoundsTheClusterAnewIsNotServedBesideANewerOne(t *testing.T) {
	t.Parallel()
	c := movedTable(t)
	current, stale := c.nodes[0], c.nodes[1]
	for _, n := range c.nodes {
		n.Stop(syscall.SIGTERM, patience)
	}
	_, err := c.etcdClient().Delete(t.Context(), "/freshet/", clientv3.WithPrefix())
	check(t, err)
	c.run(stale)
	c.run(current)
	for _, n := range c.nodes {
		c.awaitReply(n, "trips:1", "freshet reload --publish")
		c.prints("contradicts the cluster's settings", n, "status")
		c.refuses(overRESP(n.addr), "trips:1", bound/2)
	}
	c.prints("took", current, "reload", "--publish")
	c.awaitReply(stale, "trips:1", tripRow(1, 7))
	c.awaitFresh()
}

func (c *tier) etcdClient() *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{strings.Split(c.etcd, "'")[1]}})
	check(c.T, err)
	c.Cleanup(func() { _ = client.Close() })
	return client
}

func TestAStaleNodeThatFindsEtcdEmptyWaitsForTheRunningOnes(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{schema: withNext, tables: "trips, next"})
	c.tables = "trips"
	w := startSeverable(c)
	stale, running := c.nodes[0], c.nodes[1]
	text, err := os.ReadFile(running.file)
	check(t, err)
	c.writeFile(running.name+".yaml", strings.Replace(string(text), "[trips]", "[{name: trips, relation: next}]", 1))
	c.prints("took", running, "reload")
	c.awaitReply(running, "trips:1", tripRow(1, 7))

	mend := w.etcdValve.Shut()
	stale.Kill()
	_, err = c.etcdClient().Delete(t.Context(), "/freshet/", clientv3.WithPrefix())
	check(t, err)
	began := time.Now()
	stale.Process = c.spawn(stale.name, exec.Command(binary(t), "node", "--config", stale.file))
	for reply := ""; time.Since(began) < 4*time.Second; time.Sleep(10 * time.Millisecond) {
		if reply == tripRow(1, 0) {
			t.Fatal("the node serves its old file's relation")
		}
		row, _ := overRESP(stale.addr)(t.Context(), "trips:1")
		reply = string(row)
	}
	mend()
	c.awaitReply(stale, "trips:1", tripRow(1, 7))
}

func TestANodeThatSleptThroughADropServesNothingThoughNoOtherIsLeftToTellIt(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	w := startSeverable(c)
	first, sleeper := c.nodes[0], c.nodes[1]
	c.warm("trips:1")
	mend := w.etcdValve.Shut()
	w.peerValve.Shut()
	sleeper.Pause()
	c.awaitLapse(sleeper)
	eventually(t, func() error {
		_, err := c.attempt(first, "drop", "--table", "trips")
		return err
	})
	first.Kill()
	time.Sleep(bound) // which the drop need not have waited for, if the sleeper had been removed
	sleeper.Resume()
	c.refuses(overRESP(sleeper.addr), "trips:1", 2*bound)
	mend()
	c.awaitReply(sleeper, "trips:1", tripRow(1, 0))
	eventually(t, func() error {
		var status admin.Status
		if err := sleeper.fetch("/v1/status", &status); err != nil {
			return err
		}
		return complain(status.Shards[0].Resets > 0, "the node has dropped nothing")
	})
}

func TestAStaleFounderIsNotServedBesideANewFileThatListsAnotherPrimary(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{store: pgtest.Options{Replicas: 1, Async: true}})
	s := c.shards[0]
	all, successor := s.listed, s.Members[1]
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	pgtest.Exec(t, successor, admitByHand)
	pgtest.Exec(t, successor, "UPDATE trips SET rev = 1 WHERE id = 1")
	c.plan(2)
	stale, current := c.nodes[0], c.nodes[1]
	s.listed = all[:1]
	c.configure(stale)
	c.run(stale)
	s.listed = all
	c.configure(current)
	c.run(current)
	for _, n := range c.nodes {
		c.awaitReply(n, "trips:1", "freshet reload --publish")
	}
}

func TestAFirstRolloutThatGivesThePrimaryAnotherAddressStopsNoRead(t *testing.T) {
	t.Parallel()
	c := deploy(t, async)
	s := c.shards[0]
	s.listed[0].url = c.divert(s.listed[0].url, nil)
	added := c.newNode("second")
	eventually(t, added.ready)
	c.awaitReply(added, "trips:1", tripRow(1, 0))
}
