package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wake"
	"github.com/freshet/freshet/internal/protocol"
)

// View is the cluster at one moment. It is immutable.
type View struct {
	// Serial rises from each view to the next.
	Serial Serial
	// announced is the Serial of the last view that differed in more than its Records.
	announced Serial
	// Map is the same pointer for as long as the nodes stay the same.
	Map *placement.Map
	// AutoCopies says that the nodes choose the Map's copies.
	AutoCopies bool
	// Spec has the operator's out marks applied.
	Spec   config.Spec
	Bypass Bypass
	// Drops has the operator's last drop of each table, by shard.
	Drops map[keyspace.Shard]protocol.Drops
	// Cluster is the same pointer for as long as it says the same.
	Cluster *placement.Cluster
	// Settings is a digest of Spec and Bypass, which Decisions changes have led to.
	Settings  protocol.Digest
	Decisions protocol.Count
	// Cautions lists the shards that need one.
	Cautions map[keyspace.Shard]Caution
	// Records has one for each shard. A change of nothing else is told by RecordsChanged, and not by Changed.
	Records []protocol.Record
	// FormerLists is as in Standing, for the shards that have any.
	FormerLists map[keyspace.Shard][][]string
	// Dispute, unless it is empty, says why no read may be answered: see dispute.go. It follows a node's name.
	Dispute string
	// Adrift says that this node may have been removed, so that changes of members no longer wait
	// for it. Its keepers must then hold the lock of every member.
	Adrift bool
}

// Serial orders one node's views.
type Serial uint64

// state holds the records, and derives the view from them.
type state struct {
	log  *slog.Logger
	view atomic.Pointer[View]
	// first is the earliest view that had a Spec.
	first                                atomic.Pointer[View]
	changed, recordsChanged, lostRecords chan struct{}
	// changes is a protocol.Count, which moves too often to be in the view.
	changes atomic.Int64
	homes   atomic.Pointer[Homes]

	mu      sync.Mutex
	records records
	kept    kept
	// foreign says that etcd has come to hold another cluster's records.
	foreign bool
	// etcd is the id of the last etcd that answered, and abandoned has the homes that this node had before that one.
	etcd      uint64
	abandoned []placement.HomeID
	// believed has the latest of each storedRecord that this node has seen, and lost the keys of those that etcd lacks.
	believed map[string]storedRecord
	lost     map[string]bool
	// skipped says that the view has not been derived from the last changes.
	skipped bool
	// left is for records.cautions.
	left map[int64]bool
	// updated is closed and replaced whenever a waiter should look again.
	updated chan struct{}
}

func newState(log *slog.Logger) *state {
	s := &state{log: log, left: map[int64]bool{}, changed: make(chan struct{}, 1), updated: make(chan struct{})}
	s.recordsChanged, s.lostRecords = make(chan struct{}, 1), make(chan struct{}, 1)
	s.believed, s.lost = map[string]storedRecord{}, map[string]bool{}
	s.records.clear()
	s.view.Store(&View{Map: placement.New(nil), Cluster: new(placement.Cluster)})
	return s
}

// apply takes in changes that bring the records up to a revision.
func (s *state) apply(revision int64, changes ...change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.applyLocked(revision, changes); err != nil {
		s.log.Error("ignoring a record", "error", err)
	}
}

// reset replaces all records. Those that it reports as unreadable are left out.
func (s *state) reset(revision int64, all []change) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records.clear()
	clear(s.left)
	return s.applyLocked(revision, all)
}

func (s *state) applyLocked(revision int64, changes []change) error {
	var errs []error
	changes = slices.DeleteFunc(changes, func(c change) bool { return nested(c.key) })
	for _, c := range changes {
		if err := s.records.apply(c); err != nil {
			errs = append(errs, fmt.Errorf("read etcd key %q: %w", c.key, err))
		}
	}
	s.records.revision = revision

	adopted, others := s.adopt(changes), func(c change) bool { return !c.isPrimary() }
	switch {
	case adopted && (s.skipped || slices.ContainsFunc(changes, others)):
		s.derive(changes)
	case adopted && len(changes) > 0:
		s.deriveRecords()
	}
	s.skipped = !adopted
	s.notifyLocked()
	return errors.Join(errs...)
}

// adopt reports whether the records are this cluster's, and no older than those seen before.
func (s *state) adopt(changes []change) bool {
	r := &s.records
	r.behind = s.kept.outranks(r) || len(s.kept.missingFrom(r)) > 0
	if r.behind || s.foreign {
		return false
	}
	if founded := s.kept.edition.Founded; founded != 0 && founded != r.edition.Founded && !r.spec.SharesDatabase(s.view.Load().Spec) {
		s.foreign = true
		return false
	}
	if s.kept.edition != r.edition || slices.ContainsFunc(changes, func(c change) bool { return c.counts() || c.key == homeKey }) {
		s.kept = r.keep()
	}
	return true
}

