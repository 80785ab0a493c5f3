package sandbox

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/sandbox/etcd"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// etcdServer is one zone's etcd server, through all the processes that it has been.
type etcdServer struct {
	etcd.Member
	sandbox *Sandbox
	name    string

	// struck is held by the fault that has killed or paused the server, and guards process.
	struck  sync.Mutex
	process *proc.Process
}

// startEtcd starts a server in each zone.
func (s *Sandbox) startEtcd(ctx context.Context) (err error) {
	var dir string
	if dir, s.removeEtcdData, err = proc.TempDir("", "freshet-etcd-"); err != nil {
		return err
	}
	peers := make([]string, s.opts.Zones)
	for zone := range peers {
		e := &etcdServer{sandbox: s, name: fmt.Sprintf("etcd%d", zone)}
		if e.Client, err = s.ports.Free(host); err != nil {
			return err
		}
		if e.Peer, err = s.ports.Free(host); err != nil {
			return err
		}
		e.Dir, e.Peers, peers[zone] = filepath.Join(dir, e.name), peers, e.Peer
		s.etcd = append(s.etcd, e)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, e := range s.etcd {
		group.Go(func() error { return e.start(ctx) })
	}
	return group.Wait()
}

// start returns once the server has a leader.
func (e *etcdServer) start(ctx context.Context) (err error) {
	command := exec.Command(e.sandbox.opts.Binary, "sandbox", "etcd", "--dir", e.Dir, "--client", e.Client, "--peer", e.Peer, "--peers", strings.Join(e.Peers, ","))
	if e.process, err = proc.Start(command, e.sandbox.path(e.name+".log")); err != nil {
		return fmt.Errorf("start %s: %w", e.name, err)
	}
	ctx, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	for request(ctx, http.MethodGet, e.Client, "/health", "") != nil {
		if !e.process.Alive() {
			return fmt.Errorf("%s stopped while starting: %s", e.name, e.process.LogTail())
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("wait for %s: %w", e.name, err)
		}
	}
	return nil
}

func (e *etcdServer) kill() {
	if e.process.Alive() {
		e.process.KillAlone()
	}
}
