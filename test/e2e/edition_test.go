package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/node/admin"
)

// severable is a cluster whose second node can be cut off from etcd, and whose nodes can be from each other.
type severable struct {
	*tier
	etcdValve, peerValve relay.Valve
}

func (c *tier) through(upstream string, valve *relay.Valve) string {
	between, err := relay.Listen(c.freeAddr(), relay.To(upstream, valve))
	check(c.T, err)
	c.Cleanup(between.Close)
	return between.Addr()
}

func startSeverable(c *tier) *severable { return startSeverableOf(c, 2) }

func startSeverableOf(c *tier, nodes int) *severable {
	w := &severable{tier: c}
	c.plan(nodes)
	direct := c.etcd
	etcdAddr := strings.TrimPrefix(strings.Split(direct, "'")[1], "http://")
	for i, n := range c.nodes {
		c.etcd = direct
		if n.settings = fmt.Sprintf("peer_advertise: %s\n", c.through(n.peer, &w.peerValve)); i == 1 {
			c.etcd = strings.Replace(direct, etcdAddr, c.through(etcdAddr, &w.etcdValve), 1)
		}
		c.configure(n)
		n.Process = c.spawn(n.name, exec.Command(binary(c.T), "node", "--config", n.file))
	}
	c.etcd = direct
	c.awaitStatus(func(status admin.Status) error {
		return complain(len(status.Nodes) == nodes, "nodes: %v", status.Nodes)
	})
	c.awaitFresh()
	c.client = c.connect()
	return w
}

// awaitReply waits until a node's reply to a GET, be it a row or an error, has some text.
func (c *tier) awaitReply(n *node, key, want string) {
	c.Helper()
	eventually(c.T, func() error {
		reply, err := call(n.addr, "GET", key)
		return complain(strings.Contains(fmt.Sprint(reply, err), want), "%s answers %v, %v", n.name, reply, err)
	})
}

// awaitOutdated waits until a node refuses reads, and it and its status say why.
func (c *tier) awaitOutdated(n *node) {
	c.Helper()
	c.awaitReply(n, "trips:1", "has missed a change")
	c.awaitUnwelcome(n)
}

func (c *tier) awaitUnwelcome(n *node) {
	c.Helper()
	eventually(c.T, func() error {
		var status admin.Status
		return cmp.Or(n.fetch("/v1/status", &status), complain(strings.Contains(status.Unwelcome, "has missed a change"), "the status is %+v", status))
	})
}

func TestANodeThatMissesAReloadServesNothingAndFeedsNoOther(t *testing.T) {
	variants(t, map[string]bool{"without etcd": false, "without any node": true}, func(t *testing.T, alone bool) {
		c := prepare(t, layout{schema: withNext, tables: "trips, next"})
		w := startSeverable(c)
		inTouch, cutOff := c.nodes[0], c.nodes[1]
		c.warm("trips:1")
		mend := []func(){w.etcdValve.Shut()}
		if alone {
			mend = append(mend, w.peerValve.Shut())
		}
		c.tables = "{name: trips, relation: next}"
		c.configure(inTouch)
		c.command("reload")
		for id := range 3 {
			for _, n := range c.nodes {
				if reply, _ := call(n.addr, "GET", tripKey(id)); strings.Contains(fmt.Sprint(reply), `"rev":0`) {
					t.Errorf("once the reload has ended, %s answers %v", n.name, reply)
				}
			}
		}
		c.awaitReply(inTouch, "trips:1", tripRow(1, 7))
		c.awaitOutdated(cutOff)
		if reply, err := http.Get("http://" + cutOff.http + "/readyz"); err != nil || reply.Body.Close() != nil || reply.StatusCode == http.StatusOK {
			t.Errorf("the node that serves nothing is ready: %v", err)
		}
		eventually(t, func() error {
			var status admin.Status
			return cmp.Or(inTouch.fetch("/v1/status", &status), complain(len(status.Nodes) == 1, "clients are still sent to %v", status.Nodes))
		})
		for _, undo := range mend {
			undo()
		}
		c.awaitReply(cutOff, "trips:1", tripRow(1, 7))
		c.awaitFresh()
	})
}

