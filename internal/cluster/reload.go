package cluster

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

const (
	// earlierSpecs is how many descriptions of the store the cluster can tell for old.
	earlierSpecs = 100
	// rememberedNames is how many names of nodes that have gone it keeps the files' digests for.
	rememberedNames = 500
)

// Publish says when a reload makes a file's Spec the cluster's.
type Publish bool

const (
	// IfEdited publishes it if it has changed since this node last loaded it.
	IfEdited Publish = false
	// Always publishes it even if it is older than the cluster's.
	Always Publish = true
)

// occasion is how a file comes to be offered.
type occasion struct {
	publish Publish
	// othersRun is set only for a node that is joining.
	joining, othersRun bool
}

// Reconnect turns to other endpoints, credentials or certificates for etcd, if they work.
func (c *Cluster) Reconnect(ctx context.Context, cfg *config.Etcd) error {
	return c.agent.redial(ctx, cfg)
}

// Reload takes the database passwords from a newly loaded file, and offers its Spec to the cluster.
func (c *Cluster) Reload(ctx context.Context, cfg *config.Node, publish Publish) (err error) {
	c.reloading.Lock()
	defer c.reloading.Unlock()
	old := c.config.Load()
	c.config.Store(cfg.KeepingPasswords(old, c.View().Spec))
	if digest(cfg.Spec) != c.offered || publish == Always {
		if err := keepsRouting(c.View().Spec, cfg.Spec); err != nil {
			return err
		}
	}
	switch {
	case c.agent == nil:
		err = c.publish(ctx, cfg.Spec, occasion{})
	case c.Connected():
		err = c.offer(ctx, cfg.Spec, occasion{publish: publish})
	case len(c.Differences(cfg.Spec)) > 0:
		err = errors.New("etcd does not answer; reload again when it does")
	}
	if err == nil {
		c.offered = digest(cfg.Spec)
	}
	return err
}

// Differences compares a file's Spec with the cluster's.
func (c *Cluster) Differences(file config.Spec) []config.Difference {
	var stored *config.Spec
	c.state.read(func(r *records) { stored = r.spec })
	return file.Differences(*stored)
}

// Obstacle says why the cluster has not taken a file that all its nodes have, if it has tried.
func (c *Cluster) Obstacle() error {
	if err := c.obstacle.Load(); err != nil {
		return *err
	}
	return nil
}

// offer publishes a file's Spec if it is the operator's latest word, as far as one node can tell:
//
//   - the file was edited since this name last loaded it; or
//   - the name is new, the cluster has not had the file before, and no other node runs or the
//     file leaves out a column, which must not wait.
//
// So neither a restart nor a new machine with an old file undoes a change that was made through
// another node. Any other file must wait until every node has it: see converge.
func (c *Cluster) offer(ctx context.Context, spec config.Spec, at occasion) error {
	offered := digest(spec)
	var last, hidden string
	var same, outdated, hides bool
	c.state.read(func(r *records) {
		last, same, outdated = r.loaded[c.self], r.digest == offered, r.outdated(offered)
		hidden, hides = spec.Hides(*r.spec)
	})
	loaded, alone := put(loadedKey(c.self), offered), at.joining && !at.othersRun
	switch {
	case same:
	case at.publish == Always, last != "" && last != offered, last == "" && !outdated && (alone || hides):
		if err := keepsRouting(c.View().Spec, spec); err != nil && !alone {
			return err
		}
		return c.publish(ctx, spec, at, loaded)
	case last == "" && hides:
		return fmt.Errorf("%w: this file leaves out columns of %s that the cluster caches, and is older than the cluster's settings; "+
			"bring it up to date, or give it to a running node and run freshet reload", ErrInvalid, hidden)
	case at.joining:
		c.log.Warn("this file differs from the cluster's settings; using the cluster's", "hint", "freshet status shows how")
	}
	if last == offered {
		return nil
	}
	return c.write(ctx, nil, loaded)
}

// outdated reports whether the cluster has had a Spec, or some node a file with it, before the present one.
func (r *records) outdated(digest string) bool {
	for id, loaded := range r.loaded {
		if loaded == digest && r.revisions[loadedKey(id)] < r.revisions[specKey] {
			return true
		}
	}
	return slices.Contains(r.earlier, digest)
}

// converge ends a rollout: it publishes this node's file once every node has started with that file since the last change.
//
// If the cluster has had that Spec before, this is either a rollback, or a few old nodes that have outlived the others.
// It counts as a rollback only if there are now as many nodes as ran when this one joined.
func (a *agent) converge(ctx context.Context) error {
	c := a.cluster
	if !c.reloading.TryLock() {
		return nil
	}
	defer c.reloading.Unlock()
	var own string
	var agreed bool
	a.state.read(func(r *records) {
		own, agreed = r.loaded[c.self], r.nodes[c.self].ID != ""
		for id := range r.nodes {
			agreed = agreed && r.loaded[id] == own && r.revisions[loadedKey(id)] > r.revisions[specKey]
		}
		agreed = agreed && own != r.digest && (!r.outdated(own) || a.replaces > 0 && len(r.nodes) >= a.replaces)
	})
	spec := c.config.Load().Spec
	if !agreed || digest(spec) != own {
		c.obstacle.Store(nil)
		return nil
	}
	err := keepsRouting(c.View().Spec, spec)
	if err == nil {
		// Like a node that is joining, this one has other things to do than wait.
		err = c.publish(ctx, spec, occasion{joining: true, othersRun: true})
	}
	if !errors.Is(err, ErrInvalid) && !errors.Is(err, ErrUnsettled) {
		return err
	}
	if c.obstacle.Swap(&err) == nil {
		a.log.Warn("every node has this file, but the cluster cannot take it", "error", err)
	}
	return nil
}

