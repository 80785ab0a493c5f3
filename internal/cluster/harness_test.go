package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"

	"github.com/freshet/freshet/internal/cluster/peer"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
)

const store = `tables: [trips]
shards:
  - members: ["postgres://u:hunter2@a/app", "postgres://u@b/app"]
`

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until " + what)
		}
	}
}

// world is a real etcd, and a stand-in for the peer network.
type world struct {
	t        *testing.T
	etcd     *embed.Etcd
	stopEtcd func()
	client   *clientv3.Client
	silent   sync.Map // the nodes that nobody hears
	deaf     sync.Map // the nodes that hear nobody
	running  sync.Map // the last Cluster of each name
	reach    CheckReach
}

// network is the peer network as one node has it.
type network struct {
	*world
	own *config.Node
}

func (n network) Heard(id placement.NodeID) bool {
	_, silent := n.silent.Load(id)
	_, deaf := n.deaf.Load(n.own.Self().ID)
	return !silent && !deaf
}

func (n network) KnownBy(id placement.NodeID) bool { return n.Heard(id) && n.Heard(n.own.Self().ID) }

func (n network) Greet(_ context.Context, node placement.Node) error {
	other, ok := n.running.Load(node.ID)
	switch {
	case !ok || !n.Heard(node.ID) || other.(*Cluster).agent.ctx.Err() != nil:
		return errors.New("no answer")
	case other.(*Cluster).config.Load().Auth.Peer.First() != n.own.Auth.Peer.First():
		return peer.ErrRejected
	}
	return nil
}

func reload(c *Cluster, cfg *config.Node) error { return c.Reload(context.Background(), cfg, IfEdited) }

func newWorld(t *testing.T, changes ...func(*embed.Config)) *world {
	t.Parallel()
	w := &world{t: t}
	w.startEtcd(changes...)
	return w
}

func (w *world) startEtcd(changes ...func(*embed.Config)) {
	cfg := embed.NewConfig()
	cfg.Dir, cfg.UnsafeNoFsync = w.t.TempDir(), true
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	cfg.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	cfg.ListenClientUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	cfg.EnableGRPCGateway = false
	for _, change := range changes {
		change(cfg)
	}
	etcd, err := embed.StartEtcd(cfg)
	must(w.t, err)
	w.stopEtcd = sync.OnceFunc(etcd.Close)
	w.t.Cleanup(w.stopEtcd)
	<-etcd.Server.ReadyNotify()
	w.etcd, w.client = etcd, v3client.New(etcd.Server)
}

func (w *world) addr() string { return w.etcd.Clients[0].Addr().String() }

func (w *world) config(name, etcdAddr, text string) *config.Node {
	if !strings.Contains(text, "etcd:") {
		text += fmt.Sprintf("etcd: {endpoints: ['http://%s']}\n", etcdAddr)
	}
	cfg, err := config.Parse("f.yaml", []byte("name: "+name+"\n"+text))
	must(w.t, err)
	return cfg
}

func (w *world) tryJoin(ctx context.Context, cfg *config.Node) (*Cluster, error) {
	c, err := Join(ctx, Options{Config: cfg, Logger: slog.New(slog.DiscardHandler), Peers: network{w, cfg}, CheckReach: w.reach})
	if err == nil {
		w.t.Cleanup(c.Close)
		w.running.Store(c.self, c)
	}
	return c, err
}

func (w *world) joinWith(name, etcdAddr, text string) *Cluster {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), 30*time.Second)
	defer cancel()
	c, err := w.tryJoin(ctx, w.config(name, etcdAddr, text))
	must(w.t, err)
	return c
}

func (w *world) join(name string) *Cluster { return w.joinWith(name, w.addr(), store) }

// settle warms the nodes until each sees exactly them, all Active.
func (w *world) settle(nodes ...*Cluster) {
	w.t.Helper()
	eventually(w.t, "all nodes are active", func() bool {
		settled := true
		for _, c := range nodes {
			m := c.View().Map
			c.Warm(m.Target)
			settled = settled && len(m.Nodes) == len(nodes) && strings.Count(members(c), ":active") == len(nodes)
		}
		return settled
	})
}

func (w *world) alive(name string) bool { return w.has(aliveDir + name) }

func (w *world) has(key string) bool {
	reply, err := w.client.Get(w.t.Context(), "/freshet/"+key)
	must(w.t, err)
	return reply.Count > 0
}

func members(c *Cluster) string {
	var names []string
	for _, n := range c.View().Map.Nodes {
		names = append(names, fmt.Sprintf("%s:%s", n.ID, n.State))
	}
	return strings.Join(names, " ")
}

func awaitMembers(t *testing.T, c *Cluster, want string) {
	t.Helper()
	eventually(t, "the members are "+want, func() bool { return members(c) == want })
}

// route is a node's way to etcd, which a test can cut and redirect.
type route struct {
	addr   string
	mu     sync.Mutex
	target string // empty while cut
	conns  []net.Conn
	// delay holds up all that the node sends.
	delay atomic.Int64
}

type lateWriter struct {
	to    io.Writer
	delay *atomic.Int64
}

func (w lateWriter) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(w.delay.Load()))
	return w.to.Write(p)
}

func (w *world) newRoute() *route {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(w.t, err)
	r := &route{addr: listener.Addr().String(), target: w.addr()}
	w.t.Cleanup(func() { listener.Close(); r.leadTo("") })
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			r.relay(in)
		}
	}()
	return r
}

func (r *route) relay(in net.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.target == "" {
		in.Close()
		return
	}
	out, err := net.Dial("tcp", r.target)
	if err != nil {
		in.Close()
		return
	}
	r.conns = append(r.conns, in, out)
	go func() { _, _ = io.Copy(in, out); in.Close() }()
	go func() { _, _ = io.Copy(lateWriter{out, &r.delay}, in); out.Close() }()
}

func (r *route) leadTo(target string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, conn := range r.conns {
		conn.Close()
	}
	r.target, r.conns = target, nil
}
