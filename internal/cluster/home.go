package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/freshet/freshet/internal/model/placement"
)

// A cluster's records have one home: one prefix of one etcd. While nodes move to another, there are two copies:
//
//  1. Node a has moved, and b has not. The primary and b are cut off from the rest.
//  2. A replica is promoted. Node a names it in the new etcd, and admits it.
//  3. Node b reads the old etcd in place of that replica's answer, and serves the old primary's rows.
//
// So a new home is not in force until the old one has been closed, or every node has left it. Nobody reads or
// writes a shard's record in a home that is not in force, and the nodes there count as out of touch with etcd.

const (
	// formerHomes bounds home.Former.
	formerHomes = 16
	// renamesPerNode is what each node adds to that bound for home.Renamed. It allows for a few starts that fail.
	renamesPerNode = 4
)

// ErrMoved says that the cluster has left the etcd that a file names.
var ErrMoved = errors.New("the cluster has moved to another etcd; give this file its etcd.endpoints. " +
	"To come back, reload a running node with these, or stop all nodes and delete this etcd's keys under etcd.prefix")

var errAwaited = errors.New("may still use an earlier etcd; reload them with this one's endpoints, " +
	"or make sure that they have stopped and run freshet stopped with their names")

// home is the value of homeKey. A cluster that has never moved has none, and each run of a single node has its own.
type home struct {
	ID placement.HomeID `json:"id,omitempty"`
	// Former lists the homes that this one has replaced, the latest last.
	Former []placement.HomeID `json:"former,omitempty"`
	// Renamed lists the homes that renameHome has left behind, the latest last. They may still be in force in another copy of etcd.
	Renamed []placement.HomeID `json:"renamed,omitempty"`
	// Awaited lists the nodes that may still be using a former home.
	Awaited []placement.NodeID `json:"awaited,omitempty"`
	// Forgotten says that such a node has stopped, and so could not bring the records that it had seen there.
	Forgotten bool `json:"forgotten,omitempty"`
	// ClosedFor is the home that has replaced this one.
	ClosedFor placement.HomeID `json:"closed_for,omitempty"`
}

// problem says why the home is not in force.
func (h home) problem() error {
	switch {
	case h.ClosedFor != "":
		return ErrMoved
	case len(h.Awaited) > 0:
		return fmt.Errorf("%w: nodes %q %w", ErrUnsettled, h.Awaited, errAwaited)
	case h.Forgotten:
		return errBehind
	}
	return nil
}

// without returns the home once some nodes are no longer awaited.
func (h home) without(arrived func(placement.NodeID) bool) home {
	h.Awaited = slices.DeleteFunc(slices.Clone(h.Awaited), arrived)
	return h
}

// withoutStopped is without, for nodes whose memory is gone.
func (h home) withoutStopped(ids ...placement.NodeID) home {
	next := h.without(func(id placement.NodeID) bool { return slices.Contains(ids, id) })
	next.Forgotten = h.Forgotten || len(next.Awaited) < len(h.Awaited)
	return next
}

// changes stores the home. The tally makes a read of the records notice.
func (h home) changes() []change { return []change{put(homeKey, h), tally()} }

func (r *records) homeID() placement.HomeID {
	return cmp.Or(r.home.ID, placement.HomeID(strconv.FormatInt(r.edition.Founded, 10)))
}

func (r *records) homes() []placement.HomeID { return append(slices.Clone(r.home.Former), r.homeID()) }

