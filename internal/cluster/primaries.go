package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wake"
	"github.com/freshet/freshet/internal/protocol"
)

// Each shard has a protocol.Record, which names its primary. It changes at a failover, when time is short and many shards may
// change at once. So it is no part of the edition: it has a count of its own, by which a node tells that etcd has lost a change.

// ErrRecordChanged says that a shard's record or settings are not those from which a new record was made.
var ErrRecordChanged = errors.New("the shard's record or settings have changed")

// Standing is what one View says of a shard.
type Standing struct {
	Spec   config.Shard
	Record protocol.Record
	// FormerLists has the servers in service under each earlier Spec that some node may still be using.
	FormerLists [][]string
}

// SameSettings reports whether two differ in nothing but the record and the former lists.
func (s Standing) SameSettings(other Standing) bool { return reflect.DeepEqual(s.Spec, other.Spec) }

// Standing is the zero one for a shard that the store does not have.
func (v *View) Standing(shard keyspace.Shard) Standing {
	if int(shard) >= len(v.Spec.Shards) {
		return Standing{}
	}
	return Standing{Spec: v.Spec.Shards[shard], Record: v.Records[shard], FormerLists: v.FormerLists[shard]}
}

// storedRecord is the value of a key in primariesDir.
type storedRecord struct {
	protocol.Record
	// Line is the same from one record to the next, unless that was written without a keeper, or from nothing. Such a
	// writer cannot know whether etcd has lost later records. So only within one line does a count show which came first.
	Line stamp `json:"line"`
}

func beginLine(record protocol.Record) storedRecord { return storedRecord{record, stamp(rand.Text())} }

// outranks reports whether etcd has lost this record, given the one that it has.
func (s storedRecord) outranks(found storedRecord) bool {
	return s.Count > found.Count || s.Count == found.Count && (s.Line != found.Line || !s.Equal(found.Record))
}

// over returns what is to replace a record that this one outranks.
func (s storedRecord) over(found storedRecord) storedRecord {
	precedes := found.Line == s.Line && found.Count < s.Count
	if found.Count == 0 || precedes {
		return s
	}
	return beginLine(s.Doubt())
}

// primaryKey tells a shard from an earlier one that had its number.
func (r *records) primaryKey(shard keyspace.Shard) string {
	if added := r.added[shard]; added != "" {
		return fmt.Sprint(primariesDir, shard, "-", added)
	}
	return fmt.Sprint(primariesDir, shard)
}

// addedBy returns specRecord.Added for the next description.
func (r *records) addedBy(next specRecord) map[keyspace.Shard]stamp {
	added := map[keyspace.Shard]stamp{}
	for shard := range keyspace.Shard(len(next.Shards)) {
		if int(shard) >= len(r.spec.Shards) {
			added[shard] = next.Stamp
		} else if earlier := r.added[shard]; earlier != "" {
			added[shard] = earlier
		}
	}
	return added
}

func (c change) isPrimary() bool { return strings.HasPrefix(c.key, primariesDir) }

func (c change) altersRecords() bool {
	return c.isPrimary() || c.altersSpec() || strings.HasPrefix(c.key, pastDir) && !strings.HasPrefix(c.key, remainsDir)
}

// believeRecords returns each shard's record: etcd's, unless a later one has been seen.
func (s *state) believeRecords(spec config.Spec) []protocol.Record {
	r := &s.records
	believed := make([]protocol.Record, len(spec.Shards))
	clear(s.lost)
	for shard := range keyspace.Shard(len(believed)) {
		key := r.primaryKey(shard)
		if found := r.primaries[key]; s.believed[key].outranks(found) {
			s.lost[key] = true
		} else {
			s.believed[key] = found
		}
		believed[shard] = s.believed[key].Record
		if believed[shard].Count == 0 {
			believed[shard].Rivals = r.inherited(shard).claims(spec.Shards[shard])
			believed[shard].Contested = r.edition.Founded != 0 // A node that has no etcd is the store's only one.
		}
	}
	if len(s.lost) > 0 {
		wake.Up(s.lostRecords)
	}
	return believed
}

func (r *records) formerLists() (all map[keyspace.Shard][][]string) {
	for _, key := range slices.Sorted(maps.Keys(r.former)) {
		for _, old := range r.former[key] {
			if all == nil {
				all = map[keyspace.Shard][][]string{}
			}
			all[keyspace.Shard(old.Shard)] = append(all[keyspace.Shard(old.Shard)], old.Servers)
		}
	}
	return all
}

// outdated says why the view's records may not be the latest.
func (s *state) outdated() error { return cmp.Or(s.incomplete(), s.records.home.problem()) }

// incomplete says why the view is not what etcd has.
func (s *state) incomplete() error {
	switch {
	case s.foreign:
		return ErrOtherCluster
	case s.records.behind || len(s.lost) > 0 || s.inCopy():
		return errBehind
	}
	return nil
}