func TestARemovedKeeperThatStillReachesTheStoreLetsGoOfTheLimit(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	w, s := startSeverable(c), c.shards[0]
	const guards = `(SELECT string_agg(application_name, ' ' ORDER BY application_name) FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE locktype = 'advisory' AND mode = 'ExclusiveLock')`
	s.await(s.Primary(), "SELECT coalesce("+guards+" = 'freshet:n0:probe freshet:n1:probe', false)")
	w.etcdValve.Shut()
	w.peerValve.Shut()
	s.await(s.Primary(), "SELECT coalesce("+guards+" = 'freshet:n0:probe freshet:n0:probe', false)")
	c.awaitOutdated(c.nodes[1])
	c.awaitReply(c.nodes[0], "trips:1", tripRow(1, 0))
}

func TestACutOffNodeGivesWayToAClusterThatWasFoundedAnew(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	w := startSeverable(c)
	w.etcdValve.Shut()
	first := c.nodes[0]
	first.Kill()
	c.awaitReply(c.nodes[1], "trips:1", tripRow(1, 0)) // by itself, without etcd
	c.etcd = strings.Replace(c.etcd, "{", "{prefix: /empty, ", 1)
	c.configure(first)
	first.Process = c.spawn(first.name, exec.Command(binary(t), "node", "--config", first.file))
	c.awaitOutdated(c.nodes[1])
	c.awaitReply(first, "trips:1", tripRow(1, 0))
}

func TestACutOffNodeDoesNotServeAServerThatTheClusterHasLeft(t *testing.T) {
	variants(t, map[string]bool{"running": false, "frozen": true}, func(t *testing.T, frozen bool) {
		c, next := prepare(t, solo), prepare(t, solo)
		next.shards[0].exec("UPDATE trips SET rev = 7")
		w := startSeverable(c)
		inTouch, cutOff := c.nodes[0], c.nodes[1]
		c.warm("trips:1")
		w.etcdValve.Shut()
		w.peerValve.Shut()
		if frozen {
			cutOff.Pause()
		}
		c.shards[0].listed = next.shards[0].listed
		c.configure(inTouch)
		c.command("reload")
		c.awaitReply(inTouch, "trips:1", tripRow(1, 7))
		if cutOff.Resume(); !frozen {
			time.Sleep(bound)
		}
		c.refuses(overRESP(cutOff.addr), "trips:1", 3*time.Second)
		c.awaitReply(cutOff, "trips:1", "missed a change")
	})
}

// cutOffWithItsServer leaves the second node only the shard's server, which the others have lost. The first node's file replaces it.
func cutOffWithItsServer(t *testing.T, nodes int) (c *tier, cutOff *node, mendPeers func()) {
	c, next := prepare(t, solo), prepare(t, solo)
	next.shards[0].exec("UPDATE trips SET rev = 7")
	s, valves := c.shards[0], map[string]*relay.Valve{"n0": {}, "n2": {}}
	s.listed[0].url = c.divert(s.listed[0].url, valves)
	w := startSeverableOf(c, nodes)
	mendPeers = w.peerValve.Shut()
	for _, valve := range []*relay.Valve{&w.etcdValve, valves["n0"], valves["n2"]} {
		valve.Shut()
	}
	s.listed = next.shards[0].listed
	c.configure(c.nodes[0])
	return c, c.nodes[1], mendPeers
}

func TestANodeWithoutEtcdRefusesWhileItIsInAMinority(t *testing.T) {
	t.Parallel()
	c, cutOff, mendPeers := cutOffWithItsServer(t, 3)
	c.awaitUnwelcome(cutOff)
	// The others may count on that. They share its valve, so only a pause keeps it silent while they meet again.
	cutOff.Pause()
	mendPeers()
	c.command("reload")
}

