package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/bench/watch"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
	"github.com/freshet/freshet/internal/lab/workload"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// node is a cache node on this host.
type node struct {
	host    *Host
	number  int
	process atomic.Pointer[proc.Process]
	echo    net.PacketConn
}

func (n *node) name() string { return fmt.Sprintf("node%d", n.number) }

// dataDir is removed at the run's end, as the databases are.
func (n *node) dataDir() string { return filepath.Join(n.host.Dir, n.name()+".rows") }

func (p *Plan) schema() sandbox.Schema { return sandbox.SchemaOf(p.Workload) }

// spec describes the store to the tier, which reaches every member through its proxy.
func (p *Plan) spec() config.Spec {
	spec := config.Spec{
		Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: sandbox.BucketsPerShard * p.Run.Shards},
		Tables:  p.schema().Tables(),
	}
	for shard := range p.Run.Shards {
		s := config.Shard{Acks: config.AcksQuorum, OriginLimit: p.Workload.OriginLimit}
		for number := range membersPerShard {
			_, proxy := p.cluster.member(shard, number)
			s.Members = append(s.Members, config.Member{Name: fmt.Sprintf("s%dm%d", shard, number), URL: pgshard.TierURLAt(proxy.String())})
		}
		spec.Shards = append(spec.Shards, s)
	}
	return spec
}

// configuration names the secrets by their variables, so that none reaches the disk.
func (n *node) configuration() string {
	h, spec := n.host, n.host.spec()
	clients, web, peer := h.cluster.node(n.number)
	var text strings.Builder
	fmt.Fprintf(&text, `# Written by freshet sandbox host.
name: %s
listen: %q
advertise: %q
http: %q
http_advertise: %q
peer: %q
peer_advertise: %q
memory: %.0fMiB
etcd: {endpoints: ["%s"], prefix: /freshet}
database: {password: {env: SECRET_%s}}
auth: {read: {env: SECRET_read}, fill: {env: SECRET_fill}, admin: {env: SECRET_admin}, peer: {env: SECRET_peer}}
acks: quorum
origin_limit: %d
routing: {by: modulo, buckets: %d}
%s
shards:
`, n.name(), clients.listen(), clients, web.listen(), web, peer.listen(), peer,
		math.Ceil(h.Workload.CacheMB*float64(h.Run.Shards)/float64(h.Run.Nodes)), strings.Join(h.cluster.etcdURLs(), `", "`),
		pgshard.TierRole, h.Workload.OriginLimit, spec.Routing.Buckets, h.schema().YAML())
	for i, shard := range spec.Shards {
		text.WriteString("  - members:\n")
		for number, m := range shard.Members {
			fmt.Fprintf(&text, "      - {name: %s, url: %q, zone: %s}\n", m.Name, m.URL, h.zoneOf(i+number))
		}
	}
	if h.Run.Copies != 0 {
		fmt.Fprintf(&text, "copies: %s\n", h.Run.Copies)
	}
	fmt.Fprintf(&text, "zone: %s\n", h.zoneOf(n.number))
	if h.Workload.SaveRows {
		fmt.Fprintf(&text, "data_dir: %q\n", n.dataDir())
	}
	if h.Run.Local {
		fmt.Fprintf(&text, "local: %q\n", h.localSocket(n.number))
	}
	return text.String()
}

func (n *node) secrets() (env []string) {
	for _, right := range []string{"read", "fill", "admin", "peer", pgshard.TierRole} {
		env = append(env, "SECRET_"+right+"="+n.host.cluster.password(right))
	}
	return env
}

// start returns once the node is ready.
func (n *node) start(ctx context.Context) error {
	h := n.host
	path := filepath.Join(h.Dir, n.name()+".yaml")
	if err := os.WriteFile(path, []byte(n.configuration()), 0o644); err != nil {
		return err
	}
	cmd := exec.Command(h.Binary, "node", "--config", path)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool { return strings.HasPrefix(setting, SecretVar+"=") })
	cmd.Env = append(cmd.Env, n.secrets()...)
	_, web, _ := h.cluster.node(n.number)
	zone := h.zoneOf(n.number)
	if err := await(ctx, h.cluster.etcdURLs()[zone]+"/health", func() bool { return true }); err != nil {
		return fmt.Errorf("wait for etcd on %s: %w", h.cluster.Etcd[zone], err)
	}
	p, err := proc.Start(cmd, filepath.Join(h.Dir, n.name()+".log"))
	if err != nil {
		return err
	}
	n.process.Store(p)
	if err := await(ctx, "http://"+web.String()+"/readyz", p.Alive); err != nil {
		return fmt.Errorf("%s did not become ready: %w; its log ends with:\n%s", n.name(), err, p.LogTail())
	}
	return nil
}

// stopPatience is more than a node allows itself for its last save and its handover.
const stopPatience = 90 * time.Second

// restart stops the node in order, and starts it as soon as it has ended.
func (n *node) restart(ctx context.Context, _ workload.Fault) error {
	p, began := n.process.Load(), time.Now()
	if !p.Alive() {
		return nil // Another fault has it.
	}
	var stopErr error
	if !p.Stop(syscall.SIGTERM, stopPatience) {
		stopErr = fmt.Errorf("%s ignored SIGTERM for %v and was killed", n.name(), stopPatience)
	}
	stopped := time.Now()
	err := n.start(ctx)
	n.host.Log.Info(n.name()+" has restarted", "stopped_in", stopped.Sub(began).Round(time.Millisecond), "ready_in", time.Since(stopped).Round(time.Millisecond))
	return errors.Join(stopErr, err)
}

// prober ignores proxy settings, and keeps no connection to a node that may be killed.
var prober = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// await polls a page until it is OK, for as long as there is hope.
func await(ctx context.Context, url string, hope func() bool) error {
	for {
		response, err := prober.Get(url)
		if err == nil {
			why, _ := io.ReadAll(response.Body) // It only explains.
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
			err = fmt.Errorf("%s answers %s: %s", url, response.Status, bytes.TrimSpace(why))
		}
		if !hope() || !watch.Until(ctx, time.Now().Add(100*time.Millisecond)) {
			return err
		}
	}
}

func (n *node) kill() {
	if p := n.process.Load(); p.Alive() {
		p.Kill()
	}
}
