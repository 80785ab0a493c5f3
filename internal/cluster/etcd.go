package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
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
	"github.com/freshet/freshet/internal/model/wake"
)

const (
	// requestTimeout bounds each request to etcd.
	requestTimeout = 2 * time.Second
	retryEvery     = 250 * time.Millisecond
	// maxOperations stays below the 128 that etcd allows a transaction.
	maxOperations = 100
)

// Dial returns a client of an etcd.
func Dial(cfg *config.Etcd) (*clientv3.Client, error) {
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
		}), grpc.WithChainUnaryInterceptor(new(logins).intercept)},
	})
}

// load reads every record. It returns what it could not decode apart from its own failure.
func (a *agent) load(ctx context.Context) (unreadable, err error) {
	reply, err := a.readSoonest(ctx, requestTimeout/2, clientv3.OpGet(a.prefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	a.asked.Store(false)
	a.noteEtcd(reply.Header)
	unreadable = a.state.reset(reply.Header.Revision, changesOf(a.prefix, (*clientv3.GetResponse)(reply.Responses[0].GetResponseRange())))
	a.loads.Add(1)
	a.state.notify()
	return unreadable, nil
}

// follow keeps the records up to date. Whatever ends a watch, be it a compaction or the loss of
// etcd's leader, the remedy is to read everything again.
func (a *agent) follow(ctx context.Context) {
	for {
		a.watch(ctx)
		for tries := new(retries); ; {
			if !tries.wait(ctx) {
				return
			}
			unreadable, err := a.load(ctx)
			if unreadable != nil {
				a.log.Error("ignoring records", "error", unreadable)
			}
			if err == nil {
				wake.Up(a.wake)
				break
			}
		}
	}
}

func (a *agent) watch(ctx context.Context) {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	// Watch itself blocks while etcd is away, so a request to start over must cancel it.
	a.running.Go(func() {
		select {
		case <-a.startOver:
			cancel()
		case <-ctx.Done():
		}
	})
	var revision int64
	a.state.read(func(r *records) { revision = r.revision })
	for reply := range a.client.Load().Watch(ctx, a.prefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1)) {
		if reply.Err() != nil {
			return
		}
		var changes []change
		for _, event := range reply.Events {
			c := changeOf(a.prefix, event.Kv)
			if event.Type == mvccpb.DELETE {
				c.value, c.version = nil, 0
			}
			changes, revision = append(changes, c), c.revision
		}
		a.state.apply(revision, changes...)
	}
}

func changesOf(prefix string, reply *clientv3.GetResponse) (all []change) {
	for _, kv := range reply.Kvs {
		all = append(all, changeOf(prefix, kv))
	}
	return all
}

func changeOf(prefix string, kv *mvccpb.KeyValue) change {
	return change{
		key:      strings.TrimPrefix(string(kv.Key), prefix),
		value:    append([]byte{}, kv.Value...),
		revision: kv.ModRevision,
		version:  kv.Version,
	}
}

// unchanged is the condition that a key is still at a revision. Zero means that it is absent.
func (a *agent) unchanged(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(a.prefix+key), "=", revision)
}

// errRaced says that a record changed between reading and writing it.
var errRaced = errors.New("another node wrote first")

// commit makes the changes, as a new edition if they count, or returns errRaced if a condition fails.
func (a *agent) commit(ctx context.Context, conditions []clientv3.Cmp, changes ...change) error {
	if !slices.ContainsFunc(changes, change.counts) {
		return a.transact(ctx, conditions, a.operations(changes))
	}
	var behind bool
	var version int64
	a.state.read(func(r *records) {
		behind, version = r.behind, r.editionVersion
		uncontested, counts := a.countMarks(r, changes)
		conditions, changes = slices.Concat(conditions, uncontested), slices.Concat(changes, counts)
	})
	if behind {
		return errBehind
	}
	ops := a.operations(changes)
	// An etcd that has just lost records takes no change, which putting them back would undo.
	intact := clientv3.Compare(clientv3.Version(a.prefix+editionKey), ">", version-1)
	if slices.ContainsFunc(changes, change.altersSpec) {
		ops = append(ops, a.touch(decisionsKey))
	}
	return a.transact(ctx, append(conditions, intact), append(ops, a.touch(editionKey)))
}

