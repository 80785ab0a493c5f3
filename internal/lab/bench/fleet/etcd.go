package fleet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// etcdServer is a zone's etcd server on this host.
type etcdServer struct {
	host    *Host
	number  int
	process atomic.Pointer[proc.Process]
}

// dir is new for each run.
func (e *etcdServer) dir() string {
	return filepath.Join(e.host.Dir, fmt.Sprintf("etcd%d-%d", e.number, e.host.Run.Zero))
}

// start returns once the server has a leader.
func (e *etcdServer) start(ctx context.Context) error {
	h := e.host
	var peers []string
	for number := range h.cluster.Etcd {
		_, peer := h.cluster.etcd(number)
		peers = append(peers, peer.String())
	}
	clients, peer := h.cluster.etcd(e.number)
	cmd := exec.Command(h.Binary, "sandbox", "etcd", "--dir", e.dir(), "--bind", clients.listen().host,
		"--client", clients.String(), "--peer", peer.String(), "--peers", strings.Join(peers, ","))
	p, err := proc.Start(cmd, filepath.Join(h.Dir, fmt.Sprintf("etcd%d.log", e.number)))
	if err != nil {
		return err
	}
	e.process.Store(p)
	if err := await(ctx, "http://"+clients.String()+"/health", p.Alive); err != nil {
		return fmt.Errorf("etcd%d did not become ready: %w; its log ends with:\n%s", e.number, err, p.LogTail())
	}
	return nil
}

func (e *etcdServer) stop() {
	if p := e.process.Load(); p.Alive() {
		p.Kill()
	}
	_ = os.RemoveAll(e.dir()) // It holds nothing of value.
}
