package traffic

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestAWriteThatBuildsOnALostVersionIsNotCommitted(t *testing.T) {
	successor := pgtest.Start(t, pgtest.Options{}).Primary().DSN
	tx, err := pgtest.Connect(t, successor).Begin(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	share := trips.Share{Shards: 1, Generators: 1, Loaded: 1}
	g := &Generator{Options: Options{Share: share, Lossy: true}, terms: []term{{dsn: successor}}}
	g.Checker = check.New(check.Options{Share: share, Keys: 1, Lossy: true})
	old, certain := g.Checker.Newest(0)
	g.Checker.FailedOver(check.Failover{}, []check.Loss{{Through: old.Rev}})

	if err := g.committing(tx, 0, old, trips.Version{Rev: old.Rev + 1, Body: old.Body}, certain); !errors.Is(err, errReplaced) {
		t.Errorf("a write of the status alone gave %v", err)
	}
	if err := g.committing(tx, 0, old, trips.Version{Rev: old.Rev + 1, Body: old.Rev + 1}, false); err != nil {
		t.Errorf("a write of the whole row gave %v", err)
	}
}