// disputed says why no keeper may act on the view.
func (v *View) disputed() error {
	if v.Dispute != "" {
		return errors.New("this node " + v.Dispute)
	}
	return nil
}

// WriteRecord stores a shard's next record, or returns ErrRecordChanged if the shard no longer has the standing from which that was made.
func (c *Cluster) WriteRecord(ctx context.Context, shard keyspace.Shard, was Standing, next protocol.Record) error {
	return c.WriteRecordAt(ctx, "", shard, was, next)
}

// WriteRecordAt is WriteRecord, which also fails unless the records still have a home, if one is given.
func (c *Cluster) WriteRecordAt(ctx context.Context, home placement.HomeID, shard keyspace.Shard, was Standing, next protocol.Record) error {
	if err := c.View().disputed(); err != nil {
		return err
	}
	return c.writeRecord(ctx, shard, func(is Standing, line stamp) (storedRecord, error) {
		switch {
		case !reflect.DeepEqual(is, was), home != "" && home != c.state.records.homeID():
			return storedRecord{}, ErrRecordChanged
		case next.Count <= was.Record.Count:
			return storedRecord{}, fmt.Errorf("%w: a record's count must rise", ErrInvalid)
		case line == "":
			return beginLine(next), nil
		}
		return storedRecord{next, line}, nil
	})
}

// recordPlan makes a shard's next record from its standing, and the line of its present record.
type recordPlan func(is Standing, line stamp) (storedRecord, error)

// writeRecord plans again if another node wrote first.
func (c *Cluster) writeRecord(ctx context.Context, shard keyspace.Shard, plan recordPlan) error {
	if c.agent == nil {
		if err := c.takeTurn(ctx); err != nil {
			return err
		}
		defer c.changing.Release(1)
	}
	patience, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for {
		var next change
		var read map[string]int64
		var err error
		updated := c.state.read(func(*records) { next, read, err = c.state.planRecord(shard, plan) })
		if err != nil {
			return err
		}
		var conditions []clientv3.Cmp
		if c.agent != nil {
			conditions = unchangedAll(c.agent.prefix, read)
		}
		if err = c.write(ctx, conditions, next, tally()); !errors.Is(err, errRaced) {
			return err
		}
		select {
		case <-updated:
		case <-patience.Done():
			return err
		}
	}
}

// planRecord also returns the revisions of the keys that the plan rests on.
func (s *state) planRecord(shard keyspace.Shard, plan recordPlan) (next change, read map[string]int64, err error) {
	r, view := &s.records, s.view.Load()
	if err := errors.Join(s.outdated(), CheckShard(view.Spec, shard)); err != nil {
		return next, nil, err
	}
	key := r.primaryKey(shard)
	record, err := plan(view.Standing(shard), r.primaries[key].Line)
	read = map[string]int64{}
	for _, key := range []string{key, homeKey, specKey, decisionsKey, formerFileKey, formerShardKey(int(shard))} {
		read[key] = r.revisions[key]
	}
	return put(key, record), read, err
}

func unchangedAll(prefix string, revisions map[string]int64) (conditions []clientv3.Cmp) {
	for key, revision := range revisions {
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(prefix+key), "=", revision))
	}
	return conditions
}

// tally goes with every change of a record.
func tally() change { return put(tallyKey, true) }

// rewriteRecords stores what plan makes of the records, by their keys, until it has nothing more. It returns errRaced if one changes first.
func (a *agent) rewriteRecords(ctx context.Context, plan func(*records) map[string]storedRecord) error {
	for {
		var conditions []clientv3.Cmp
		var changes []change
		a.state.read(func(r *records) {
			for key, record := range plan(r) {
				if len(changes) < maxOperations {
					conditions, changes = append(conditions, a.unchanged(key, r.revisions[key])), append(changes, put(key, record))
				}
			}
		})
		if len(changes) == 0 {
			return nil
		}
		if err := a.commit(ctx, conditions, append(changes, tally())...); err != nil {
			return err
		}
	}
}

// restoreRecords writes back the records that etcd loses.
func (a *agent) restoreRecords(ctx context.Context) {
	lost := func(r *records) map[string]storedRecord {
		next := map[string]storedRecord{}
		for key := range a.state.lost {
			if !r.behind && !a.state.foreign {
				next[key] = a.state.believed[key].over(r.primaries[key])
			}
		}
		return next
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.state.lostRecords:
		}
		for tries := new(retries); a.rewriteRecords(ctx, lost) != nil; {
			if !tries.wait(ctx) {
				return
			}
		}
	}
}

// RecordsChanged receives a value after the view's Records have changed. It is meant for one reader.
func (c *Cluster) RecordsChanged() <-chan struct{} { return c.state.recordsChanged }
