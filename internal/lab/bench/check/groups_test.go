package check

import (
	"maps"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/workload"
)

func TestEachWrongReadOfAGroupIsItsViolation(t *testing.T) {
	content := trips.NewContent(&workload.Workload{Data: workload.Data{RowBytes: []workload.SizeClass{{Share: 1, Min: 9, Max: 9}}}})
	for name, c := range map[string]struct {
		how  GroupRead
		revs [2]trips.Rev
		want map[Promise]int
	}{
		"a whole snapshot":          {Snapshot, [2]trips.Rev{3, 3}, nil},
		"a torn snapshot":           {Snapshot, [2]trips.Rev{2, 3}, map[Promise]int{TornSnapshot: 1}},
		"a torn multi-get":          {MultiGet, [2]trips.Rev{3, 2}, nil},
		"causal reads that go on":   {CausalGets, [2]trips.Rev{2, 3}, nil},
		"causal reads that go back": {CausalGets, [2]trips.Rev{3, 2}, map[Promise]int{CausalReads: 1}},
		"a stale snapshot":          {Snapshot, [2]trips.Rev{1, 1}, map[Promise]int{BoundedStaleness: 2}},
		"a rev that nobody wrote":   {Snapshot, [2]trips.Rev{4, 4}, map[Promise]int{NeverWritten: 2}},
	} {
		checker := New(Options{Share: trips.Share{Shards: 1, Generators: 1}, Content: content})
		g := &Group{IDs: []trips.ID{trips.FirstGrouped, trips.FirstGrouped + 1}}
		for _, rev := range []trips.Rev{2, 3} {
			g.Writing()
			g.Acknowledged(rev, time.Duration(rev)*time.Second)
		}
		var rows [][]byte
		for i, id := range g.IDs {
			rows = append(rows, content.AppendJSON(nil, id, trips.Version{Rev: c.revs[i], Body: 1}))
		}
		checker.GroupAnswered(g, c.how, 4500*time.Millisecond, rows)
		if got := checker.Findings().Counts; !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
