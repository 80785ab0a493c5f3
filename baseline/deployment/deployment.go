// Package deployment runs a baseline as the bench's Peer: its servers and its updater, each a
// process of its own. It also connects the clients.
package deployment

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/baseline/memcached"
	"github.com/freshet/freshet/baseline/origin"
	"github.com/freshet/freshet/baseline/pool"
	"github.com/freshet/freshet/baseline/updater"
	"github.com/freshet/freshet/baseline/valkey"
	"github.com/freshet/freshet/internal/lab/bench/rig"
	"github.com/freshet/freshet/internal/lab/bench/watch"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
	"github.com/freshet/freshet/internal/lab/workload"
)

// Server is a kind of cache server.
type Server struct {
	Program string
	Args    func(host, port string, megabytes int) []string
	Dial    pool.Dial
}

// Servers holds each kind by name.
var Servers = map[string]Server{
	"memcached": {"memcached", memcached.Args, memcached.Dial},
	"valkey":    {"valkey-server", valkey.Args, valkey.Dialer(0)},
}

// Start runs a server, and returns once it answers.
func (s Server) Start(ctx context.Context, addr string, megabytes int, log string, more ...string) (*proc.Process, error) {
	host, port, _ := net.SplitHostPort(addr)
	process, err := proc.Start(exec.Command(s.Program, append(s.Args(host, port, megabytes), more...)...), log)
	if err != nil {
		return nil, fmt.Errorf("%w; scripts/with-peers installs %s", err, s.Program)
	}
	for ; process.Alive() && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if conn, err := s.Dial(addr); err == nil {
			conn.Close()
			return process, nil
		}
	}
	process.KillAlone()
	return nil, errors.Join(ctx.Err(), process.Err())
}

// Options describes a baseline.
type Options struct {
	// Server is a key of Servers.
	Server string
	Linger time.Duration
	// AutoPipeline leaves the gathering of blocking reads to rueidis, with Linger as its MaxFlushDelay.
	// With no Linger, rueidis pipelines as it does by default.
	AutoPipeline bool
	// ClientCache also has rueidis keep rows in each application.
	ClientCache bool
	// Replicas makes Valkey's other servers replicas of the first. Each application reads one server.
	Replicas bool
	// Local has an application reach that replica by its Unix socket.
	Local bool
}

// Deployment is a running baseline.
type Deployment struct {
	options   Options
	dir       string
	pool      *pool.Pool
	megabytes int
	ports     ports.Claims
	cancel    func()
	updater   *proc.Process

	mu      sync.Mutex
	servers []*proc.Process
}

// Start puts count servers in front of the rig's shards, with their logs in dir. The updater is this program, run with the
// arguments "updater SERVER ADDR,... URL...".
func Start(ctx context.Context, o Options, count int, dir string, store *rig.Rig, w *workload.Workload) (_ *Deployment, err error) {
	info, err := store.Info(ctx)
	if err != nil {
		return nil, err
	}
	d := &Deployment{options: o, dir: dir, servers: make([]*proc.Process, count)}
	d.megabytes = int(math.Ceil(w.CacheMB * float64(len(info.Shards)) / float64(count)))
	ctx, d.cancel = context.WithCancel(ctx)
	defer func() {
		if err != nil {
			d.Close()
		}
	}()
	d.pool = pool.New(ctx, pool.Options{Addrs: make([]string, count), Dial: Servers[o.Server].Dial})
	for i := range count {
		if d.pool.Addrs[i], err = d.ports.Free("127.0.0.1"); err != nil {
			return nil, err
		}
		if err := d.startServer(ctx, i); err != nil {
			return nil, err
		}
	}
	if err := d.startUpdater(ctx, info.Shards); err != nil {
		return nil, err
	}
	return d, nil
}

func serverName(i int) string { return fmt.Sprint("server", i) }

func socket(dir string, i int) string { return filepath.Join(dir, serverName(i)+".sock") }

// Addrs lists the servers.
func (d *Deployment) Addrs() []string { return d.pool.Addrs }

func (d *Deployment) startServer(ctx context.Context, i int) error {
	log := filepath.Join(d.dir, serverName(i)+".log")
	var more []string
	if d.options.Replicas && i > 0 {
		more = valkey.ReplicaArgs(d.pool.Addrs[0])
	}
	if d.options.Local {
		more = append(more, valkey.SocketArgs(socket(d.dir, i))...)
	}
	process, err := Servers[d.options.Server].Start(ctx, d.pool.Addrs[i], d.megabytes, log, more...)
	if err == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.servers[i] = process
	}
	return err
}

func (d *Deployment) startUpdater(ctx context.Context, shards []sandbox.ShardInfo) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command(self, "updater", d.options.Server, strings.Join(d.options.writable(d.Addrs()), ","))
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=800") // Idle threads would spin at each wake-up.
	var group errgroup.Group
	for _, shard := range shards {
		cmd.Args = append(cmd.Args, origin.FollowedMember(shard).TierURL)
		group.Go(func() error { return createSlot(ctx, shard) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("create the updater's slots: %w", err)
	}
	d.updater, err = proc.Start(cmd, filepath.Join(d.dir, "updater.log"))
	return err
}

func createSlot(ctx context.Context, shard sandbox.ShardInfo) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	run := func(m sandbox.MemberInfo, sql string) error {
		conn, err := pgx.Connect(ctx, m.DSN)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		_, err = conn.Exec(ctx, sql)
		return err
	}
	// A slot on a replica waits for this record, which an idle primary would take 15 s to write.
	go watch.Every(ctx, 100*time.Millisecond, func() { _ = run(shard.Members[0], "SELECT pg_log_standby_snapshot()") })
	return run(origin.FollowedMember(shard), "SELECT pg_create_logical_replication_slot('"+updater.Slot+"', 'pgoutput')")
}

// Nodes lists the servers, then the updater.
func (d *Deployment) Nodes() (nodes []watch.Node) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, server := range d.servers {
		if server.Alive() {
			nodes = append(nodes, watch.Node{Name: serverName(i), PID: server.PID()})
		}
	}
	return append(nodes, watch.Node{Name: "updater", PID: d.updater.PID()})
}

// Fault kills a server, and restarts it if the fault has an end.
func (d *Deployment) Fault(ctx context.Context, f workload.Fault, hotKey string) error {
	if f.Do != workload.NodeKill {
		return fmt.Errorf("of the faults that strike the cache, the baselines run only %s", workload.NodeKill)
	}
	victim := int(f.Node)
	if hotKey != "" {
		victim = d.pool.Route(hotKey)
	}
	if d.options.Replicas && victim == 0 {
		victim = len(d.servers) - 1 // Nothing here would promote a replica.
	}
	back := time.Now().Add(f.For.Duration())
	d.mu.Lock()
	server := d.servers[victim]
	d.mu.Unlock()
	server.KillAlone()
	if f.For == 0 || !watch.Until(ctx, back) {
		return nil
	}
	return d.startServer(ctx, victim)
}

// Close stops the processes.
func (d *Deployment) Close() {
	d.cancel()
	for _, process := range append(d.servers, d.updater) {
		if process.Alive() {
			process.KillAlone()
		}
	}
	d.ports.Release()
}
