package cluster

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

func TestRecordsThatNameNoCopiesKeepTwoUntilEveryNodeIsWarmForMore(t *testing.T) {
	s := newState(slog.Default())
	spec := config.Spec{Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 1}, Shards: []config.Shard{{Members: []config.Member{{URL: "postgres://db/app"}}}}}
	warm := func(id placement.NodeID, copies placement.Copies) change {
		return put(nodeKey(id), nodeRecord{Node: placement.Node{ID: id, State: placement.Active}, Copies: copies})
	}
	expect := func(now, target placement.Copies, changes ...change) {
		t.Helper()
		s.apply(0, changes...)
		if got := s.view.Load().Map.Plan; got.Now != now || got.Target != target {
			t.Errorf("the plan is %v, want %v and then %v", got, now, target)
		}
	}
	expect(placement.Pair, placement.Pair, put(specKey, spec), warm("a", 0), warm("b", 0))
	spec.Copies = placement.All
	expect(placement.Pair, placement.All, put(specKey, spec), warm("a", placement.All))
	expect(placement.All, placement.All, warm("b", placement.All))
}

func TestAutoFallsOnAnyNodesWordAndRisesOnAllOfTheirs(t *testing.T) {
	s := newState(slog.Default())
	spec := specRecord{DefaultCopies: placement.All}
	spec.Spec = config.Spec{Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 1}, Shards: []config.Shard{{Members: []config.Member{{URL: "postgres://db/app"}}}}}
	node := func(id placement.NodeID, warmFor, under placement.Copies, given placement.Advice) change {
		return put(nodeKey(id), nodeRecord{Node: placement.Node{ID: id, State: placement.Active}, Copies: warmFor, Chooses: true, Advice: advice{under, given}})
	}
	// expect applies changes, and then whatever choice they lead to.
	expect := func(why string, now, target placement.Copies, changes ...change) {
		t.Helper()
		s.apply(0, changes...)
		s.apply(0, put(copiesKey, choice{s.records.choice.Default, s.records.nextChoice()}))
		if got := s.view.Load().Map.Plan; got.Now != now || got.Target != target {
			t.Errorf("%s, but the plan is %v", why, got)
		}
	}
	const all = placement.All
	content, short := placement.Advice{}, placement.Advice{Fewer: 3}
	expect("a cluster of release 0.5 keeps its setting", all, all, put(specKey, spec), node("a", all, all, short), node("b", all, 0, content))
	expect("in a new one, one node's word is enough", all, 3, put(copiesKey, choice{Default: true}))
	expect("the change awaits every node", all, 3, node("a", 3, all, short))
	expect("advice on an earlier plan does not count", 3, 3, node("b", 3, all, placement.Advice{Fewer: 2}))
	expect("one node cannot raise the copies", 3, 3, node("a", 3, 3, placement.Advice{More: 6}))
	expect("all can", 3, 4, node("b", 3, 3, placement.Advice{More: 4}))
	expect("the choice outlasts the nodes", 4, 4, remove(nodeKey("a")), remove(nodeKey("b")))

	released := put(nodeKey("c"), nodeRecord{Node: placement.Node{ID: "c", State: placement.Joining}})
	expect("a node of release 0.5 goes by the Spec, and so must the others", 4, all, node("a", 4, 0, content), released)
	if !s.view.Load().ServesPlainClients() {
		t.Error("a plain client would be redirected until the nodes hold all")
	}
	spec.Copies = 2
	expect("the operator's number counts", 2, 2, remove(nodeKey("c")), put(specKey, spec), node("a", 2, 0, content))
	if s.view.Load().ServesPlainClients() {
		t.Error("a fixed number of copies no longer redirects")
	}
	spec.Copies = placement.Auto
	expect("a cluster that has never chosen starts from what its nodes have", 2, 2, put(specKey, spec), remove(copiesKey))
}

func TestAutoIsNotPublishedWhileANodeCannotReadIt(t *testing.T) {
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	w.settle(a, b)
	setChooses := func(chooses bool) {
		b.amend(func(r *nodeRecord) { r.Chooses = chooses })
		eventually(t, "a sees it", func() (seen bool) {
			a.state.read(func(r *records) { seen = r.nodes["b"].Chooses == chooses })
			return seen
		})
	}
	file := w.config("a", w.addr(), store+"copies: auto\n")
	setChooses(false)
	if err := reload(a, file); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "node b") || a.View().Spec.Copies == placement.Auto {
		t.Fatalf("beside a node of release 0.5, the reload gave %v", err)
	}
	setChooses(true)
	if must(t, reload(a, file)); a.View().Spec.Copies != placement.Auto {
		t.Error("the setting was not published after the upgrade")
	}
}
