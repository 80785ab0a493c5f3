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
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/placement"
)

// View is the cluster at one moment. It is immutable.
type View struct {
	// Map is the same pointer for as long as the nodes stay the same.
	Map *placement.Map
	// Spec has the operator's out marks applied.
	Spec   config.Spec
	Bypass Bypass
}

// state holds the records, and derives the view from them.
type state struct {
	log     *slog.Logger
	view    atomic.Pointer[View]
	changed chan struct{}

	mu      sync.Mutex
	records records
	// updated is closed and replaced whenever a waiter should look again.
	updated chan struct{}
}

func newState(log *slog.Logger) *state {
	s := &state{log: log, changed: make(chan struct{}, 1), updated: make(chan struct{})}
	s.records.clear()
	s.view.Store(&View{Map: placement.New(nil)})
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
	return s.applyLocked(revision, all)
}

func (s *state) applyLocked(revision int64, changes []change) error {
	var errs []error
	for _, c := range changes {
		if err := s.records.apply(c); err != nil {
			errs = append(errs, fmt.Errorf("read etcd key %q: %w", c.key, err))
		}
	}
	s.records.revision = revision

	old := s.view.Load()
	view := *old
	if nodes := s.records.members(); !slices.Equal(nodes, old.Map.Nodes) {
		view.Map = placement.New(nodes)
	}
	if s.records.spec != nil && slices.ContainsFunc(changes, change.altersSpec) {
		view.Spec, view.Bypass = s.records.markedSpec(), s.records.bypass()
	}
	if view.Map != old.Map || !reflect.DeepEqual(view, *old) {
		s.view.Store(&view)
		poke(s.changed)
	}
	s.notifyLocked()
	return errors.Join(errs...)
}

// altersSpec spares nodes from comparing a large Spec each time another node reports in.
func (c change) altersSpec() bool { return c.key == specKey || strings.HasPrefix(c.key, marksDir) }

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
	spec.Shards = slices.Clone(spec.Shards)
	for i := range spec.Shards {
		members := slices.Clone(spec.Shards[i].Members)
		for j := range members {
			members[j].Out = members[j].Out || marks[outKey(keyspace.Shard(i), members[j])]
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
