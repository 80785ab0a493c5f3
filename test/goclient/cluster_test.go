package goclient_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// cluster is real edge servers on real sockets, in front of scripted caches.
type cluster struct {
	t        *testing.T
	nodes    []*node
	auth     config.Auth
	tls      *tls.Config
	identity placement.Cluster
}

// The nodes lie in two zones in turn, each of which is a group. A client is in the first, unless its options name another.
var zones = [2]placement.Zone{"even", "odd"}

// script decides a read. It returns false to make the read wait.
type script func(read *cache.Read, answer *cache.Answer) bool

// node is a cache.Reader that answers each key that it holds with rowOf(key), unless scripted.
type node struct {
	placement.Node
	server   *edge.Server
	topology atomic.Pointer[placement.Map]
	script   atomic.Pointer[script]
	reads    atomic.Int64
	accepted atomic.Int64
	waiting  chan cache.Caller
	// gate is locked to freeze the node's side of every connection.
	gate sync.RWMutex
	// turnsAway leaves new connections unanswered.
	turnsAway atomic.Bool
}

func rowOf(key string) string { return fmt.Sprintf(`{"key":%q}`, key) }

func (n *node) Try(read *cache.Read, answer *cache.Answer) bool {
	n.reads.Add(1)
	*answer = cache.Answer{Row: []byte(rowOf(string(read.Key))), Token: bytes.Clone(read.Token), FreshUntil: read.Arrived.Add(1900 * time.Millisecond)}
	if held := n.topology.Load(); !holds(held, n.ID, read.Key) {
		answer.Status = cache.Elsewhere
	} else if s := n.script.Load(); s != nil {
		return (*s)(read, answer)
	}
	return true
}

func holds(m *placement.Map, id placement.NodeID, key []byte) bool {
	for _, i := range m.Serving(keyspace.SlotOf(key)) {
		if m.Nodes[i].ID == id {
			return true
		}
	}
	return false
}

func (n *node) Await(_ clock.Instant, _ *cache.Read, _ clock.Instant, caller cache.Caller) {
	select {
	case n.waiting <- caller:
	default:
	}
}

func (n *node) behave(s script) { n.script.Store(&s) }

func stall(*cache.Read, *cache.Answer) bool { return false }

func answerWith(status cache.Status, reason string) script {
	return func(_ *cache.Read, answer *cache.Answer) bool {
		answer.Status, answer.Reason = status, reason
		return true
	}
}

// pause makes the node silent, as a stopped process is, until the result is called.
func (n *node) pause(t *testing.T) func() {
	n.gate.Lock()
	resume := sync.OnceFunc(n.gate.Unlock)
	t.Cleanup(resume)
	return resume
}

type gatedListener struct {
	net.Listener
	node *node
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	for ; err == nil && l.node.turnsAway.Load(); conn, err = l.Listener.Accept() {
		go func(conn net.Conn) {
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}(conn)
	}
	l.node.accepted.Add(1)
	return gatedConn{conn, &l.node.gate}, err
}

type gatedConn struct {
	net.Conn
	gate *sync.RWMutex
}

func (c gatedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.gate.RLock()
	defer c.gate.RUnlock()
	return n, err
}

func newCluster(t *testing.T, size int, configure ...func(*cluster)) *cluster {
	c := &cluster{t: t}
	for _, f := range configure {
		f(c)
	}
	for range size {
		c.add()
	}
	c.announce(c.nodes...)
	for _, n := range c.nodes {
		c.start(n)
	}
	return c
}

func (c *cluster) add() *node {
	claims := new(ports.Claims)
	c.t.Cleanup(claims.Release)
	addr, err := claims.Free("127.0.0.1")
	if err != nil {
		c.t.Fatal(err)
	}
	n := &node{waiting: make(chan cache.Caller, 1024)}
	n.Node = placement.Node{ID: placement.NodeID(fmt.Sprint("node", len(c.nodes))), Addr: addr, State: placement.Active, Zone: zones[len(c.nodes)%2]}
	c.nodes = append(c.nodes, n)
	return n
}

func mapOf(members ...*node) *placement.Map {
	var nodes []placement.Node
	for _, n := range members {
		nodes = append(nodes, n.Node)
	}
	return placement.New(nodes)
}

// announce tells every node who the members are.
func (c *cluster) announce(members ...*node) {
	m := mapOf(members...)
	for _, n := range c.nodes {
		n.topology.Store(m)
	}
}

func (c *cluster) start(n *node) {
	listener, err := ports.Listen(n.Addr)
	if err != nil {
		c.t.Fatal(err)
	}
	server := edge.New(edge.Options{Cache: n, Self: string(n.ID), Topology: n.topology.Load, Auth: c.auth, TLS: c.tls,
		Cluster: func() *placement.Cluster { return &c.identity }})
	go func() { _ = server.Serve(gatedListener{listener, n}) }()
	n.server = server
	c.t.Cleanup(server.Close)
}

// connect returns a client that is connected to every node. Its timeout suits a busy machine.
func (c *cluster) connect(options freshet.Options) *freshet.Client {
	c.t.Helper()
	options.Addrs = append(options.Addrs, c.nodes[0].Addr)
	options.Zone = cmp.Or(options.Zone, string(zones[0]))
	if options.Timeout == 0 {
		options.Timeout = 10 * time.Second
	}
	client, err := freshet.Connect(c.t.Context(), options)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(client.Close)
	await(c.t, "connections", func() bool { return client.Stats().Nodes == len(c.nodes) })
	return client
}

// keyOn returns a key that n holds.
func keyOn(n *node) string {
	m := n.topology.Load()
	for i := 0; ; i++ {
		if key := fmt.Sprint("trips:", i); holds(m, n.ID, []byte(key)) {
			return key
		}
	}
}

// keysBeside returns different keys in the slot of one. Reads of a single key would share a get.
func keysBeside(key string, count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprintf("{%s}%d", key, i))
	}
	return keys
}

func await(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

func mustRead(t *testing.T, client *freshet.Client, key string) {
	t.Helper()
	if row, err := client.Get(context.Background(), key); err != nil || string(row) != rowOf(key) {
		t.Errorf("%s: got %s, %v", key, row, err)
	}
}

// keepReading checks reads of many keys from several goroutines, until the result is called.
func keepReading(t *testing.T, client *freshet.Client) (stop func()) {
	var stopped atomic.Bool
	var readers sync.WaitGroup
	for reader := range 8 {
		readers.Go(func() {
			for i := reader; !stopped.Load() && !t.Failed(); i += 8 {
				mustRead(t, client, fmt.Sprint("trips:", i))
			}
		})
	}
	stop = func() {
		stopped.Store(true)
		readers.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
