package probe

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestAPromotionIsGlimpsedBeforeTheCatalogIsLoaded(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2})
	p := open(t, shard, shard.Members[1])
	var glimpses []origin.Sample
	p.Glimpsed = func(sample origin.Sample) { glimpses = append(glimpses, sample) }
	_, err := p.Ask(t.Context(), origin.Question{Glimpse: true})
	if shardtest.Must(t, err); len(glimpses) > 0 {
		t.Fatalf("a replica is glimpsed as %+v", glimpses)
	}

	shardtest.Must(t, shard.Promote(t.Context(), shard.Members[1]))
	_, err = p.Ask(t.Context(), origin.Question{Glimpse: true})
	if shardtest.Must(t, err); len(glimpses) < 2 {
		t.Fatalf("the glimpses are %+v", glimpses)
	}
	first, last := glimpses[0], glimpses[len(glimpses)-1]
	if !first.Primary || first.History.Timeline != 0 || last.History.Timeline != 2 || last.Catalog != nil {
		t.Errorf("the first is %+v, and the last %+v", first, last)
	}
}
