package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/node/admin"
)

const swapLimit = 200

// swap is a quorum shard of five servers under overload, whose configuration lists the first three.
type swap struct {
	*tier
	s   *shard
	all []listing
	// etcdValve is on the second node's way to etcd.
	etcdValve relay.Valve
	// replicaValves are on each node's way to the second member.
	replicaValves map[string]*relay.Valve
}

func startSwap(t *testing.T) *swap {
	c := prepare(t, layout{store: pgtest.Options{Replicas: 4}, acks: "quorum", watched: true, settings: fmt.Sprint("origin_limit: ", swapLimit)})
	w := &swap{tier: c, s: c.shards[0], all: c.shards[0].listed}
	w.divertReplica()
	w.s.listed = w.all[:3]
	w.waitFor(1, 2)
	c.plan(2)
	direct, second := c.etcd, c.nodes[1]
	c.nodes = c.nodes[:1]
	c.launch()

	etcdAddr := strings.TrimPrefix(strings.Split(direct, "'")[1], "http://")
	between, err := relay.Listen(c.freeAddr(), relay.To(etcdAddr, &w.etcdValve))
	check(t, err)
	t.Cleanup(between.Close)
	c.etcd = strings.Replace(direct, etcdAddr, between.Addr(), 1)
	c.configure(second)
	second.Process = c.spawn(second.name, exec.Command(binary(t), "node", "--config", second.file))
	c.etcd, c.nodes = direct, append(c.nodes, second)
	c.awaitFresh()
	c.awaitStatus(func(status admin.Status) error {
		return complain(status.Shards[0].Guard != "" && len(status.Nodes) == 2, "nodes: %v", status.Nodes)
	})

	ctx, cancel := context.WithCancel(t.Context())
	var flooding sync.WaitGroup
	t.Cleanup(func() { cancel(); flooding.Wait() })
	for user := range 2 {
		flooding.Go(func() {
			keys := make([]string, 500)
			for id := (user + 1) * 1e9; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				for i := range keys {
					keys[i], id = tripKey(id), id+1
				}
				c.client.GetMany(ctx, keys)
			}
		})
	}
	w.spends()
	return w
}

func (w *swap) divertReplica() {
	w.replicaValves = map[string]*relay.Valve{"n0": {}, "n1": {}}
	w.all[1].url = w.divert(w.all[1].url, w.replicaValves)
}

// divert returns another URL of a member, with a valve on each named node's way.
func (c *tier) divert(memberURL string, valves map[string]*relay.Valve) string {
	upstream, err := url.Parse(memberURL)
	check(c.T, err)
	between, err := relay.Listen(c.freeAddr(), func(_ context.Context, client net.Conn, _ func()) (relay.Route, error) {
		greeting := make([]byte, 4096)
		size, err := client.Read(greeting)
		route := relay.Route{Upstream: upstream.Host, Greeting: greeting[:size]}
		for name, valve := range valves {
			if bytes.Contains(route.Greeting, []byte("freshet:"+name+":")) {
				route.Path = relay.Path{valve}
			}
		}
		return route, err
	})
	check(c.T, err)
	c.Cleanup(between.Close)
	return pgshard.TierURLAt(between.Addr())
}

// waitFor makes the primary's commits wait for one of these members.
func (w *swap) waitFor(members ...int) {
	var names []string
	for _, i := range members {
		names = append(names, w.all[i].name)
	}
	w.s.set(w.s.Primary(), "synchronous_standby_names", "ANY 1 ("+strings.Join(names, ", ")+")")
}

// list reloads the first node with these members, and returns whether it published them.
func (w *swap) list(members ...int) bool {
	w.Helper()
	outcomes := func() (reloaded, refused int) {
		log, err := os.ReadFile(filepath.Join(w.dir, w.nodes[0].name+".log"))
		check(w.T, err)
		return strings.Count(string(log), "reloaded the configuration"), strings.Count(string(log), "was not reloaded")
	}
	w.s.listed = nil
	for _, i := range members {
		w.s.listed = append(w.s.listed, w.all[i])
	}
	reloadedBefore, refusedBefore := outcomes()
	w.reload()
	eventually(w.T, func() error {
		reloaded, refused := outcomes()
		return complain(reloaded+refused > reloadedBefore+refusedBefore, "the reload has not ended")
	})
	reloaded, _ := outcomes()
	return reloaded > reloadedBefore
}

