package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/etcd"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
	"github.com/freshet/freshet/internal/node/admin"
)

// tier is a cluster of node processes, run as an operator would: by files, signals and commands.
type tier struct {
	*testing.T
	dir   string
	ports ports.Claims

	// These go into the nodes' files, at the next start or reload.
	tables, acks, settings, memory string
	shards                         []*shard

	// program, if set, is the binary that the nodes run.
	program string

	etcd   string // a line of the nodes' files, or empty
	nodes  []*node
	client *freshet.Client
}

type node struct {
	*proc.Process
	name, file, addr, http, peer string
	// settings are further lines of this node's file.
	settings string
}

// deploy starts a layout's store and nodes, and returns once they answer from memory.
func deploy(t *testing.T, l layout) *tier {
	t.Helper()
	c := prepare(t, l)
	c.start(l.nodes)
	c.awaitFresh()
	return c
}

// socketPath is not in the test's own directory, whose name can be too long for a socket.
func socketPath(t *testing.T) string {
	dir, err := os.MkdirTemp("", "freshet-")
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return filepath.Join(dir, "node.sock")
}

// deployWithLocal gives the first node a local socket, and returns a client that reads through it.
func deployWithLocal(t *testing.T, l layout) (c *tier, client *freshet.Client, path string) {
	c, path = prepare(t, l), socketPath(t)
	c.plan(l.nodes)
	c.nodes[0].settings = fmt.Sprintf("local: %s\n", path)
	c.launch()
	c.awaitFresh()
	return c, c.connectLocally(path), path
}

func (c *tier) connectLocally(path string) (client *freshet.Client) {
	eventually(c.T, func() (err error) {
		client, err = freshet.Connect(c.Context(), freshet.Options{Local: path})
		return err
	})
	c.Cleanup(client.Close)
	return client
}

// prepare starts a layout's store, and sets it up.
func prepare(t *testing.T, l layout) *tier {
	t.Helper()
	c := newTier(t)
	c.tables, c.acks, c.settings = cmp.Or(l.tables, c.tables), cmp.Or(l.acks, c.acks), l.settings
	c.memory = l.memory
	for range max(l.shards, 1) {
		c.addShard(l)
	}
	for _, s := range c.shards {
		c.setUp(s)
	}
	return c
}

func newTier(t *testing.T) *tier {
	c := &tier{T: t, dir: t.TempDir(), tables: "trips", acks: "primary"}
	t.Cleanup(c.ports.Release)
	return c
}

func (c *tier) freeAddr() string {
	addr, err := c.ports.Free("127.0.0.1")
	check(c.T, err)
	return addr
}

func (c *tier) freePort() string {
	_, port, err := net.SplitHostPort(c.freeAddr())
	check(c.T, err)
	return port
}

