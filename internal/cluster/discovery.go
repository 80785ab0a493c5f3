package cluster

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// Members that are learned from Patroni go into the cluster's Spec, under the rules of roster.go. No keeper may use its own answer:
//
//  1. Patroni adds replica D. One keeper hears of it, and the other's Patroni omits it.
//  2. D is promoted. The first keeper names and admits it, and it takes a write.
//  3. The second hears all of its members, so it reads no record, and proves the old primary.
//
// Such a change keeps the Spec's stamp and digest, which are about what files say. So it makes no file old.

// Complete finds the members of each shard of a Spec that has none. After an error it returns those that it has found.
type Complete func(context.Context, *config.Node, config.Spec) (config.Spec, error)

// withMembers returns a file's configuration with members for the shards that it leaves to Patroni. Only for those
// that the cluster does not have is Patroni asked.
func (c *Cluster) withMembers(ctx context.Context, cfg *config.Node) (_ *config.Node, err error) {
	next := new(*cfg)
	next.Spec = cfg.Spec.Following(c.View().Spec)
	if c.complete != nil {
		next.Spec, err = c.complete(ctx, cfg, next.Spec)
	}
	return next, err
}

// findMembers is withMembers for the file that the node starts with.
func (c *Cluster) findMembers(ctx context.Context) error {
	var failure string
	for tries := new(retries); ; {
		cfg, err := c.withMembers(ctx, c.config.Load())
		c.config.Store(cfg)
		if err == nil {
			c.file = loadedFile(cfg)
			return nil
		}
		if err.Error() != failure {
			failure = err.Error()
			c.log.Warn("waiting for Patroni", "error", err)
		}
		if !tries.wait(ctx) {
			return errors.Join(ctx.Err(), err)
		}
	}
}

// following returns a file with the members that the cluster has found since it was loaded.
func (r *records) following(file ownFile) ownFile {
	file.spec = file.spec.Following(*r.spec)
	return file
}

// ChangeMembers gives a shard the members that were found for it, or returns ErrRecordChanged if it no longer has the
// standing under which they were.
func (c *Cluster) ChangeMembers(ctx context.Context, shard keyspace.Shard, was Standing, members []config.Member) error {
	members = slices.Clone(members)
	for i := range members {
		members[i].Out = false // marks have keys of their own
	}
	plan := func(r *records) (config.Spec, []change, error) {
		view := c.View()
		if err := cmp.Or(c.state.outdated(), view.disputed()); err != nil {
			return view.Spec, nil, err
		}
		if is := view.Standing(shard); !is.SameSettings(was) || !is.Record.Equal(was.Record) {
			return view.Spec, nil, ErrRecordChanged
		}
		next, err := decode[specRecord](r.stored[specKey])
		if err != nil {
			return view.Spec, nil, err
		}
		next.Shards[shard].Members = members
		carried := r.carryMarksByName(shard, was.Spec.Members, members)
		return r.markedAfter(next.Spec, carried), append(carried, put(specKey, next)), nil
	}
	// A mark that an earlier removal left behind must not fall on a new member.
	if err := c.dropOrphanMarks(ctx); err != nil {
		return err
	}
	if err := c.writeMembers(ctx, formerShardKey(int(shard)), markPatience, plan, shard); err != nil {
		return err
	}
	return c.dropOrphanMarks(ctx)
}