// residents lists the nodes that may be using this home or an earlier one.
func (r *records) residents() []placement.NodeID {
	ids := slices.AppendSeq(slices.Clone(r.home.Awaited), maps.Keys(r.nodes))
	for _, node := range r.displaced {
		ids = append(ids, node.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// nextHome returns a home to replace that of the kept records.
func (k kept) nextHome() home {
	return home{ID: placement.HomeID(rand.Text()), Former: remember(nil, k.homes, formerHomes), Awaited: k.residents, Forgotten: k.forgotten}
}

// Homes is where the records are and have been.
type Homes struct {
	// IDs ends with the present one.
	IDs []placement.HomeID
	// Renamed are the homes that the records had before a starting node took etcd for a possible copy.
	Renamed []placement.HomeID
	InForce bool
}

// Present is the home that the records have.
func (h *Homes) Present() placement.HomeID { return h.IDs[len(h.IDs)-1] }

// Homes is as of the latest view.
func (c *Cluster) Homes() *Homes { return c.state.homes.Load() }

// HomeProblem says why a move to another etcd keeps this node from the shards' records, if one does.
func (c *Cluster) HomeProblem() (err error) {
	c.state.read(func(r *records) { err = r.home.problem() })
	return err
}

// amendHome stores what a plan makes of the home, if it reports a change.
func (a *agent) amendHome(ctx context.Context, plan func(*records) (home, bool)) error {
	var next home
	var changed bool
	var revision int64
	a.state.read(func(r *records) {
		next, changed = plan(r)
		revision = r.revisions[homeKey]
	})
	if !changed {
		return nil
	}
	return a.commit(ctx, unchangedAll(a.prefix, map[string]int64{homeKey: revision}), next.changes()...)
}

// beginHome comes before the records are put back into an etcd that has none of them. That may have been emptied,
// but its address may also have come to lead to another etcd, while some nodes are still connected to the old one.
func (a *agent) beginHome(ctx context.Context) error {
	return a.amendHome(ctx, func(r *records) (home, bool) {
		k := a.state.kept
		unrelated := len(r.home.Former) == 0 && len(r.home.Awaited) == 0 && !slices.Contains(k.homes, r.home.ID)
		return k.nextHome(), unrelated && r.edition.Founded != k.edition.Founded && k.outranks(r)
	})
}

// noteEtcd takes the header of an answer. Another etcd at the same address may have been restored from a snapshot, home and all.
func (a *agent) noteEtcd(header *pb.ResponseHeader) {
	a.state.read(func(*records) {
		if s := a.state; s.etcd != header.GetClusterId() {
			s.etcd, s.abandoned = header.GetClusterId(), s.kept.homes
		}
	})
}

// inCopy reports whether the records have the home that they had in another etcd.
func (s *state) inCopy() bool { return slices.Contains(s.abandoned, s.records.homeID()) }

// leaveCopy gives such records a home of their own.
func (a *agent) leaveCopy(ctx context.Context) error {
	return a.amendHome(ctx, func(*records) (home, bool) { return a.state.kept.nextHome(), a.state.inCopy() })
}

// renameHome is for a starting node whose etcd may be such a copy. Keepers that still use the original then show as another cluster's.
func (a *agent) renameHome(ctx context.Context) error {
	return a.amendHome(ctx, func(r *records) (home, bool) {
		// Nodes that start at once each rename the home, and the members' slots have the name from before them all.
		renamed := remember(r.home.Renamed, r.homes(), formerHomes+renamesPerNode*len(r.residents()))
		return home{ID: placement.HomeID(rand.Text()), Renamed: renamed, Awaited: r.home.Awaited, Forgotten: r.home.Forgotten}, true
	})
}

// arrive strikes this node off those that are awaited, once etcd has all that it knows.
func (a *agent) arrive(ctx context.Context) error {
	self := a.cluster.self
	return a.amendHome(ctx, func(r *records) (home, bool) {
		return r.home.without(func(id placement.NodeID) bool { return id == self }), slices.Contains(r.home.Awaited, self) && a.state.incomplete() == nil
	})
}

// arriveAnew does the same for a node that starts, and so knows nothing.
func (a *agent) arriveAnew(ctx context.Context) error {
	return a.amendHome(ctx, func(r *records) (home, bool) {
		return r.home.withoutStopped(a.cluster.self), slices.Contains(r.home.Awaited, a.cluster.self)
	})
}

// doubtForgotten puts a home in force whose records may lack a naming.
func (a *agent) doubtForgotten(ctx context.Context) error {
	var found home
	a.state.read(func(r *records) { found = r.home })
	if !found.Forgotten || len(found.Awaited) > 0 {
		return nil
	}
	if err := a.doubtRecords(ctx); err != nil {
		return err
	}
	return a.amendHome(ctx, func(r *records) (home, bool) {
		next := r.home
		next.Forgotten = false
		return next, next.ID == found.ID && a.state.incomplete() == nil && len(r.believedRecords()) == 0
	})
}