func TestAServerIsNotReplacedWhileHalfOfTheNodesMayStillServeIt(t *testing.T) {
	t.Parallel()
	c, cutOff, _ := cutOffWithItsServer(t, 2)
	if out, err := c.attempt(c.nodes[0], "reload"); err == nil || !strings.Contains(out, `["n1"]`) || !strings.Contains(out, "freshet stopped") {
		t.Fatalf("the reload gave %v: %s", err, out)
	}
	if row, err := call(c.nodes[0].addr, "GET", "trips:1"); err == nil {
		t.Errorf("the node that has lost the server answers %s", row)
	}
	cutOff.Kill()
	c.command("stopped", cutOff.name)
	c.command("reload")
	c.awaitReply(c.nodes[0], "trips:1", tripRow(1, 7))
}

func TestANodeDoesNotStartWithAnotherServerWhileHalfOfTheNodesMayStillServeTheOld(t *testing.T) {
	variants(t, map[string]bool{"the other is said to have stopped": false, "the other restarts": true}, func(t *testing.T, restarts bool) {
		c, cutOff, _ := cutOffWithItsServer(t, 2)
		first := c.nodes[0]
		first.Kill()
		first.Process = c.spawn(first.name, exec.Command(binary(t), "node", "--config", first.file))
		c.logs("freshet stopped")
		if cutOff.Kill(); restarts {
			c.configure(cutOff)
			cutOff.Process = c.spawn(cutOff.name, exec.Command(binary(t), "node", "--config", cutOff.file))
			eventually(t, func() error { return first.fetch("/v1/status", new(admin.Status)) })
			// The two still cannot reach each other, so whichever started first has kept the whole origin limit.
			cutOff.Kill()
		} else {
			c.command("stopped", cutOff.name)
		}
		c.awaitReply(first, "trips:1", tripRow(1, 7))
	})
}

func TestANodeThatStartsWithAnotherServerTellsOneThatIsCutOff(t *testing.T) {
	t.Parallel()
	c, next := prepare(t, solo), prepare(t, solo)
	w := startSeverable(c)
	first := c.nodes[0]
	w.etcdValve.Shut()
	w.peerValve.Shut()
	first.Kill()
	c.awaitLapse(c.nodes[1])
	c.shards[0].listed = next.shards[0].listed
	c.configure(first)
	first.Process = c.spawn(first.name, exec.Command(binary(t), "node", "--config", first.file))
	c.awaitOutdated(c.nodes[1])
}

// awaitLapse waits until a node's liveness key is gone.
func (c *tier) awaitLapse(n *node) {
	c.Helper()
	client := c.etcdClient()
	eventually(c.T, func() error {
		reply, err := client.Get(c.Context(), "/freshet/alive/"+n.name)
		if err != nil {
			return err
		}
		return complain(reply.Count == 0, "%s is still in touch", n.name)
	})
}

func TestNodesThatWerePausedTogetherDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	c.plan(2)
	var valve relay.Valve
	etcdAddr := strings.TrimPrefix(strings.Split(c.etcd, "'")[1], "http://")
	c.etcd = strings.Replace(c.etcd, etcdAddr, c.through(etcdAddr, &valve), 1)
	c.launch()
	c.awaitFresh()
	mend := valve.Shut()
	pause := func(nodes ...*node) {
		for _, n := range nodes {
			n.Pause()
		}
		time.Sleep(2 * bound) // for as long as a notice stays
		for _, n := range nodes {
			n.Resume()
		}
	}

	pause(c.nodes[0])
	s := c.shards[0]
	s.await(s.Primary(), "SELECT count(DISTINCT application_name) = 2 FROM pg_stat_activity WHERE application_name LIKE 'freshet:%:stream'")
	c.awaitReply(c.nodes[0], "trips:1", tripRow(1, 0))

	pause(c.nodes...)
	c.refuses(overRESP(c.nodes[0].addr), "trips:1", 2*bound)
	c.awaitReply(c.nodes[0], "trips:1", "may have missed a change")
	mend()
	c.awaitReply(c.nodes[0], "trips:1", tripRow(1, 0))
}
