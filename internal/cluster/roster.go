package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// A keeper may spend the origin limit while it holds advisory locks on enough members. A roster lists those members,
// and says how many are enough. When the members change, keepers hear of it at different times:
//
//  1. One keeper still has the roster {A, B, C}, and holds the locks on A and B.
//  2. Another has {C, D, E}, and holds those on D and E.
//  3. Both spend, and the shard gets twice its limit.
//
// So the old and the new roster must overlap: any enough locks of one must share a server with any enough of the other.
// etcd lists the former rosters that a keeper may still be using, and takes no change that fails to overlap one of them.
const (
	// settleAfter counts the renewals for which a former roster stays listed after every node has said
	// that it has left it, so that nothing spent under it still counts when the next change comes.
	settleAfter = 8
	// markPatience and reloadPatience are how long a change waits for that. Whoever sends a mark
	// hears the answer, and can send it again.
	markPatience   = time.Second
	reloadPatience = 15 * time.Second
)

// ErrUnsettled says that a change of members must wait until every node follows the last.
var ErrUnsettled = errors.New("the members cannot change yet")

// roster is the servers of a shard whose locks count, and the fewest of their locks that make a keeper its guard.
type roster struct {
	Shard   int      `json:"shard"`
	Servers []string `json:"servers"`
	Locks   int      `json:"locks"`
	// Database is where the locks are taken, since each database has its own. Older records have none.
	Database string `json:"database,omitempty"`
}

func rosterOf(number int, shard config.Shard) roster {
	r := roster{Shard: number, Locks: shard.Locks(), Database: shard.Members[0].Database()}
	for i, m := range shard.Members {
		if shard.Votes(i) {
			r.Servers = append(r.Servers, m.Server())
		}
	}
	slices.Sort(r.Servers)
	return r
}

func (r roster) equal(other roster) bool {
	return r.Shard == other.Shard && r.Locks == other.Locks && r.Database == other.Database && slices.Equal(r.Servers, other.Servers)
}

// beyond counts the servers that the other roster lacks.
func (r roster) beyond(other roster) (n int) {
	for _, server := range r.Servers {
		if !slices.Contains(other.Servers, server) {
			n++
		}
	}
	return n
}

// overlaps reports whether two keepers could not both have enough locks, one under each roster. Each takes all it can
// on the servers that only it has, and the rest of their needs must then exceed the servers that they share.
func (r roster) overlaps(other roster) bool {
	if r.Database != other.Database && r.Database != "" && other.Database != "" {
		return false
	}
	own, others := r.beyond(other), other.beyond(r)
	return max(0, r.Locks-own)+max(0, other.Locks-others) > len(r.Servers)-own
}

// Overlap reports whether two keepers with these descriptions of one shard would keep each other
// from spending the same share of its limit.
func Overlap(a, b config.Shard) bool { return rosterOf(0, a).overlaps(rosterOf(0, b)) }

// replacesOne reports whether one server or database takes the place of another, in a way that gives the shard
// new keepers. Those spend nothing until every node has left the old roster.
func replacesOne(was, is config.Shard) bool {
	a, b := rosterOf(0, was), rosterOf(0, is)
	servers := a.beyond(b)
	return servers == b.beyond(a) && (servers == 1 || servers == 0 && a.Database != b.Database) && !was.SameMembers(is)
}

// absent lists the nodes that are part of the cluster but out of touch with etcd.
func (r *records) absent() []placement.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.nodes)), func(id placement.NodeID) bool {
		_, alive := r.alive[id]
		return alive
	})
}

// admit returns the rosters that a Spec with the marks applied would replace, or why it must not.
func (r *records) admit(next config.Spec) (replaced []roster, err error) {
	present, absent := r.markedSpec(), r.absent()
	for i := range min(len(present.Shards), len(next.Shards)) {
		from, to := present.Shards[i], next.Shards[i]
		if from.Acks == to.Acks && slices.Equal(from.Members, to.Members) {
			continue
		}
		was, is := rosterOf(i, from), rosterOf(i, to)
		if was.equal(is) {
			continue
		}
		apart := !was.overlaps(is)
		early := slices.ContainsFunc(slices.Concat(r.former[formerFileKey], r.former[formerShardKey(i)]),
			func(former roster) bool { return former.Shard == i && !former.overlaps(is) })
		switch {
		case apart && !replacesOne(from, to):
			return nil, fmt.Errorf("%w: shard %d's members change too much at once for its origin limit to hold; "+
				"add, remove, replace or mark one at a time, and change acks by itself", ErrInvalid, i)
		case (early || apart) && len(absent) > 0:
			return nil, fmt.Errorf("%w: nodes %q are out of touch with etcd, and would go on with shard %d's old ones; "+
				"repair or stop those nodes, and try again", ErrUnsettled, absent, i)
		case early:
			return nil, fmt.Errorf("%w: some nodes may not follow the last change to shard %d yet; try again in a few seconds", ErrUnsettled, i)
		}
		replaced = append(replaced, was)
	}
	return replaced, nil
}