// spends waits until the shard is read at more than one guard's share of its limit.
func (w *swap) spends() {
	w.Helper()
	began := time.Now().Unix()
	eventually(w.T, func() error {
		last := time.Now().Unix() - 1
		count := w.s.audit.Reads()[last]
		return complain(last > began && count > swapLimit*3/4, "the shard had %d reads in a second", count)
	})
}

// keptTheLimit watches for longer than any keeper that hears of a change takes to follow it.
func (w *swap) keptTheLimit() {
	w.Helper()
	time.Sleep(5 * time.Second)
	var counts []int
	reads := w.s.audit.Reads()
	for second := time.Now().Unix() - 30; second <= time.Now().Unix(); second++ {
		counts = append(counts, reads[second])
	}
	w.Logf("reads in each of the last seconds: %v", counts)
	for _, count := range reads {
		if count > swapLimit {
			w.Fatalf("under a limit of %d, the shard had %d reads in a second", swapLimit, count)
		}
	}
}

// oneByOne replaces both replicas, after which two of the new members have none in common with the old.
var oneByOne = [][]int{{0, 1, 2, 3}, {0, 1, 3}, {0, 1, 3, 4}, {0, 3, 4}}

func TestMembersChangedInQuickSuccessionKeepTheLimit(t *testing.T) {
	t.Parallel()
	w := startSwap(t)
	w.waitFor(3)
	for _, members := range oneByOne {
		if !w.list(members...) {
			t.Fatalf("members %v were refused", members)
		}
	}
	w.keptTheLimit()
	w.spends()
}

func TestMembersChangedInOneReloadKeepTheLimit(t *testing.T) {
	t.Parallel()
	w := startSwap(t)
	w.waitFor(3)
	w.list(0, 3, 4)
	w.keptTheLimit()
	w.spends()
}

func TestMembersChangedBehindANodesBackKeepTheLimit(t *testing.T) {
	t.Parallel()
	w := startSwap(t)
	w.waitFor(3)
	reconnect := w.etcdValve.Shut()
	rest := oneByOne
	for ; len(rest) > 0 && w.list(rest[0]...); rest = rest[1:] {
		time.Sleep(5 * time.Second)
	}
	w.keptTheLimit()

	reconnect()
	w.awaitStatus(func(status admin.Status) error {
		return complain(status.Etcd == admin.EtcdConnected, "%s lacks etcd", status.Node)
	})
	for _, members := range rest {
		if !w.list(members...) {
			t.Fatalf("members %v were refused", members)
		}
	}
	w.keptTheLimit()
}

// The keeper that restarts last has the locks of members 0 and 2, and the other can get those of 1 and 3.
func TestSpareThatReplacesAMemberKeepsTheLimit(t *testing.T) {
	t.Parallel()
	w := startSwap(t)
	w.waitFor(1)
	var status admin.Status
	check(t, w.nodes[0].fetch("/v1/status", &status))
	w.replicaValves[string(status.Shards[0].Keepers[1])].Shut()
	time.Sleep(bound) // until the member has ended that keeper's session
	w.spends()
	if !w.list(0, 1, 3) {
		t.Fatal("the spare was refused")
	}
	w.keptTheLimit()
	w.spends()
}

func TestMarksInQuickSuccessionWaitRatherThanFail(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	for _, word := range []string{"out", "in"} {
		for _, m := range c.shards[0].Replicas() {
			c.command("member", word, "0", m.Name)
		}
	}
	c.startLoad(c.toPrimary)
}

func TestAMemberThatIsRemovedAgainAndAgainKeepsItsWALSenders(t *testing.T) {
	t.Parallel()
	const spare = 10 // what docs/postgresql.md asks for
	c := deploy(t, layout{nodes: 2, store: pgtest.Options{Replicas: 2, Async: true}})
	s := c.shards[0]
	all := s.listed
	for range spare {
		for _, s.listed = range [][]listing{all[:2], all} {
			c.configure(c.nodes[0])
			c.command("reload")
			if senders := pgtest.Value[int](t, s.Members[2],
				"SELECT count(*) FROM pg_stat_replication WHERE application_name NOT LIKE '%:redial'"); senders > spare {
				t.Fatalf("the member runs %d WAL senders", senders)
			}
		}
	}
}
