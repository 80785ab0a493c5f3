// Package sandbox runs a whole Freshet cluster on this machine, and breaks it on request.
//
// Shards are real PostgreSQL servers and nodes are real processes. Every link but the one from
// clients to nodes passes through a relay in this process, so that network faults need no
// privileges and origin reads are counted on the wire. No process outlives the sandbox, even
// if it is killed. All methods are safe for concurrent use.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

// Sandbox is a running cluster.
type Sandbox struct {
	opts  Options
	lock  *os.File // keeps a second sandbox out of the directory
	ports ports.Claims
	// sockets is the directory of the Unix sockets.
	sockets string
	shards  []*shard
	gate    *gate
	// etcd has a server for each zone, or none if there is no node.
	etcd           []*etcdServer
	removeEtcdData func() error
	// coordinator is between etcd and every node.
	coordinator relay.Valve

	// life ends when Close begins. Faults run under it, so that each is seen through to its end.
	life    context.Context
	endLife context.CancelFunc
	working sync.WaitGroup
	closing sync.Once

	moving     sync.Mutex // held during a range move
	publishing sync.Mutex // held while sandbox.json is written
	published  bool

	mu      sync.Mutex
	nodes   []*node
	relays  []*relay.Relay
	control string
}

// Up starts a sandbox and returns once reads work. Cancelling ctx later has no effect on it.
func Up(ctx context.Context, opts Options) (*Sandbox, error) {
	opts, err := opts.resolve()
	if err != nil {
		return nil, err
	}
	s := &Sandbox{opts: opts, gate: newGate(opts.Shards)}
	if s.lock, err = lockDir(opts.Dir); err != nil {
		return nil, err
	}
	s.life, s.endLife = context.WithCancel(context.Background())
	if err := s.start(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("another sandbox is running in %s; stop it, or use another directory", dir)
	}
	return lock, nil
}

func (s *Sandbox) start(ctx context.Context) error {
	if err := s.unpublish(); err != nil { // a killed sandbox leaves its file behind
		return err
	}
	if err := s.makeSocketDir(); err != nil {
		return err
	}
	// Ports that were asked for come first, so that a clash is reported at once.
	if !s.opts.OrAnyPort {
		if err := s.addFirstNodes(); err != nil {
			return err
		}
	}
	if err := s.startStore(ctx); err != nil {
		return err
	}
	if s.opts.Prepare != nil {
		if err := s.opts.Prepare(ctx, s); err != nil {
			return err
		}
	}
	// The usual ones come last, since a claim keeps only other sandboxes away.
	if err := s.addFirstNodes(); err != nil {
		return err
	}
	if err := s.startNodes(ctx, s.allNodes()); err != nil {
		return err
	}
	if err := s.awaitReads(ctx); err != nil {
		return err
	}
	if err := s.awaitRecords(ctx); err != nil {
		return err
	}
	if err := s.serveControl(); err != nil {
		return err
	}
	s.publishing.Lock()
	s.published = true
	s.publishing.Unlock()
	return s.publish()
}

func (s *Sandbox) addFirstNodes() error {
	for range s.opts.Nodes - len(s.allNodes()) {
		if _, err := s.addNode(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sandbox) startStore(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	if s.opts.Nodes > 0 {
		group.Go(func() error { return s.startEtcd(ctx) })
	}
	for number := range s.opts.Shards {
		s.shards = append(s.shards, newShard(s, number))
	}
	for _, sh := range s.shards {
		group.Go(func() error { return sh.start(ctx) })
	}
	return group.Wait()
}

func (s *Sandbox) path(name string) string { return filepath.Join(s.opts.Dir, name) }

// listen starts a relay that lasts as long as the sandbox.
func (s *Sandbox) listen(start func(addr string) (*relay.Relay, error)) (addr string, err error) {
	if addr, err = s.ports.Free(host); err != nil {
		return "", err
	}
	return addr, s.keep(start(addr))
}

func (s *Sandbox) keep(r *relay.Relay, err error) error {
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.relays = append(s.relays, r)
	}
	return err
}

// background runs work that Close waits for. It reports false if the sandbox is closing.
func (s *Sandbox) background(work func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() != nil {
		return false
	}
	s.working.Go(work)
	return true
}

func (s *Sandbox) allNodes() []*node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.nodes)
}

// Close stops everything and deletes the databases. Logs and configurations stay in the directory.
func (s *Sandbox) Close() (err error) {
	s.closing.Do(func() {
		s.mu.Lock()
		s.endLife()
		s.mu.Unlock()
		s.working.Wait()

		errs := make([]error, len(s.shards))
		var stopping sync.WaitGroup
		for _, n := range s.nodes {
			stopping.Go(n.kill)
		}
		for _, e := range s.etcd {
			stopping.Go(e.kill)
		}
		for i, sh := range s.shards {
			if sh.pg != nil {
				stopping.Go(func() { errs[i] = sh.pg.Close() })
			}
		}
		stopping.Wait()
		for _, r := range s.relays {
			r.Close()
		}
		for _, n := range s.nodes {
			errs = append(errs, os.RemoveAll(n.dataDir()))
		}
		if s.removeEtcdData != nil {
			errs = append(errs, s.removeEtcdData())
		}
		s.ports.Release()
		err = errors.Join(append(errs, s.unpublish(), s.lock.Close())...)
	})
	return err
}
