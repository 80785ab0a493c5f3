package catalog_test

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

// In an upgrade, a shard's keepers are of two releases. With two fingerprints, nodes would take their catalogs in turn.
func TestFactsHashAsInTheLastReleaseUntilTheNewSetUp(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf()
	releasedFacts := released.Last.File(t, "internal/postgres/catalog/facts.sql")
	for _, schema := range []string{plainSQL, richSQL} {
		install(t, primary, schema, spec)
		pgtest.Exec(t, primary, fmt.Sprint("UPDATE freshet.shard SET format = ", catalog.OldestFormat))
		own, earlier := catalog.HashesSQL(releasedFacts, spec)
		if got, want := pgtest.Value[string](t, primary, own), pgtest.Value[string](t, primary, earlier); got != want {
			t.Errorf("got %s\nwant %s", got, want)
		}
	}
}
