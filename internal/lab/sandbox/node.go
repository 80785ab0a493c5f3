package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"text/template"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/sandbox/proc"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/lab/workload"
)

const (
	httpPortOffset = 100
	readyPatience  = 90 * time.Second
	stopPatience   = 30 * time.Second
)

// node is one cache node, through all the processes that it has been.
type node struct {
	sandbox *Sandbox
	name    string
	zone    workload.Zone
	// Clients dial addr and peers peerRelay; the process itself listens on listen, http and peer.
	addr, listen, http, peer, peerRelay string
	// Each valve cuts the node off from one side.
	clients, store, nodes, coordinator relay.Valve
	configure                          func() error // runs once

	mu      sync.Mutex
	process *proc.Process
	ended   *proc.Process // the last one that the sandbox ended on purpose
	pauses  int
	downs   int // faults that keep it down for now
}

// addNode gives a new node its ports. It does not start it.
func (s *Sandbox) addNode() (*node, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	number := len(s.nodes)
	if number == mostNodes {
		return nil, fmt.Errorf("a sandbox holds at most %d nodes", mostNodes)
	}
	n := &node{sandbox: s, name: fmt.Sprintf("node%d", number), zone: s.zoneOf(number)}
	n.configure = sync.OnceValue(n.wire)
	if base := s.opts.PortBase; base != 0 {
		var err error
		if n.addr, err = s.ports.Exact(host, base+number); err != nil && number < s.opts.Nodes && !s.opts.OrAnyPort {
			return nil, fmt.Errorf("%w; choose another port base", err)
		}
		n.http, _ = s.ports.Exact(host, base+httpPortOffset+number)
	}
	for _, addr := range []*string{&n.addr, &n.listen, &n.http, &n.peer, &n.peerRelay} {
		if *addr == "" {
			var err error
			if *addr, err = s.ports.Free(host); err != nil {
				return nil, err
			}
		}
	}
	if !s.opts.ProxyClients {
		n.listen = n.addr
	}
	s.nodes = append(s.nodes, n)
	return n, nil
}

func (s *Sandbox) nodeNamed(name string) *node {
	for _, n := range s.allNodes() {
		if n.name == name {
			return n
		}
	}
	return nil
}

var configTemplate = template.Must(template.New("node").Parse(`# Written by freshet sandbox up.
name: {{.Name}}
listen: {{.Listen}}
advertise: {{.Addr}}
http: {{.HTTP}}
{{- with .Local}}
local: {{printf "%q" .}}
{{- end}}
{{- with .DataDir}}
data_dir: {{printf "%q" .}}
{{- end}}
peer: {{.Peer}}
peer_advertise: {{.PeerRelay}}
zone: {{.Zone}}
memory: {{.MemoryMB}}MiB
{{- with .Options.WatchMB}}
watch_memory: {{.}}MiB
{{- end}}
etcd: {endpoints: [{{.Etcd}}], prefix: /freshet}
{{- with .Options.Copies}}
copies: {{.}}
{{- end}}
acks: {{.Options.Acks}}
origin_limit: {{.Options.OriginLimit}}
{{.Options.TableSettings}}
shards:
{{- range .Info.Shards}}
  - members:
{{- range .Members}}
      - {name: {{.Name}}, url: "{{.TierURL}}"{{if gt $.Options.Zones 1}}, zone: {{.Zone}}{{end}}}
{{- end}}
{{- end}}
`))

// wire starts the node's relays and writes its configuration.
func (n *node) wire() error {
	s := n.sandbox
	var endpoints []string
	for _, server := range s.etcd {
		addr, err := s.listen(func(addr string) (*relay.Relay, error) {
			return relay.Listen(addr, relay.To(server.Client, &n.coordinator, &s.coordinator))
		})
		if err != nil {
			return err
		}
		endpoints = append(endpoints, strconv.Quote("http://"+addr))
	}
	if err := s.keep(relay.Listen(n.peerRelay, n.routePeer)); err != nil {
		return err
	}
	if s.opts.ProxyClients {
		if err := s.keep(relay.Listen(n.addr, relay.To(n.listen, &n.clients))); err != nil {
			return err
		}
	}
	var text strings.Builder
	err := configTemplate.Execute(&text, struct {
		Name, Zone, Listen, Addr, HTTP, Peer, PeerRelay, Etcd, Local, DataDir string
		MemoryMB                                                              int
		Options                                                               Options
		Info                                                                  Info
	}{n.name, n.zone.String(), n.listen, n.addr, n.http, n.peer, n.peerRelay, strings.Join(endpoints, ", "), n.localPath(), n.dataDir(), s.opts.nodeMB(), s.opts, s.Info()})
	if err != nil {
		return err
	}
	return os.WriteFile(n.configPath(), []byte(text.String()), 0o644)
}

// localPath is beside the control socket, whose directory is short enough for one.
func (n *node) localPath() string {
	if !n.sandbox.opts.Local {
		return ""
	}
	return filepath.Join(n.sandbox.sockets, n.name+".sock")
}

// dataDir is removed when the sandbox closes, as the databases are.
func (n *node) dataDir() string {
	if !n.sandbox.opts.SaveRows {
		return ""
	}
	return n.sandbox.path(n.name + ".rows")
}

func (n *node) configPath() string { return n.sandbox.path(n.name + ".yaml") }