// forgetNames keeps the names of past nodes, which every rollout may add to, from filling etcd.
func (a *agent) forgetNames(ctx context.Context) error {
	var oldest []change
	a.state.read(func(r *records) {
		if len(r.loaded) <= len(r.nodes)+rememberedNames {
			return
		}
		for id := range r.loaded {
			if _, registered := r.nodes[id]; !registered {
				oldest = append(oldest, change{key: loadedKey(id), revision: r.revisions[loadedKey(id)]})
			}
		}
	})
	if len(oldest) == 0 {
		return nil
	}
	slices.SortFunc(oldest, func(a, b change) int { return cmp.Compare(a.revision, b.revision) })
	return a.commit(ctx, nil, oldest[:maxOperations]...)
}

// publish replaces the cluster's Spec, and with it makes the other changes.
func (c *Cluster) publish(ctx context.Context, spec config.Spec, at occasion, others ...change) error {
	// Whoever published last may not have got as far as this.
	if err := c.dropOrphanMarks(ctx); err != nil {
		return err
	}
	if err := c.writeSpec(ctx, spec, at, others); err != nil {
		return err
	}
	if c.agent != nil {
		c.log.Info("published this file's shards and tables to the cluster")
	}
	return c.dropOrphanMarks(ctx)
}

// writeSpec does not make a node that is joining wait for earlier changes to settle, since that
// takes a node that has joined.
func (c *Cluster) writeSpec(ctx context.Context, spec config.Spec, at occasion, others []change) error {
	plan := func(r *records) (config.Spec, []change, error) {
		next := marked(spec, r.marks)
		if i := slices.IndexFunc(next.Shards, config.Shard.AllOut); i >= 0 {
			return next, nil, fmt.Errorf("%w: every member that this file leaves in shard %d is marked out; "+
				"go back to the old file, and first run freshet member in", ErrInvalid, i)
		}
		earlier := append(slices.DeleteFunc(slices.Clone(r.earlier), func(d string) bool { return d == r.digest }), r.digest)
		return next, append(others, put(specKey, specRecord{spec, earlier[max(0, len(earlier)-earlierSpecs):]})), nil
	}
	if err := c.askStore(ctx, plan); err != nil {
		return err
	}
	switch {
	case !at.joining:
		return c.writeMembers(ctx, formerFileKey, reloadPatience, plan)
	case at.othersRun:
		return c.writeMembers(ctx, formerFileKey, 0, plan)
	}
	// Any change is allowed. But nodes that are listed may only be out of reach, so their rosters are too.
	var changes []change
	var err error
	c.state.read(func(r *records) {
		_, changes, err = plan(r)
		if slices.ContainsFunc(r.members(), func(n placement.Node) bool { return n.ID != c.self }) {
			changes = append(changes, put(formerFileKey, distinct(r.former[formerFileKey], rostersOf(r.markedSpec()))))
		}
	})
	if err != nil {
		return err
	}
	return c.write(ctx, nil, changes...)
}

// keepsRouting refuses a change that would put keys in other buckets. That is easily done by
// accident, since the default number of buckets is the number of shards.
func keepsRouting(was, is config.Spec) error {
	same := func(a, b keyspace.Routing) bool {
		return a.By == b.By && a.Buckets == b.Buckets && a.Function == b.Function && slices.Equal(a.Bounds, b.Bounds)
	}
	if was.Routing.Buckets == 1 && len(was.Shards) == 1 {
		if len(is.Shards) == 1 {
			return nil // every key stays in the one bucket until the set-up splits it
		} else if !same(was.Routing, is.Routing) {
			return fmt.Errorf("%w: first reload with the new routing and only the old shard, and run the set-up on that; then add the shard", ErrInvalid)
		}
	}
	if !same(was.Routing, is.Routing) {
		return fmt.Errorf("%w: routing can change only while all nodes are stopped; to add a shard, keep routing by %s with buckets: %d",
			ErrInvalid, was.Routing.By, was.Routing.Buckets)
	}
	for _, old := range was.Tables {
		if slices.ContainsFunc(is.Tables, func(t config.Table) bool { return t.Name == old.Name && !same(was.RoutingOf(old), is.RoutingOf(t)) }) {
			return fmt.Errorf("%w: the routing of table %s cannot change while it is cached; remove the table, and then add it again", ErrInvalid, old.Name)
		}
	}
	return nil
}

func digest(spec config.Spec) string {
	return fmt.Sprintf("%x", sha256.Sum256(put(specKey, spec).value))
}