func (c *tier) writeFile(name, text string) string {
	path := filepath.Join(c.dir, name)
	check(c.T, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// storeConfig is the part of the configuration that all nodes share.
func (c *tier) storeConfig() string {
	var text strings.Builder
	fmt.Fprintf(&text, "tables: [%s]\nacks: %s\n%s\nshards:\n", c.tables, cmp.Or(c.acks, "primary"), c.settings)
	for _, s := range c.shards {
		if s.patroni != nil {
			fmt.Fprintf(&text, "  - %spatroni: ['%s']\n    url: %q\n", s.settings, strings.Join(s.patroni, "', '"), pgshard.TierURLAt(""))
			continue
		}
		text.WriteString("  - " + s.settings + "members:\n")
		for _, m := range s.listed {
			fmt.Fprintf(&text, "      - {name: %s, url: %q, fill_url: %q}\n", m.name, m.url, cmp.Or(m.fillURL, m.url))
		}
	}
	return text.String()
}

func (c *tier) setupSQL(shard int) string {
	c.Helper()
	return output(c.T, exec.Command(binary(c.T), "setup", "--config", c.writeFile("store.yaml", c.storeConfig()), "--shard", fmt.Sprint(shard)))
}

func (c *tier) setUp(s *shard) {
	c.Helper()
	s.exec("SET freshet.mover = on; " + c.setupSQL(s.number)) // tripsSchema puts every row on every shard
}

func (c *tier) startEtcd() string {
	server, err := etcd.Start(c.Context(), "127.0.0.1", filepath.Join(c.dir, "etcd.log"))
	check(c.T, err)
	c.Cleanup(func() { check(c.T, server.Close()) })
	return server.Addr
}

// start runs a lone node without etcd, or several with it, and connects the client.
func (c *tier) start(count int) {
	c.Helper()
	c.plan(count)
	c.launch()
}

// plan gives the nodes their addresses.
func (c *tier) plan(count int) {
	if count > 1 {
		c.etcd = fmt.Sprintf("etcd: {endpoints: ['http://%s']}\n", c.startEtcd())
	}
	for i := range max(count, 1) {
		c.nodes = append(c.nodes, &node{name: fmt.Sprint("n", i), addr: c.freeAddr(), http: c.freeAddr(), peer: c.freeAddr()})
	}
}

func (c *tier) launch() {
	c.Helper()
	for _, n := range c.nodes {
		c.configure(n)
		n.Process = c.spawn(n.name, exec.Command(cmp.Or(c.program, binary(c.T)), "node", "--config", n.file))
	}
	c.Cleanup(func() {
		if c.Failed() {
			status, _ := exec.Command(binary(c.T), "status", "--addr", c.nodes[0].http).CombinedOutput()
			c.Logf("status:\n%s", status)
		}
	})
	eventually(c.T, func() error {
		var status admin.Status
		return cmp.Or(c.nodes[0].fetch("/v1/status", &status), complain(len(status.Nodes) == len(c.nodes), "nodes: %v", status.Nodes))
	})
	c.client = c.connect()
}

// spawn runs a program until the test ends, and shows its log if the test fails.
func (c *tier) spawn(name string, cmd *exec.Cmd) *proc.Process {
	p, err := proc.Start(cmd, filepath.Join(c.dir, name+".log"))
	check(c.T, err)
	c.Cleanup(func() {
		if c.Failed() {
			c.Logf("%s:\n%s", name, p.LogTail())
		}
		p.Kill()
	})
	return p
}

func (c *tier) configure(n *node) {
	own := fmt.Sprintf("name: %s\nlisten: %s\nhttp: %s\npeer: %s\nmemory: %s\n", n.name, n.addr, n.http, n.peer, cmp.Or(c.memory, "128MB"))
	n.file = c.writeFile(n.name+".yaml", own+n.settings+c.etcd+c.storeConfig())
}

// reload gives the present settings to the first node alone, which passes them on.
func (c *tier) reload() {
	c.configure(c.nodes[0])
	c.nodes[0].Signal(syscall.SIGHUP)
}

// connect returns a new client.
func (c *tier) connect() (client *freshet.Client) {
	var options freshet.Options
	for _, n := range c.nodes {
		options.Addrs = append(options.Addrs, n.addr)
	}
	eventually(c.T, func() (err error) {
		client, err = freshet.Connect(c.Context(), options)
		return err
	})
	c.Cleanup(client.Close)
	return client
}

// command runs one of the operator's commands.
func (c *tier) command(args ...string) string {
	c.Helper()
	return output(c.T, exec.Command(binary(c.T), append(args, "--config", c.nodes[0].file)...))
}

func (n *node) fetch(path string, into any) error {
	reply, err := (&http.Client{Timeout: 10 * time.Second}).Get("http://" + n.http + path)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	return cmp.Or(complain(reply.StatusCode == http.StatusOK, "%s: %s", path, reply.Status), json.NewDecoder(reply.Body).Decode(into))
}

// awaitStatus waits until each running node in turn gives a status that draws no complaint.
func (c *tier) awaitStatus(judge func(admin.Status) error) {
	c.Helper()
	for _, n := range c.nodes {
		if n.Alive() {
			eventually(c.T, func() error {
				var status admin.Status
				if err := n.fetch("/v1/status", &status); err != nil {
					return err
				}
				return judge(status)
			})
		}
	}
}

func (c *tier) awaitFresh() {
	c.Helper()
	c.awaitStatus(func(status admin.Status) error {
		for _, s := range status.Shards {
			if !s.Fresh || s.Guard == "" {
				return fmt.Errorf("%s has not got shard %d fresh and guarded: %+v", status.Node, s.Shard, s)
			}
		}
		return complain(status.Ready && len(status.Shards) == len(c.shards), "%s is not ready for all shards", status.Node)
	})
}

func (c *tier) awaitStale() {
	c.Helper()
	c.awaitStatus(func(status admin.Status) error {
		return complain(!status.Shards[0].Fresh, "%s still calls the shard fresh", status.Node)
	})
}

// total adds up a counter over the running nodes.
func (c *tier) total(counter func(admin.Status) uint64) (sum uint64) {
	c.Helper()
	c.awaitStatus(func(status admin.Status) error {
		sum += counter(status)
		return nil
	})
	return sum
}

// inMemory says why a key would not be answered from memory by each running node that holds it.
// Asking reads no row.
func (c *tier) inMemory(key string) error {
	for _, n := range c.nodes {
		if !n.Alive() {
			continue
		}
		var e admin.Explanation
		if err := n.fetch("/v1/explain?key="+url.QueryEscape(key), &e); err != nil {
			return err
		}
		for _, holder := range e.Holders {
			if holder == e.Node && !e.Served {
				return fmt.Errorf("%s would not answer %s from memory: %s", n.name, key, e.Reason)
			}
		}
	}
	return nil
}

// warm reads keys until all their holders have them in memory.
func (c *tier) warm(keys ...string) {
	c.Helper()
	for _, key := range keys {
		eventually(c.T, func() error {
			for _, n := range c.nodes {
				_, _ = call(n.addr, "GET", key) // only the entry that it leaves matters
			}
			return c.inMemory(key)
		})
	}
}

// kept fails unless a key that was warm is still in memory, with nobody having read it again.
func (c *tier) kept(key string) {
	c.Helper()
	eventually(c.T, func() error { return c.inMemory(key) })
}
