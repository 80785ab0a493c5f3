package cluster

import (
	"context"
	"fmt"
	"path"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// Bypass lists tables and shards whose reads all go to the origin, under its limit.
type Bypass struct {
	Tables []string         `json:"tables,omitempty"`
	Shards []keyspace.Shard `json:"shards,omitempty"`
}

// Covers reports whether a table's keys on a shard are bypassed.
func (b Bypass) Covers(table string, shard keyspace.Shard) bool {
	return slices.Contains(b.Tables, table) || slices.Contains(b.Shards, shard)
}

// Check returns ErrInvalid unless the store has all the tables and shards.
func (b Bypass) Check(spec config.Spec) error {
	for _, table := range b.Tables {
		if !slices.ContainsFunc(spec.Tables, func(t config.Table) bool { return t.Name == table }) {
			return fmt.Errorf("%w: table %q is not cached", ErrInvalid, table)
		}
	}
	for _, shard := range b.Shards {
		if err := CheckShard(spec, shard); err != nil {
			return err
		}
	}
	return nil
}

// SetBypass turns bypass on or off for the listed tables and shards, and leaves the rest alone.
func (c *Cluster) SetBypass(ctx context.Context, which Bypass, on bool) error {
	if err := which.Check(c.View().Spec); err != nil {
		return err
	}
	var keys []string
	for _, table := range which.Tables {
		keys = append(keys, bypassTableKey(table))
	}
	for _, shard := range which.Shards {
		keys = append(keys, bypassShardKey(shard))
	}
	if len(keys) == 0 {
		return fmt.Errorf("%w: name a table or a shard", ErrInvalid)
	}
	return c.mark(ctx, on, keys...)
}

// MarkOut records or withdraws the operator's word that a member is not the primary and will
// not become it. It returns ErrUnsettled if that comes too soon after other changes to the shard.
func (c *Cluster) MarkOut(ctx context.Context, shard keyspace.Shard, member string, out bool) error {
	plan := func(r *records) (config.Spec, []change, error) {
		next := r.markedSpec()
		i, err := FindMember(next, shard, member)
		if key := absentKey(shard, member); err != nil && r.marks[key] {
			return next, []change{setMark(key, out)}, nil
		} else if err != nil {
			return next, nil, err
		}
		members, stated := next.Shards[shard].Members, r.spec.Shards[shard].Members[i]
		members[i].Out = out
		switch {
		case next.Shards[shard].AllOut():
			return next, nil, fmt.Errorf("%w: %q is the last member of shard %d that is not out", ErrInvalid, member, shard)
		case !out && stated.Out:
			return next, nil, fmt.Errorf("%w: %q has out: true in the configuration; remove that and reload", ErrInvalid, member)
		}
		key := outKey(shard, stated)
		changes, subject := []change{setMark(key, out)}, subjectOf(key)
		for mark := range r.marks {
			if mark != key && subjectOf(mark) == subject {
				changes = append(changes, remove(mark)) // it has the member's former name
			}
		}
		return next, changes, nil
	}
	if err := c.askStore(ctx, plan); err != nil {
		return err
	}
	return c.writeMembers(ctx, formerShardKey(int(shard)), markPatience, plan, shard)
}

// askStore returns ErrInvalid for a change that the servers themselves speak against.
func (c *Cluster) askStore(ctx context.Context, plan func(*records) (config.Spec, []change, error)) (err error) {
	if err := c.takeTurn(ctx); err != nil {
		return err
	}
	var was, next config.Spec
	c.state.read(func(r *records) {
		was = r.markedSpec()
		next, _, err = plan(r)
	})
	c.changing.Release(1)
	if err != nil || c.checkChange == nil {
		return err
	}
	if err := c.checkChange(ctx, was, next, c.Logins); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// CheckShard returns ErrInvalid for a shard that the store does not have.
func CheckShard(spec config.Spec, shard keyspace.Shard) error {
	if int(shard) >= len(spec.Shards) {
		return fmt.Errorf("%w: there is no shard %d; the last is %d", ErrInvalid, shard, len(spec.Shards)-1)
	}
	return nil
}

// FindMember returns a member's index in its shard, or ErrInvalid.
func FindMember(spec config.Spec, shard keyspace.Shard, member string) (int, error) {
	if err := CheckShard(spec, shard); err != nil {
		return 0, err
	}
	return findIn(spec.Shards[shard], shard, member)
}

func findIn(spec config.Shard, shard keyspace.Shard, member string) (int, error) {
	var names []string
	for i, m := range spec.Members {
		if m.Name == member {
			return i, nil
		}
		names = append(names, m.Name)
	}
	return 0, fmt.Errorf("%w: shard %d has no member %q; its members are %q", ErrInvalid, shard, member, names)
}

func setMark(key string, set bool) change {
	if set {
		return put(key, true)
	}
	return remove(key)
}

func (c *Cluster) mark(ctx context.Context, set bool, keys ...string) error {
	// etcd refuses a transaction with one key twice. Each mark takes two operations: see countMarks.
	slices.Sort(keys)
	for chunk := range slices.Chunk(slices.Compact(keys), maxOperations/2) {
		var changes []change
		for _, key := range chunk {
			changes = append(changes, setMark(key, set))
		}
		if err := c.writePlanned(ctx, func(*records) ([]clientv3.Cmp, []change) { return nil, changes }); err != nil {
			return err
		}
	}
	return nil
}

// dropOrphanMarks removes marks on what the store no longer has. Otherwise a member that is
// removed and later rebuilt would come back as out, while it could become the primary.
func (c *Cluster) dropOrphanMarks(ctx context.Context) error {
	var orphans []string
	c.state.read(func(r *records) {
		known := map[string]bool{}
		for _, table := range r.spec.Tables {
			known[bypassTableKey(table.Name)] = true
		}
		for i, shard := range r.spec.Shards {
			known[bypassShardKey(keyspace.Shard(i))] = true
			for key := range r.marks {
				if shard.Patroni != nil && key == absentKey(keyspace.Shard(i), path.Base(path.Dir(key))) {
					known[subjectOf(key)] = true
				}
			}
			for _, member := range shard.Members {
				known[subjectOf(outKey(keyspace.Shard(i), member))] = true
			}
		}
		for key := range r.marks {
			if !known[subjectOf(key)] {
				orphans = append(orphans, key)
			}
		}
	})
	return c.mark(ctx, false, orphans...)
}
