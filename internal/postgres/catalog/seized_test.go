package catalog_test

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestThePartsOfASeizedBucketAreSeized(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf()
	install(t, primary, plainSQL, spec)
	pgtest.Exec(t, primary, "SELECT freshet.seize('{0,3}')") // It has bucket 0 already, as of a later epoch than the one given.
	spec.Routing.Buckets = 8
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	got, err := catalog.LoadOwnership(t.Context(), connect(t, primary))
	if err != nil {
		t.Fatal(err)
	}
	var seized keyspace.Buckets
	for _, claim := range got.Claims {
		if claim.Seized {
			seized = append(seized, claim.Bucket)
		}
	}
	if !slices.Equal(seized, keyspace.Buckets{3, 7}) {
		t.Errorf("the seized buckets are %s", seized)
	}
}
