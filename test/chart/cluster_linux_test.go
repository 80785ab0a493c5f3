package chart

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

const (
	machines = 3
	patience = time.Minute
)

// cluster plays Kubernetes' controllers, for three machines in three zones with a pod on each.
type cluster struct {
	t          *testing.T
	dir, image string
	// network is the first three numbers of the pods' addresses. Each pod gets a new one.
	network string
	ports   ports.Claims
	secrets map[string]files
	release *release
	created int

	mu   sync.Mutex // guards changes of pods against the Service
	pods [machines]*pod
}

// clusters counts those made. Pods have fixed ports, so no two clusters may share a network.
var clusters atomic.Int32

func newCluster(t *testing.T, image string) *cluster {
	c := &cluster{t: t, dir: publicDir(t), image: image, network: fmt.Sprintf("127.%d.%d", 1+rand.N(250), (os.Getpid()+int(clusters.Add(1)))%256)}
	t.Cleanup(c.ports.Release)
	return c
}

// relay listens on a free port until the test ends.
func (c *cluster) relay(router relay.Router) string {
	addr, err := c.ports.Free("127.0.0.1")
	check(c.t, err)
	r, err := relay.Listen(addr, router)
	check(c.t, err)
	c.t.Cleanup(r.Close)
	return addr
}

// service returns an address that leads each connection to any ready pod.
func (c *cluster) service() string {
	port := c.release.service.Spec.Ports[0].TargetPort
	return c.relay(func(context.Context, net.Conn, func()) (relay.Route, error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		return relay.Route{Upstream: c.pods[rand.N(machines)].addr(port)}, nil
	})
}

func (c *cluster) mount(p *pod) {
	p.mount(map[string]files{c.release.file.Name: c.release.file.Data}, c.secrets)
}

func (c *cluster) create(machine int) *pod {
	c.created++
	name := fmt.Sprint("freshet-", c.created)
	p := &pod{
		t: c.t, spec: c.release.template().Spec, name: name, ip: fmt.Sprint(c.network, ".", c.created), zone: fmt.Sprint("zone-", machine),
		dir: filepath.Join(c.dir, name), machine: filepath.Join(c.dir, fmt.Sprint(machine)), image: c.image,
	}
	c.mount(p)
	p.start()
	return p
}

// admit gives a pod its place behind the Service once it is ready.
func (c *cluster) admit(machine int, p *pod) {
	c.t.Helper()
	eventually(c.t, p.ready)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pods[machine] = p
}

// roll replaces each pod, as the release's strategy says. It leaves out minReadySeconds, and so is harder on the nodes than Kubernetes.
func (c *cluster) roll(next *release, whenReady func(*pod)) {
	c.release = next
	old := slices.Clone(c.pods[:])
	for _, p := range old {
		c.mount(p) // running pods see the new ConfigMap too
	}
	var stopping sync.WaitGroup
	defer stopping.Wait()
	for machine, p := range old {
		if !next.surges() {
			p.terminate()
		}
		c.admit(machine, c.create(machine))
		whenReady(c.pods[machine])
		if next.surges() {
			stopping.Wait()
			stopping.Go(p.terminate)
		}
	}
}

// eventually repeats an attempt until it has no complaint.
func eventually(t *testing.T, attempt func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		err := attempt()
		if err == nil {
			return
		}
		if time.Now().After(deadline) || t.Failed() {
			t.Fatal(err)
		}
	}
}

// complain returns an error unless ok.
func complain(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}
