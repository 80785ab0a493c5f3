package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
)

// planBehindValve is plan, with a valve between all nodes and etcd.
func (c *tier) planBehindValve(nodes int) *relay.Valve {
	c.plan(nodes)
	valve, addr := new(relay.Valve), strings.TrimPrefix(strings.Split(c.etcd, "'")[1], "http://")
	c.etcd = strings.Replace(c.etcd, addr, c.through(addr, valve), 1)
	return valve
}

// keyHeldBy returns a row that only some nodes hold.
func (c *tier) keyHeldBy(holders []placement.NodeID) int {
	for id := 1; id <= 1000; id++ {
		var e admin.Explanation
		check(c.T, c.nodes[0].fetch("/v1/explain?key="+tripKey(id), &e))
		if !slices.ContainsFunc(e.Holders, func(id placement.NodeID) bool { return !slices.Contains(holders, id) }) {
			return id
		}
	}
	c.Fatalf("no row is only on %v", holders)
	return 0
}

func TestWithoutEtcdAShardOutlivesBothKeepersAndFewNodesConnectToIt(t *testing.T) {
	variants(t, map[string]int{"of four nodes": 4, "of seven": 7}, func(t *testing.T, nodes int) {
		l := quorum
		l.settings = "copies: 2"
		c := prepare(t, l)
		valve := c.planBehindValve(nodes)
		for i, n := range c.nodes { // In one zone both keepers may be in one group, and share no row.
			n.settings += fmt.Sprintf("zone: z%d\n", i%2)
		}
		c.launch()
		c.awaitFresh()
		var status admin.Status
		c.awaitStatus(func(s admin.Status) error {
			status = s
			return complain(len(s.Shards[0].Keepers) == placement.Owners, "the keepers are %v", s.Shards[0].Keepers)
		})
		s, usual := c.shards[0], status.Shards[0].Keepers
		orphan := c.keyHeldBy(usual)
		c.warm(tripKey(orphan))

		valve.Shut()
		c.awaitStatus(func(s admin.Status) error {
			return complain(s.Etcd == admin.EtcdUnreachable, "%s still has etcd", s.Node)
		})
		var lost []*node
		for _, n := range c.nodes {
			if slices.Contains(usual, placement.NodeID(n.name)) {
				n.Pause()
				lost = append(lost, n)
			}
		}
		connected := map[string]bool{}
		readsItsWrite := func(rev int) {
			s.setRev(orphan, rev)
			eventually(t, func() error {
				for name := range strings.FieldsSeq(pgtest.Value[string](t, s.Primary(),
					"SELECT coalesce(string_agg(split_part(application_name, ':', 2), ' '), '') FROM pg_stat_activity WHERE application_name ~ '^freshet:n'")) {
					connected[name] = true
				}
				if len(connected) > placement.MostKeepers {
					t.Fatalf("these nodes have connected to the shard: %v", connected)
				}
				row, err := c.client.GetStrict(t.Context(), tripKey(orphan))
				if err == nil && string(row) != tripRow(orphan, rev) {
					t.Fatalf("a strict read gave %s after write %d", row, rev)
				}
				return err
			})
		}
		began, rev := time.Now(), 1
		readsItsWrite(rev)
		t.Log("a key that both held was answered after", time.Since(began).Round(time.Millisecond))
		for ; rev < 20; rev++ {
			readsItsWrite(rev + 1)
		}

		for _, n := range lost {
			n.Resume()
		}
		s.await(s.Primary(), fmt.Sprintf("SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name ~ ':(probe|stream)' AND application_name !~ '^freshet:(%s|%s):')", usual[0], usual[1]))
		readsItsWrite(rev + 1)
	})
}

func TestANodeThatWaitsForEtcdSaysSo(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{})
	restore := c.planBehindValve(2).Shut()
	n := c.nodes[0]
	c.configure(n)
	n.Process = c.spawn(n.name, exec.Command(binary(t), "node", "--config", n.file))
	answers := func(path string, code int, want string) {
		t.Helper()
		eventually(t, func() error {
			reply, err := (&http.Client{Timeout: 2 * time.Second}).Get("http://" + n.http + path)
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			text, err := io.ReadAll(reply.Body)
			return complain(err == nil && reply.StatusCode == code && strings.Contains(string(text), want), "%s gives %s, %q, %v", path, reply.Status, text, err)
		})
	}
	answers("/healthz", http.StatusOK, "waiting for etcd")
	answers("/readyz", http.StatusServiceUnavailable, "waiting for etcd")
	if text, err := exec.Command(binary(t), "status", "--addr", n.http).CombinedOutput(); err == nil || !strings.Contains(string(text), "waiting for etcd") {
		t.Errorf("freshet status gives %v: %s", err, text)
	}
	restore()
	answers("/readyz", http.StatusOK, "ready")
}