func (s *state) derive(changes []change) {
	r, old := &s.records, s.view.Load()
	view := *old
	if r.spec != nil && slices.ContainsFunc(changes, change.altersSpec) {
		view.Spec, view.Bypass, view.Drops = r.markedSpec(), r.bypass(), r.decided.drops()
		view.Settings = r.settings()
	}
	if identity := r.identity(*old.Cluster); !identity.Equal(*old.Cluster) {
		view.Cluster = &identity
	}
	view.Decisions, view.Dispute = protocol.Count(r.edition.Decisions), r.dispute()
	s.homes.Store(&Homes{IDs: r.homes(), Renamed: r.home.Renamed, InForce: r.home.problem() == nil})
	if r.spec != nil {
		view.FormerLists = r.formerLists()
	}
	s.changes.Store(r.edition.Changes)
	view.AutoCopies = r.copiesSetting() == placement.Auto
	if nodes, plan := r.members(), r.plan(); plan != old.Map.Plan || !slices.Equal(nodes, old.Map.Nodes) {
		view.Map = plan.Place(nodes)
	}
	if r.spec != nil && (r.newestFormer() != 0 || slices.ContainsFunc(changes, change.counts)) {
		view.Cautions = r.cautions(s.left)
	}
	differs := view.Map != old.Map || !reflect.DeepEqual(view, *old)
	switch {
	case differs && r.spec != nil:
		view.Records = s.believeRecords(view.Spec)
		s.announce(&view)
		s.first.CompareAndSwap(nil, &view)
	case differs:
		s.announce(&view)
	case s.skipped || slices.ContainsFunc(changes, change.altersRecords):
		s.deriveRecords()
	}
}

// deriveRecords is derive after a change of nothing but the shards' records.
func (s *state) deriveRecords() {
	if s.records.spec == nil {
		return
	}
	view := *s.view.Load()
	was := view.Records
	view.Records = s.believeRecords(view.Spec)
	if slices.EqualFunc(view.Records, was, protocol.Record.Equal) {
		return
	}
	view.Serial++
	s.view.Store(&view)
	wake.Up(s.recordsChanged)
}

func (s *state) announce(view *View) {
	view.Serial++
	view.announced = view.Serial
	s.view.Store(view)
	wake.Up(s.changed)
	wake.Up(s.recordsChanged)
}

func (s *state) setAdrift(adrift bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if view := *s.view.Load(); view.Adrift != adrift {
		view.Adrift = adrift
		s.announce(&view)
	}
}

// altersSpec spares nodes from comparing a large Spec each time another node reports in.
func (c change) altersSpec() bool {
	return c.key == specKey || strings.HasPrefix(c.key, marksDir) || strings.HasPrefix(c.key, decidedDir)
}

func (s *state) notify() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notifyLocked()
}

func (s *state) notifyLocked() {
	close(s.updated)
	s.updated = make(chan struct{})
}

// read calls f with the records, which it must not keep. The channel is closed at the next update.
func (s *state) read(f func(*records)) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	f(&s.records)
	return s.updated
}

// await returns once the records meet a condition.
func (s *state) await(ctx context.Context, condition func(*records) bool) error {
	for {
		var met bool
		updated := s.read(func(r *records) { met = condition(r) })
		if met {
			return nil
		}
		select {
		case <-updated:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *records) members() []placement.Node {
	var nodes []placement.Node
	for _, id := range slices.Sorted(maps.Keys(r.nodes)) {
		nodes = append(nodes, r.nodes[id].Node)
	}
	return nodes
}

func (r *records) markedSpec() config.Spec { return marked(*r.spec, r.marks) }

func marked(spec config.Spec, marks map[string]bool) config.Spec {
	subjects := make(map[string]bool, len(marks))
	for mark, set := range marks {
		subjects[subjectOf(mark)] = subjects[subjectOf(mark)] || set
	}
	spec.Shards = slices.Clone(spec.Shards)
	for i := range spec.Shards {
		members := slices.Clone(spec.Shards[i].Members)
		for j := range members {
			members[j].Out = members[j].Out || subjects[subjectOf(outKey(keyspace.Shard(i), members[j]))]
		}
		spec.Shards[i].Members = members
	}
	return spec
}

func (r *records) bypass() Bypass {
	var b Bypass
	for _, table := range r.spec.Tables {
		if r.marks[bypassTableKey(table.Name)] {
			b.Tables = append(b.Tables, table.Name)
		}
	}
	for i := range r.spec.Shards {
		if shard := keyspace.Shard(i); r.marks[bypassShardKey(shard)] {
			b.Shards = append(b.Shards, shard)
		}
	}
	return b
}
