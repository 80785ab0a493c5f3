package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/protocol"
)

// The records can fork: nodes move to another etcd one at a time, or some write theirs back to an emptied etcd while one that
// knows more is cut off. Neither edition then has all the operator's commands. So each mark and each table's drop
// has a count of its own, which outlasts the mark, and where two sets of records meet, the higher count stands.

// dropsDir is where the subjects of drops are, as marksDir is for marks.
const dropsDir = "drops/"

// decision is the last word on a subject: the operator's, or a spot check's.
type decision struct {
	Count uint32 `json:"count"`
	// Set says that the mark is on.
	Set bool `json:"set,omitempty"`
	// Cause is a drop's.
	Cause protocol.Cause `json:"cause,omitempty"`
}

func (d decision) dropOf(table string) protocol.Drop {
	return protocol.Drop{Table: table, Count: d.Count, Cause: d.Cause}
}

// decisions are by their keys, each of which is decidedDir and a subject.
type decisions map[string]decision

// laterThan lists the keys of which these know more. Of two that contradict each other, the
// one stands that cannot cause a wrong answer: a member is in, and a bypass on.
func (ds decisions) laterThan(others decisions) (keys []string) {
	for key, d := range ds {
		safe := d.Set != strings.HasPrefix(key, decidedDir+outDir)
		if other := others[key]; d.Count > other.Count || d.Count == other.Count && d.Set != other.Set && safe {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// changes stores a decision, and sets or removes its mark.
func (d decision) changes(key string) []change {
	if subject := strings.TrimPrefix(key, decidedDir); strings.HasPrefix(subject, marksDir) {
		return []change{put(key, d), setMark(subject, d.Set)}
	}
	return []change{put(key, d)}
}

// countMarks returns the decisions that go with some changes, and the conditions under which their counts are right.
func (a *agent) countMarks(r *records, changes []change) (conditions []clientv3.Cmp, counts []change) {
	for _, c := range changes {
		if key := decidedDir + c.key; strings.HasPrefix(c.key, marksDir) {
			conditions = append(conditions, a.unchanged(key, r.revisions[key]))
			counts = append(counts, put(key, decision{Count: r.decided[key].Count + 1, Set: c.value != nil}))
		}
	}
	return conditions, counts
}

// writePlanned writes what plan makes of the latest records, and plans again if another node wrote first.
func (c *Cluster) writePlanned(ctx context.Context, plan func(*records) ([]clientv3.Cmp, []change)) error {
	patience, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for {
		var conditions []clientv3.Cmp
		var changes []change
		updated := c.state.read(func(r *records) { conditions, changes = plan(r) })
		err := c.write(ctx, conditions, changes...)
		if !errors.Is(err, errRaced) && !errors.Is(err, errBehind) {
			return err
		}
		select {
		case <-updated:
		case <-patience.Done():
			return err
		}
	}
}

// RecordDrops records a drop of some tables, given the last that this node knows of. Every node
// then finds it in its view, however long it is away and whichever others restart.
func (c *Cluster) RecordDrops(ctx context.Context, last map[keyspace.Shard]protocol.Drops) error {
	return c.writeDrops(ctx, last, func(latest protocol.Drop) protocol.Drop { return protocol.Drop{Count: latest.NextAsked()} })
}

// KeepDrops records drops that nodes have so far only passed on, as a spot check's. It drops nothing again.
func (c *Cluster) KeepDrops(ctx context.Context, known map[keyspace.Shard]protocol.Drops) error {
	return c.writeDrops(ctx, known, func(latest protocol.Drop) protocol.Drop { return latest })
}

// writeDrops records, for each known drop, what next makes of the later of it and the recorded one.
func (c *Cluster) writeDrops(ctx context.Context, known map[keyspace.Shard]protocol.Drops, next func(latest protocol.Drop) protocol.Drop) error {
	byKey := map[string]protocol.Drop{}
	for shard, tables := range known {
		for _, drop := range tables {
			byKey[fmt.Sprintf("%s%s%d/%s", decidedDir, dropsDir, shard, drop.Table)] = drop
		}
	}
	if len(byKey) > 0 && !c.Connected() {
		return errors.New("etcd does not answer")
	}
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(byKey)), maxOperations) {
		err := c.writePlanned(ctx, func(r *records) (conditions []clientv3.Cmp, changes []change) {
			for _, key := range keys {
				latest := byKey[key]
				recorded := r.decided[key].dropOf(latest.Table)
				if recorded.After(latest) {
					latest = recorded
				}
				drop := next(latest)
				if !drop.After(recorded) {
					continue
				}
				if c.agent != nil {
					conditions = append(conditions, c.agent.unchanged(key, r.revisions[key]))
				}
				changes = append(changes, put(key, decision{Count: drop.Count, Cause: drop.Cause}))
			}
			return conditions, changes
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (ds decisions) drops() (all map[keyspace.Shard]protocol.Drops) {
	for _, key := range slices.Sorted(maps.Keys(ds)) {
		subject, isDrop := strings.CutPrefix(key, decidedDir+dropsDir)
		number, table, _ := strings.Cut(subject, "/")
		if shard, err := strconv.Atoi(number); isDrop && err == nil {
			if all == nil {
				all = map[keyspace.Shard]protocol.Drops{}
			}
			all[keyspace.Shard(shard)] = append(all[keyspace.Shard(shard)], ds[key].dropOf(table))
		}
	}
	return all
}
