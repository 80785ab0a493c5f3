package cluster

import (
	"log/slog"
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
