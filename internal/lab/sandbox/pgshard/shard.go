// Package pgshard runs one shard of real PostgreSQL servers: a primary and its physical replicas.
//
// Unless the shard is asynchronous, a write is acknowledged only once a replica has it, and
// Failover promotes the replica that has most. No acknowledged write is then lost, provided
// that every replica that may hold one alone is running. All methods are safe for concurrent use.
package pgshard

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// TierRole is the role that the tier connects as. It starts with LOGIN and REPLICATION only.
const TierRole = "freshet"

// Options describe a shard. The zero value is a lone primary on loopback.
type Options struct {
	// Dir receives the logs, and the data until Close. If PostgreSQL's user cannot reach it, or
	// it is empty, the data goes to the system's temporary directory.
	Dir string
	// Number names the members: s2m0, s2m1 and so on for shard 2.
	Number   int
	Replicas int
	// Async acknowledges writes without waiting for a replica.
	Async bool
	// Host is the address to listen on. It defaults to 127.0.0.1. Every role but the superuser
	// is trusted without a password, so any other address belongs on a private network.
	Host string
	// Password is the superuser's. It defaults to a random one.
	Password string
	// Template, if set, is copied in place of running initdb. The shard then has the template's
	// password, and without a Dir keeps its data beside the template.
	Template *Template
	// Settings override those of every member's postgresql.conf.
	Settings map[string]string
	// NoScouts refuses TierRole physical replication, as managed services do.
	NoScouts bool
	// Via returns the address through which replicas reach a member, such as a proxy's. It is
	// called once for each member, before any starts. By default they connect directly.
	Via func(*Member) (string, error)
}

// Shard is a running primary and its replicas.
type Shard struct {
	// Members keep their order through promotions. The first starts as the primary.
	Members []*Member

	opts       Options
	install    pgbin.Install
	ports      ports.Claims
	removeData func() error

	roles   sync.Mutex // held while members change roles
	primary atomic.Pointer[Member]
}

// Start creates a shard with a system id of its own, and returns once every replica streams.
func Start(ctx context.Context, opts Options) (*Shard, error) {
	install, err := pgbin.Find()
	if err != nil {
		return nil, err
	}
	opts.Host = cmp.Or(opts.Host, "127.0.0.1")
	opts.Password = cmp.Or(opts.Password, rand.Text())
	if opts.Template != nil {
		opts.Password = opts.Template.password()
	}
	s := &Shard{opts: opts, install: install}
	if err = s.layOut(); err == nil {
		err = s.boot(ctx)
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("start shard %d: %w", opts.Number, err)
	}
	return s, nil
}

// makeDataDir makes the directory that removeData removes: under parent if PostgreSQL's user can reach that.
func (s *Shard) makeDataDir(parent, pattern string) (dir string, err error) {
	if parent == "" || !s.install.CanEnter(parent) {
		parent = os.TempDir()
		if !s.install.CanEnter(parent) {
			parent = "/tmp" // root's TMPDIR may be private too
		}
	}
	if dir, s.removeData, err = proc.TempDir(parent, pattern); err != nil {
		return "", err
	}
	return dir, s.install.Own(dir)
}

func (s *Shard) layOut() (err error) {
	var parent string
	if s.opts.Dir != "" {
		if parent, err = filepath.Abs(s.opts.Dir); err != nil {
			return err
		}
	} else if s.opts.Template != nil {
		parent = s.opts.Template.parent()
	}
	data, err := s.makeDataDir(parent, fmt.Sprintf("freshet-shard%d-", s.opts.Number))
	if err != nil {
		return err
	}

	for i := range 1 + s.opts.Replicas {
		m := &Member{Name: fmt.Sprintf("s%dm%d", s.opts.Number, i), shard: s}
		m.DataDir = filepath.Join(data, m.Name)
		m.Log = filepath.Join(cmp.Or(s.opts.Dir, data), m.Name+".log")
		if m.Addr, err = s.ports.Free(s.opts.Host); err != nil {
			return err
		}
		m.DSN, m.TierURL, m.via = m.DSNAt(m.Addr), TierURLAt(m.Addr), m.Addr
		if s.opts.Via != nil {
			if m.via, err = s.opts.Via(m); err != nil {
				return err
			}
		}
		s.Members = append(s.Members, m)
	}
	s.primary.Store(s.Members[0])
	return nil
}

func (s *Shard) boot(ctx context.Context) error {
	primary := s.Primary()
	if err := primary.initialize(ctx); err != nil {
		return err
	}
	if err := primary.Start(ctx); err != nil {
		return err
	}
	// No replica exists yet to confirm this commit.
	if err := primary.Exec(ctx, "SET synchronous_commit = local; CREATE ROLE "+TierRole+" LOGIN REPLICATION IN ROLE pg_use_reserved_connections"); err != nil {
		return err
	}
	if err := s.createSlots(ctx, primary); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, m := range s.Members[1:] {
		group.Go(func() error { return m.clone(ctx, primary) })
	}
	return group.Wait()
}

// Primary returns the member that was promoted last, whether or not it is running.
func (s *Shard) Primary() *Member { return s.primary.Load() }

// Replicas returns the members that follow the primary, running or not. A replaced primary is
// not among them until it has rejoined.
func (s *Shard) Replicas() []*Member {
	var replicas []*Member
	for _, m := range s.Members {
		if m.isStandby() {
			replicas = append(replicas, m)
		}
	}
	return replicas
}

// Version returns PostgreSQL's major version.
func (s *Shard) Version() int { return s.install.Version }

// Close stops every member and deletes the data.
func (s *Shard) Close() error {
	var stopping sync.WaitGroup
	for _, m := range s.Members {
		stopping.Go(func() { m.halt(syscall.SIGQUIT, 2*time.Second) })
	}
	stopping.Wait()
	s.ports.Release()
	if s.removeData == nil {
		return nil
	}
	return s.removeData()
}