// touch raises a key's version.
func (a *agent) touch(key string) clientv3.Op {
	return clientv3.OpPut(a.prefix+key, "", clientv3.WithIgnoreValue())
}

func (a *agent) operations(changes []change) (ops []clientv3.Op) {
	for _, c := range changes {
		switch {
		case c.value == nil:
			ops = append(ops, clientv3.OpDelete(a.prefix+c.key))
		case strings.HasPrefix(c.key, aliveDir):
			ops = append(ops, clientv3.OpPut(a.prefix+c.key, string(c.value), clientv3.WithLease(a.lease.id)))
		default:
			ops = append(ops, clientv3.OpPut(a.prefix+c.key, string(c.value)))
		}
	}
	if slices.ContainsFunc(changes, func(c change) bool { return c.value != nil && strings.HasPrefix(c.key, outDir) }) {
		ops = append(ops, a.ensureTripwire())
	}
	return ops
}

// transact runs operations if the conditions hold and the home is open, and then waits until the records show them.
func (a *agent) transact(ctx context.Context, conditions []clientv3.Cmp, ops []clientv3.Op) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := a.cluster.HomeProblem(); errors.Is(err, ErrMoved) {
		return err
	}
	reply, err := a.client.Load().Txn(ctx).If(conditions...).Then(ops...).Commit()
	switch {
	case errors.Is(err, rpctypes.ErrRequestTooLarge) || status.Code(err) == codes.ResourceExhausted:
		return fmt.Errorf("%w: the shards and tables do not fit in one request; raise etcd's --max-request-bytes: %w", ErrInvalid, err)
	case err != nil:
		return err
	case !reply.Succeeded:
		return errRaced
	}
	// Deleting an absent key makes no event, and the reply's revision may be another program's.
	for _, op := range reply.Responses {
		if op.GetResponsePut() != nil || op.GetResponseDeleteRange().GetDeleted() > 0 {
			return a.state.await(ctx, func(r *records) bool { return r.revision >= reply.Header.Revision })
		}
	}
	return nil
}

// open connects, and reads every record.
func open(ctx context.Context, cfg *config.Etcd) (*clientv3.Client, *clientv3.GetResponse, error) {
	client, err := Dial(cfg)
	if err != nil {
		return nil, nil, diagnose(ctx, cfg, err)
	}
	reading, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	reply, err := client.Get(reading, cfg.Prefix+"/", clientv3.WithPrefix())
	if err != nil {
		_ = client.Close()
		return nil, nil, diagnose(ctx, cfg, err)
	}
	return client, reply, nil
}

// refusesUser reports whether etcd answered, and turned the credentials down.
func refusesUser(err error) bool {
	return errors.Is(err, rpctypes.ErrAuthFailed) || errors.Is(err, rpctypes.ErrPermissionDenied) || errors.Is(err, rpctypes.ErrUserEmpty)
}

// diagnose adds the likely cause to an error. gRPC hides a failed handshake behind a timeout.
func diagnose(ctx context.Context, cfg *config.Etcd, err error) error {
	if refusesUser(err) {
		return fmt.Errorf("%w; check etcd.user, etcd.password and the user's rights on %s/", err, cfg.Prefix)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, addr, _ := strings.Cut(strings.TrimRight(cfg.Endpoints[0], "/"), "://")
	dialer := new(net.Dialer).DialContext
	if cfg.TLS != nil {
		dialer = (&tls.Dialer{Config: cfg.TLS}).DialContext
	}
	conn, cause := dialer(ctx, "tcp", addr)
	switch {
	case errors.As(cause, new(*tls.CertificateVerificationError)):
		return fmt.Errorf("%w: %w; set etcd.tls.ca to the authority that signed etcd's certificate", err, cause)
	case cause != nil:
		return fmt.Errorf("%w: %w; check etcd.endpoints", err, cause)
	}
	_ = conn.Close()
	return fmt.Errorf("%w; check that etcd has a leader, and accepts this scheme and the certificate in etcd.tls", err)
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
