package cluster

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/freshet/freshet/internal/config"
)

const (
	// requestTimeout bounds each request to etcd.
	requestTimeout = 2 * time.Second
	retryEvery     = 250 * time.Millisecond
	// maxOperations stays below the 128 that etcd allows a transaction.
	maxOperations = 100
)

func dial(cfg *config.Etcd) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{
		Endpoints:            cfg.Endpoints,
		TLS:                  cfg.TLS,
		Username:             cfg.User,
		Password:             cfg.Password.Reveal(),
		DialTimeout:          requestTimeout,
		DialKeepAliveTime:    10 * time.Second, // the least that gRPC allows
		DialKeepAliveTimeout: requestTimeout,
		MaxCallSendMsgSize:   64 << 20, // so that only etcd's own limit applies
		Logger:               zap.NewNop(),
		// By default gRPC would wait up to two minutes to notice the end of an outage.
		DialOptions: []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: requestTimeout,
		})},
	})
}

// load reads every record. It returns what it could not decode apart from its own failure.
func (s *session) load(ctx context.Context) (unreadable, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	reply, err := s.client.Get(ctx, s.prefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	var all []change
	for _, kv := range reply.Kvs {
		all = append(all, s.changeOf(kv))
	}
	s.asked.Store(false)
	return s.state.reset(reply.Header.Revision, all), nil
}

// follow keeps the records up to date. Whatever ends a watch, be it a compaction or the loss of
// etcd's leader, the remedy is to read everything again.
func (s *session) follow(ctx context.Context) {
	for {
		s.watch(ctx)
		for {
			if !sleep(ctx, retryEvery) {
				return
			}
			unreadable, err := s.load(ctx)
			if unreadable != nil {
				s.log.Error("ignoring records", "error", unreadable)
			}
			if err == nil {
				break
			}
		}
	}
}

func (s *session) watch(ctx context.Context) {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	// Watch itself blocks while etcd is away, so a request to start over must cancel it.
	s.running.Go(func() {
		select {
		case <-s.startOver:
			cancel()
		case <-ctx.Done():
		}
	})
	var revision int64
	s.state.read(func(r *records) { revision = r.revision })
	for reply := range s.client.Watch(ctx, s.prefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1)) {
		if reply.Err() != nil {
			return
		}
		var changes []change
		for _, event := range reply.Events {
			c := s.changeOf(event.Kv)
			if event.Type == mvccpb.DELETE {
				c.value = nil
			}
			changes, revision = append(changes, c), c.revision
		}
		s.state.apply(revision, changes...)
	}
}

func (s *session) changeOf(kv *mvccpb.KeyValue) change {
	return change{
		key:      strings.TrimPrefix(string(kv.Key), s.prefix),
		value:    append([]byte{}, kv.Value...),
		revision: kv.ModRevision,
	}
}

// unchanged is the condition that a key is still at a revision. Zero means that it is absent.
func (s *session) unchanged(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(s.prefix+key), "=", revision)
}

// commit makes the changes if the conditions hold, and then waits until the records show them.
func (s *session) commit(ctx context.Context, conditions []clientv3.Cmp, changes ...change) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var ops []clientv3.Op
	for _, c := range changes {
		switch {
		case c.value == nil:
			ops = append(ops, clientv3.OpDelete(s.prefix+c.key))
		case strings.HasPrefix(c.key, aliveDir):
			ops = append(ops, clientv3.OpPut(s.prefix+c.key, string(c.value), clientv3.WithLease(s.ttl)))
		default:
			ops = append(ops, clientv3.OpPut(s.prefix+c.key, string(c.value)))
		}
	}
	reply, err := s.client.Txn(ctx).If(conditions...).Then(ops...).Commit()
	if errors.Is(err, rpctypes.ErrRequestTooLarge) || status.Code(err) == codes.ResourceExhausted {
		return false, fmt.Errorf("%w: the shards and tables do not fit in one request; raise etcd's --max-request-bytes: %w", ErrInvalid, err)
	}
	if err != nil || !reply.Succeeded {
		return false, err
	}
	// Deleting an absent key makes no event, and the reply's revision may be another program's.
	for _, op := range reply.Responses {
		if op.GetResponsePut() != nil || op.GetResponseDeleteRange().GetDeleted() > 0 {
			return true, s.state.await(ctx, func(r *records) bool { return r.revision >= reply.Header.Revision })
		}
	}
	return true, nil
}

// seed stores a Spec unless etcd has one.
func (s *session) seed(ctx context.Context, spec config.Spec) error {
	stored := func(r *records) bool { return r.revisions[specKey] != 0 }
	var done bool
	if s.state.read(func(r *records) { done = stored(r) }); done {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if _, err := s.commit(ctx, []clientv3.Cmp{s.unchanged(specKey, 0)}, put(specKey, spec)); err != nil {
		return fmt.Errorf("store the shards and tables: %w", err)
	}
	return s.state.await(ctx, func(r *records) bool { return stored(r) && r.spec != nil })
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
