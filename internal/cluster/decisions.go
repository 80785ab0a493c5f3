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

// decision is the operator's last word on a subject.
type decision struct {
	Count uint32 `json:"count"`
	// Set says that the mark is on.
	Set bool `json:"set,omitempty"`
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
	counts := map[string]uint32{}
	for shard, tables := range last {
		for _, drop := range tables {
			counts[fmt.Sprintf("%s%s%d/%s", decidedDir, dropsDir, shard, drop.Table)] = drop.Count
		}
	}
	if len(counts) > 0 && !c.Connected() {
		return errors.New("etcd does not answer")
	}
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(counts)), maxOperations) {
		err := c.writePlanned(ctx, func(r *records) (conditions []clientv3.Cmp, changes []change) {
			for _, key := range keys {
				if c.agent != nil {
					conditions = append(conditions, c.agent.unchanged(key, r.revisions[key]))
				}
				last := protocol.Drop{Count: max(counts[key], r.decided[key].Count)}
				changes = append(changes, put(key, decision{Count: last.NextAsked()}))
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
			all[keyspace.Shard(shard)] = append(all[keyspace.Shard(shard)], protocol.Drop{Table: table, Count: ds[key].Count})
		}
	}
	return all
}