// routePeer reads the line "freshet-peer 1 NAME", so that a partition of either end applies.
func (n *node) routePeer(_ context.Context, conn net.Conn, _ func()) (relay.Route, error) {
	const mostBytes = 256
	route := relay.Route{Upstream: n.peer, Path: relay.Path{&n.nodes}}
	if delay := n.sandbox.opts.PeerRoundTrip / 2; delay > 0 {
		route.Up, route.Down = relay.Delay(delay), relay.Delay(delay)
	}
	for next := []byte{0}; next[0] != '\n' && len(route.Greeting) < mostBytes; {
		if _, err := io.ReadFull(conn, next); err != nil {
			return route, err
		}
		route.Greeting = append(route.Greeting, next[0])
	}
	if words := strings.Fields(string(route.Greeting)); len(words) >= 3 {
		if caller := n.sandbox.nodeNamed(words[2]); caller != nil {
			route.Path = append(route.Path, &caller.nodes)
		}
	}
	return route, nil
}

// startNodes starts those that are down, unless a fault keeps them so, and waits until they are ready.
func (s *Sandbox) startNodes(ctx context.Context, nodes []*node) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, n := range nodes {
		group.Go(func() error {
			p, err := n.launch()
			if p == nil {
				return err
			}
			s.report("%s started", n.name)
			return n.awaitReady(ctx, p)
		})
	}
	return group.Wait()
}

func (n *node) launch() (*proc.Process, error) {
	if err := n.configure(); err != nil {
		return nil, fmt.Errorf("configure %s: %w", n.name, err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.downs > 0 || n.process.Alive() {
		return nil, nil
	}
	s := n.sandbox
	var p *proc.Process
	err := s.opts.NodeCPUs.Confine(func() (err error) {
		p, err = proc.Start(exec.Command(s.opts.Binary, "node", "--config", n.configPath()), s.path(n.name+".log"))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", n.name, err)
	}
	n.process = p
	go func() {
		if err := p.Err(); !n.endedOnPurpose(p) {
			s.opts.Log.Warn(n.name+" ended unasked", "error", err)
			s.report("%s is down", n.name)
		}
	}()
	return p, nil
}

func (n *node) endedOnPurpose(p *proc.Process) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return p == n.ended || p != n.process
}

// awaitReady waits for /readyz. The clock stops while another fault keeps the node from it.
func (n *node) awaitReady(ctx context.Context, p *proc.Process) error {
	deadline := time.Now().Add(readyPatience)
	for {
		if n.clients.IsShut() {
			_ = n.syncClientFilter() // it worked when the partition began
		}
		err := n.call(ctx, http.MethodGet, "/readyz", "")
		switch {
		case err == nil || n.endedOnPurpose(p):
			return nil
		case !p.Alive():
			return fmt.Errorf("%s stopped while starting: %s", n.name, p.LogTail())
		case p.Paused() || n.store.IsShut() || n.nodes.IsShut() || n.coordinator.IsShut() || n.sandbox.coordinator.IsShut():
			deadline = time.Now().Add(readyPatience)
		case time.Now().After(deadline):
			return fmt.Errorf("%s did not become ready: %w; its log ends with:\n%s", n.name, err, p.LogTail())
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// adminClient ignores proxy settings, and keeps no connection to a node that may be killed.
var adminClient = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// call makes a request of the node's admin API.
func (n *node) call(ctx context.Context, method, path, body string) error {
	return request(ctx, method, n.http, path, body)
}

func request(ctx context.Context, method, addr, path, body string) error {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+addr+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := adminClient.Do(request)
	if err != nil {
		return err
	}
	return responseError(response)
}

// fetch decodes what the node's admin API has at a path.
func (n *node) fetch(ctx context.Context, path string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.http+path, nil)
	if err != nil {
		return err
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return responseError(response)
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(into)
}

// responseError closes a response, and turns any but a successful one into its text.
func responseError(response *http.Response) error {
	defer response.Body.Close()
	if response.StatusCode < http.StatusMultipleChoices {
		return nil
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 1<<14))
	return errors.New(strings.TrimSpace(string(text)))
}

// current returns the node's last process, which is nil until it has first started.
func (n *node) current() *proc.Process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

func (n *node) locked(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
}

// end hands the node's process, if it is alive, to a function that ends it.
func (n *node) end(how func(*proc.Process)) {
	n.mu.Lock()
	p := n.process
	n.ended = p
	n.mu.Unlock()
	if p.Alive() {
		how(p)
	}
}

func (n *node) kill() { n.end((*proc.Process).KillAlone) }

// stop asks the node to hand over and exit. A paused node hears that when it wakes.
func (n *node) stop(ctx context.Context) (err error) {
	n.end(func(p *proc.Process) {
		p.Signal(syscall.SIGTERM)
		for deadline := time.Now().Add(stopPatience); p.Alive() && err == nil; {
			if p.Paused() {
				deadline = time.Now().Add(stopPatience)
			} else if time.Now().After(deadline) {
				p.Stop(syscall.SIGQUIT, time.Second) // leaves its goroutines' stacks in the log
				err = fmt.Errorf("%s ignored SIGTERM for %s and was killed", n.name, stopPatience)
				return
			}
			err = sleep(ctx, pollInterval)
		}
	})
	return err
}

func (n *node) info() NodeInfo {
	info := NodeInfo{Name: n.name, Zone: n.zone.String(), Addr: n.addr, HTTP: n.http, Local: n.localPath(), Config: n.configPath(), State: Down}
	if p := n.current(); p != nil {
		info.PID, info.State = p.PID(), stateOf(p.Alive(), p.Alive() && !p.Paused())
	}
	return info
}