// guard checks a change of members against the former rosters. It returns the conditions that keep the check true until
// the change is written, and the record, under key, of the rosters that the change replaces.
func (a *agent) guard(r *records, key string, next config.Spec) ([]clientv3.Cmp, []change, error) {
	replaced, err := r.admit(next)
	if err != nil {
		return nil, nil, err
	}
	conditions := []clientv3.Cmp{a.unchanged(specKey, r.revisions[specKey]), a.unchanged(key, r.revisions[key])}
	if key == formerFileKey {
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(a.prefix+formerDir), "<", r.revision+1).WithPrefix())
	}
	if len(replaced) == 0 {
		return conditions, nil, nil
	}
	return conditions, []change{put(key, distinct(r.former[key], replaced))}, nil
}

func distinct(lists ...[]roster) (all []roster) {
	seen := map[string]bool{}
	for _, r := range slices.Concat(lists...) {
		if text := fmt.Sprint(r); !seen[text] {
			seen[text], all = true, append(all, r)
		}
	}
	return all
}

func rostersOf(spec config.Spec) (all []roster) {
	for i, shard := range spec.Shards {
		all = append(all, rosterOf(i, shard))
	}
	return all
}

// writeMembers is write for changes that can alter a roster. From the latest records, plan
// returns the changes and the Spec that they lead to, marks applied. They concern the named shards, or else all.
func (c *Cluster) writeMembers(ctx context.Context, key string, patience time.Duration, plan func(*records) (config.Spec, []change, error), shards ...keyspace.Shard) error {
	// The patience starts when the first try has failed, and is not spent on waiting for that.
	giveUp := sync.OnceValue(func() <-chan time.Time { return time.After(patience) })
	var untold error
	var called time.Time
	for {
		if time.Since(called) > renewEvery {
			untold, called = c.checkTold(ctx, shards...), time.Now()
		}
		if err := c.takeTurn(ctx); err != nil {
			return err
		}
		var err error
		var conditions []clientv3.Cmp
		var changes, former []change
		updated := c.state.read(func(r *records) {
			var next config.Spec
			// A single node has one keeper for each shard, and so needs no guard.
			if next, changes, err = plan(r); err == nil && c.agent != nil {
				conditions, former, err = c.agent.guard(r, key, next)
			}
		})
		if err = cmp.Or(err, untold); err == nil {
			err = c.write(ctx, conditions, slices.Concat(changes, former)...)
		}
		c.changing.Release(1)
		if !errors.Is(err, ErrUnsettled) && !errors.Is(err, errRaced) {
			return err
		}
		select {
		case <-updated:
		case <-time.After(2 * renewEvery): // members that answer again change no record
		case <-giveUp():
			return err
		case <-ctx.Done():
			return err
		}
	}
}

// takeTurn must be followed by releasing changing. Changes are planned and written one at a time,
// so that no write spends its time limit behind a crowd of others at the records' lock.
func (c *Cluster) takeTurn(ctx context.Context) error {
	if err := c.changing.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for other changes of members: %w", err)
	}
	return nil
}

// settle forgets the former rosters that no node can be using. It is called after each renewal.
func (a *agent) settle(ctx context.Context) error {
	var conditions []clientv3.Cmp
	var changes []change
	calm := map[int64]int{}
	a.state.read(func(r *records) {
		lingers := slices.ContainsFunc(slices.Collect(maps.Values(r.alive)), func(alive aliveRecord) bool { return alive.Lingers })
		for key, rosters := range r.former {
			if revision := r.revisions[key]; len(rosters) > 0 && r.allFollow(revision) {
				// What does not fit in one transaction is left for the next, of this node or another.
				calm[revision] = a.calm[revision] + 1
				if calm[revision] >= settleAfter && !lingers && len(changes) < maxOperations {
					conditions, changes = append(conditions, a.unchanged(key, revision)), append(changes, put(key, []roster{}))
				}
			}
		}
	})
	a.calm = calm
	if len(changes) == 0 {
		return nil
	}
	return a.commit(ctx, conditions, changes...)
}
