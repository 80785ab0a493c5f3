package cluster

import (
	"context"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// Caution is how a shard's keepers must hold back, because some keeper may still have another list of members. See roster.go.
type Caution uint8

const (
	// Contested says that a node was removed for being silent, and that its roster does not overlap the present one. If it
	// still runs it is Adrift, and spends only with every lock of its roster. So the others may spend only while they
	// hold the lock on every member that answers, which shows that it does not.
	Contested Caution = iota + 1
	// Withheld says that a node of the cluster has yet to leave such a roster. No keeper may spend.
	Withheld
)

// allFollow reports whether every node has said that it has left the rosters replaced at a revision.
func (r *records) allFollow(revision int64) bool {
	for id := range r.nodes {
		if r.alive[id].Follows < revision {
			return false
		}
	}
	return true
}

// cautions returns nil if no shard needs one. Left has the revisions of formerDir that every node
// has left, and outlasts their saying so, which lapses with their liveness keys.
func (r *records) cautions(left map[int64]bool) (cautions map[keyspace.Shard]Caution) {
	if len(r.removed) == 0 && r.newestFormer() == 0 {
		return nil
	}
	present := rostersOf(r.markedSpec())
	note := func(caution Caution, rosters []roster) {
		for _, old := range rosters {
			if old.Shard < len(present) && !old.overlaps(present[old.Shard]) {
				if cautions == nil {
					cautions = map[keyspace.Shard]Caution{}
				}
				cautions[keyspace.Shard(old.Shard)] = caution
			}
		}
	}
	note(Contested, slices.DeleteFunc(slices.Clone(r.removed), func(old roster) bool { return !old.touches(present) }))
	for key, rosters := range r.former {
		if revision := r.revisions[key]; len(rosters) > 0 && !left[revision] {
			left[revision] = r.allFollow(revision)
			if !left[revision] {
				note(Withheld, rosters)
			}
		}
	}
	return cautions
}

// touches reports whether the roster has a server in common with its shard's present one.
func (r roster) touches(present []roster) bool {
	return r.Shard < len(present) && r.beyond(present[r.Shard]) < len(r.Servers)
}

// newestFormer is the last revision at which a roster that is still listed was replaced, or zero.
func (r *records) newestFormer() (revision int64) {
	for key, rosters := range r.former {
		if len(rosters) > 0 {
			revision = max(revision, r.revisions[key])
		}
	}
	return revision
}

// announce tells the others when this node's keepers have left the former rosters and taken the last decision.
func (a *agent) announce(ctx context.Context) error {
	var former, decided int64
	var view *View
	a.state.read(func(r *records) {
		former, decided, view = r.newestFormer(), r.revisions[decisionsKey], a.cluster.View()
	})
	o := a.own()
	next := o.alive
	next.Starting = false
	switch a.cluster.followed(view) {
	case nil:
		next.Follows = max(next.Follows, former)
	case view:
		next.Follows = max(next.Follows, former, decided)
	}
	next.Lingers = a.cluster.lingers.Load()
	if o.alive.Process != a.process || next == o.alive {
		return nil
	}
	key := aliveKey(a.cluster.self)
	return a.commit(ctx, []clientv3.Cmp{a.unchanged(key, o.aliveRevision)}, put(key, next))
}

// rostersOfRemoved returns the record of every roster that a silent node may have, once it is removed.
// That is large and seldom changes, so it is left out if etcd has it already.
func (a *agent) rostersOfRemoved() (conditions []clientv3.Cmp, changes []change) {
	a.state.read(func(r *records) {
		present := rostersOf(r.markedSpec())
		rosters := slices.Concat(r.removed, present, slices.Concat(slices.Collect(maps.Values(r.former))...))
		rosters = slices.DeleteFunc(rosters, func(old roster) bool { return !old.touches(present) })
		for i := range rosters {
			rosters[i].Locks = len(rosters[i].Servers)
		}
		conditions = []clientv3.Cmp{a.unchanged(removedKey, r.revisions[removedKey])}
		rosters = distinct(rosters)
		if !slices.EqualFunc(rosters, r.removed, roster.equal) {
			changes = []change{put(removedKey, rosters)}
		}
	})
	return conditions, changes
}
