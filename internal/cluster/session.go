package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/placement"
)

const (
	// aliveSeconds is how long a liveness key outlasts its node. etcd allows no less by default.
	aliveSeconds = 2
	renewEvery   = 500 * time.Millisecond
	// objectionTime is how long a starting node waits for a running one to defend its name.
	objectionTime = 300 * time.Millisecond
	// evictAfter counts the renewals for which a node must stay unheard. Counting, rather than
	// reading a clock, keeps a pause of this node from condemning the others.
	evictAfter = 4
)

// session is a node's dealings with etcd.
type session struct {
	cluster *Cluster
	state   *state
	log     *slog.Logger
	heard   func(placement.NodeID) bool
	prefix  string
	process string
	client  *clientv3.Client

	ctx       context.Context // ends with close
	cancel    context.CancelFunc
	running   sync.WaitGroup
	connected atomic.Bool
	asked     atomic.Bool   // for the name, since the records were last read whole
	wake      chan struct{} // the wish has changed
	startOver chan struct{} // the watch may have missed something
	failed    chan error

	// mu keeps a round of upkeep from undoing deregister.
	mu sync.Mutex

	// ttl is the etcd lease of the liveness key, and unheard counts each node's silent rounds.
	// They belong to join, and then to maintain.
	ttl     clientv3.LeaseID
	unheard map[placement.NodeID]int
	// missed says that the last renewal had no answer.
	missed bool
	// calm counts the renewals in a row that found every node in touch, by the revision of a key in formerDir.
	calm map[int64]int
}

func newSession(c *Cluster, heard func(placement.NodeID) bool) *session {
	if heard == nil {
		heard = func(placement.NodeID) bool { return false }
	}
	s := &session{
		cluster: c, state: c.state, log: c.log, heard: heard,
		prefix:    c.config.Load().Etcd.Prefix + "/",
		process:   rand.Text(),
		wake:      make(chan struct{}, 1),
		startOver: make(chan struct{}, 1),
		failed:    make(chan error, 1),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

func (s *session) join(ctx context.Context) error {
	cfg := s.cluster.config.Load()
	var unreadable error
	err := s.persist(ctx, func() (err error) {
		if s.client == nil {
			if s.client, err = dial(cfg.Etcd); err != nil {
				return err
			}
		}
		unreadable, err = s.load(ctx)
		return err
	})
	if err = errors.Join(err, unreadable); err != nil {
		return err
	}
	s.connected.Store(true)
	s.running.Go(func() { s.follow(s.ctx) })

	var postponed bool
	for _, step := range []func() error{
		func() error { return s.claimName(ctx) },
		func() error {
			err := s.cluster.offer(ctx, cfg.Spec, true)
			if postponed = errors.Is(err, ErrUnsettled); postponed {
				return nil
			}
			return err
		},
		func() error { return s.register(ctx) },
	} {
		if err := s.persist(ctx, step); err != nil {
			return err
		}
	}
	s.running.Go(func() { s.maintain(s.ctx) })
	if postponed {
		s.running.Go(func() { s.cluster.logReload(s.cluster.reload(s.ctx, cfg)) })
	}
	return nil
}

// errRaced says that a record changed between reading and writing it.
var errRaced = errors.New("another node wrote first")

// persist repeats a step of joining until it works, or cannot.
func (s *session) persist(ctx context.Context, step func() error) error {
	var logged time.Time
	for {
		err, pause := step(), retryEvery
		switch {
		case err == nil, errors.Is(err, ErrNameInUse), errors.Is(err, ErrInvalid):
			return err
		case errors.Is(err, rpctypes.ErrAuthFailed), errors.Is(err, rpctypes.ErrPermissionDenied), errors.Is(err, rpctypes.ErrUserEmpty):
			return fmt.Errorf("%w; check etcd.user, etcd.password and the user's rights on %s", err, s.prefix)
		case errors.Is(err, errRaced):
			pause /= 25
		case time.Since(logged) > 10*time.Second && ctx.Err() == nil:
			logged = time.Now()
			s.log.Warn("waiting for etcd; check etcd.endpoints and etcd.tls", "error", err)
		}
		if !sleep(ctx, pause) {
			return fmt.Errorf("wait for etcd: %w", errors.Join(ctx.Err(), err))
		}
	}
}

// maintain keeps this node's records as they should be, and removes those of dead nodes.
func (s *session) maintain(ctx context.Context) {
	tick := time.NewTicker(renewEvery)
	defer tick.Stop()
	for due := true; ; {
		updated := s.state.read(func(*records) {})
		err := s.upkeep(ctx, due)
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, ErrNameInUse):
			s.failed <- fmt.Errorf("node %q: %w", s.cluster.self, err)
			return
		case err != nil && !errors.Is(err, errRaced):
			s.setConnected(err)
			updated = nil // try again at the next tick
			// After an outage, the others need time to restore their liveness keys.
			clear(s.unheard)
			clear(s.calm)
		case due:
			s.setConnected(nil)
		}
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
			due = true
		case <-updated:
			due = false
		case <-s.wake:
			due = false
		}
	}
}

func (s *session) upkeep(ctx context.Context, due bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, gone := s.cluster.wished(); gone {
		return nil
	}
	if due {
		if err := s.renew(ctx); err != nil {
			return err
		}
	}
	if err := s.defendName(ctx); err != nil {
		return err
	}
	if err := s.publishRecord(ctx); err != nil || !due {
		return err
	}
	var spec config.Spec
	s.state.read(func(r *records) { spec = *r.spec })
	if err := s.seed(ctx, spec); err != nil {
		return err
	}
	if err := s.evict(ctx); err != nil {
		return err
	}
	return s.settle(ctx)
}

func (s *session) setConnected(err error) {
	if s.connected.Swap(err == nil) == (err == nil) {
		return
	}
	if err != nil {
		s.log.Warn("etcd does not answer; serving with the last known cluster", "error", err)
	} else {
		s.log.Info("etcd answers again")
	}
	s.state.notify()
}

// renew extends the liveness key's time, or starts afresh if that has run out.
func (s *session) renew(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if s.ttl != clientv3.NoLease {
		var followed int64
		s.state.read(func(r *records) { followed = r.revision })
		reply, err := s.client.KeepAliveOnce(ctx, s.ttl)
		lapsed := errors.Is(err, rpctypes.ErrLeaseNotFound)
		// After any of these, etcd may have been replaced, or restored with the lease in it. The watch
		// would then go on without a word, and miss every change up to the revision that it had reached.
		if lapsed || err == nil && (s.missed || reply.GetRevision() < followed) {
			poke(s.startOver)
		}
		if s.missed = err != nil && !lapsed; !lapsed {
			return err
		}
	}
	granted, err := s.client.Grant(ctx, aliveSeconds)
	if err == nil {
		s.ttl = granted.ID
	}
	return err
}

func (s *session) close() {
	s.cancel()
	s.running.Wait()
	if s.client != nil {
		_ = s.client.Close() // it reports only its own cancellation
	}
}
