package cluster

import (
	"cmp"
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// noticeTime is how long a node that has missed a change of settings may go on answering under the old ones:
// until it has found that it is out of touch, has learnt of the change from the store, and its horizon has run out.
const noticeTime = driftAfter + 500*time.Millisecond + protocol.Bound

// identity returns what the cluster is known by, given what it was known by before. A single node has no
// edition, and goes by the first database that it had, as it will again after a restart.
func (r *records) identity(was placement.Cluster) placement.Cluster {
	if r.spec == nil {
		return was
	}
	names := r.spec.Shards[0].DatabaseNames()
	return placement.Cluster{ID: cmp.Or(placement.ClusterID(r.edition.Founded), was.ID, placement.ClusterID(names[0])), Databases: names}
}

func (r *records) settings() protocol.Digest {
	sum := xxhash.Sum64String(r.whole)
	for mark := range r.marks {
		sum ^= xxhash.Sum64String(mark)
	}
	for key := range r.decided {
		sum ^= xxhash.Sum64(append([]byte(key), r.stored[key]...))
	}
	return protocol.Digest(sum)
}

// FirstView is the cluster as this node found it, before it had offered its file.
func (c *Cluster) FirstView() *View { return c.state.first.Load() }

// Changes counts the changes to the cluster's records that this node has seen.
func (c *Cluster) Changes() protocol.Count { return protocol.Count(c.state.changes.Load()) }

// InTouch reports whether etcd has lately confirmed this node's records. It is always true for a single node.
func (c *Cluster) InTouch(now clock.Instant) bool {
	return c.agent == nil || now.Sub(clock.Instant(c.agent.confirmed.Load())) <= driftAfter
}

// AwaitDecisions returns once every node has taken the latest Spec, marks and drops, or must have stopped answering for lack of them.
func (c *Cluster) AwaitDecisions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, noticeTime)
	defer cancel()
	if c.agent == nil {
		c.awaitFollowing(ctx)
		return
	}
	var revision int64
	c.state.read(func(r *records) { revision = r.revisions[decisionsKey] })
	_ = c.state.await(ctx, func(r *records) bool { return r.allFollow(revision) }) // the time limit is as good an end
}

// awaitFollowing returns once this node acts on no view before the present one.
func (c *Cluster) awaitFollowing(ctx context.Context) {
	for present := c.View(); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if following := c.following.Load(); following == nil || following.announced >= present.announced {
			return
		}
	}
}
