package cluster

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wake"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// aliveSeconds is how long a liveness key should outlast its node. etcd grants more if its elections
// are slow, so no promise rests on this being the most.
const aliveSeconds = 2

// lease is the etcd lease of a node's liveness key.
//
// All its renewals share one stream. The library's KeepAliveOnce opens one each time, and logs in
// for each: with etcd.user, that is a round of bcrypt on etcd twice a second for every node.
type lease struct {
	// id is changed by join, and then by maintain. mu lets keepLease read it, and others call hangUp.
	mu sync.Mutex
	id clientv3.LeaseID

	// The rest belongs to join, and then to keepLease.
	stream pb.Lease_LeaseKeepAliveClient
	hangUp context.CancelFunc
	// missed says that the last renewal had no answer.
	missed bool
	// loadsDue is the value of agent.loads from which the records can be trusted after such a gap.
	loadsDue uint64
}

func (l *lease) current() clientv3.LeaseID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.id
}

func (l *lease) replace(id clientv3.LeaseID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.id = id
}

// changeServer ends the stream, so that a renewal which hangs on it is sent again.
func (l *lease) changeServer() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hangUp != nil {
		l.hangUp()
	}
}

// renewal is the outcome of one attempt to extend a lease.
type renewal struct {
	id       clientv3.LeaseID
	began    clock.Instant
	lapsed   bool
	loadsDue uint64
	err      error
}

// keepLease does nothing but renew, so that no other dealings with etcd, however slow, cost the node its liveness key.
// It leaves the latest outcome in a channel with room for one, where a failure stays until it is taken.
func (a *agent) keepLease(ctx context.Context, outcomes chan renewal) {
	for tick := time.Tick(renewEvery); ; {
		if _, gone := a.cluster.wished(); gone {
			return
		}
		latest := a.extend(ctx)
		select {
		case untaken := <-outcomes:
			latest.err = cmp.Or(latest.err, untaken.err)
		default:
		}
		outcomes <- latest
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}

// renew extends the liveness key's time, or starts afresh if that has run out. It is for a node that has yet to join.
func (a *agent) renew(ctx context.Context) error { return a.replaceIfLapsed(ctx, a.extend(ctx)) }

func (a *agent) extend(ctx context.Context) renewal {
	l := &a.lease
	outcome := renewal{id: l.current(), began: clock.Now(), lapsed: true}
	if outcome.id == clientv3.NoLease {
		return outcome
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var followed int64
	a.state.read(func(r *records) { followed = r.revision })
	slow := time.AfterFunc(laggardAfter, func() { wake.Up(a.cluster.slowServer) })
	reply, err := a.keepAlive(ctx)
	if status.Code(err) == codes.Canceled && ctx.Err() == nil { // by changeServer, though the stream was new
		l.missed, outcome.began = true, clock.Now()
		reply, err = a.keepAlive(ctx)
	}
	slow.Stop()
	// After any of these, etcd may have been replaced, or restored with the lease in it. The watch
	// would then go on without a word, and miss every change up to the revision that it had reached.
	if err == nil && (reply.GetTTL() <= 0 || l.missed || reply.GetHeader().GetRevision() < followed) {
		l.loadsDue = a.loads.Load() + 1
		wake.Up(a.startOver)
	}
	l.missed = err != nil
	outcome.lapsed, outcome.loadsDue, outcome.err = reply.GetTTL() <= 0, l.loadsDue, err
	return outcome
}

// replaceIfLapsed returns a renewal's error, or else sees that the node has a lease.
func (a *agent) replaceIfLapsed(ctx context.Context, last renewal) error {
	if last.err != nil || !last.lapsed || last.id != a.lease.current() {
		return last.err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	granted, err := a.client.Load().Grant(ctx, aliveSeconds)
	if err == nil {
		a.lease.replace(granted.ID)
	}
	return err
}

// leaseOf returns the lease of a node's liveness key, or NoLease if there is no key.
func (a *agent) leaseOf(ctx context.Context, id placement.NodeID) (clientv3.LeaseID, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	key, err := a.client.Load().Get(ctx, a.prefix+aliveKey(id))
	if err != nil || len(key.Kvs) == 0 {
		return clientv3.NoLease, err
	}
	return clientv3.LeaseID(key.Kvs[0].Lease), nil
}

// lasts reports whether a lease has yet to lapse.
func (a *agent) lasts(ctx context.Context, id clientv3.LeaseID) (bool, error) {
	if id == clientv3.NoLease {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	reply, err := a.client.Load().TimeToLive(ctx, id)
	return err == nil && reply.TTL >= 0, err
}

// renews waits out the time that another node's lease has left, and reports whether it was extended. A dead node's key lasts until then.
func (a *agent) renews(ctx context.Context, id placement.NodeID) bool {
	secondsLeft := func() int64 {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		lease, err := a.leaseOf(ctx, id)
		if err != nil || lease == clientv3.NoLease {
			return 0
		}
		reply, err := a.client.Load().TimeToLive(ctx, lease)
		if err != nil {
			return 0
		}
		return reply.TTL // rounded down
	}
	left := secondsLeft()
	return left > 0 && sleep(ctx, time.Duration(left)*time.Second) && secondsLeft() > 0
}

// keepAlive tries a new stream if the old one has ended, as it does when its member of etcd restarts.
func (a *agent) keepAlive(ctx context.Context) (reply *pb.LeaseKeepAliveResponse, err error) {
	l := &a.lease
	if l.stream != nil {
		if reply, err = l.exchange(ctx); err == nil || ctx.Err() != nil {
			return reply, err
		}
		l.missed = true
	}
	var lifetime context.Context
	l.mu.Lock()
	lifetime, l.hangUp = context.WithCancel(clientv3.WithRequireLeader(a.ctx))
	l.mu.Unlock()
	stop := context.AfterFunc(ctx, l.hangUp)
	l.stream, err = clientv3.RetryLeaseClient(a.client.Load()).LeaseKeepAlive(lifetime, grpc.WaitForReady(true))
	if stop(); err != nil {
		l.hangUp()
		l.stream = nil
		return nil, err
	}
	return l.exchange(ctx)
}

func (l *lease) exchange(ctx context.Context) (reply *pb.LeaseKeepAliveResponse, err error) {
	defer context.AfterFunc(ctx, l.hangUp)()
	if err = l.stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(l.current())}); err == nil {
		reply, err = l.stream.Recv()
	}
	if err != nil {
		l.hangUp()
		l.stream = nil
	}
	return reply, err
}
