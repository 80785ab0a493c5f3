package fresh

import (
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
)

func TestATakeWithNoReleaseIsRivalledOnlyOnceEveryShardHasAnsweredSince(t *testing.T) {
	for name, c := range map[string]struct {
		remembered origin.Tenure
		rivalled   bool
	}{
		"nothing is remembered":        {rivalled: true},
		"its shard has lost a release": {origin.Tenure{Shard: 0, Epoch: 4}, true},
		"a removed shard released it":  {origin.Tenure{Shard: 3, Epoch: 4}, false},
	} {
		l := nodeOfThreeShards(origin.Owners{Buckets: []origin.Owner{{Released: c.remembered}}},
			news{shard: 0, epoch: 2}, news{shard: 1, epoch: 5, owned: true}, news{shard: 2})
		if l.seizure(0).Epoch != 0 || l.Routes[0].Owned == c.rivalled {
			t.Errorf("%s: before the answers, the route is %+v and the seizure %+v", name, l.Routes[0], l.seizure(0))
		}
		for _, s := range l.Shards {
			s.Load().Horizon++
		}
		if l.reroute(); !l.Routes[0].Owned || (l.seizure(0).Epoch != 0) != c.rivalled {
			t.Errorf("%s: the route is %+v and the seizure %+v", name, l.Routes[0], l.seizure(0))
		}
	}
}
