package catalog_test

import (
	_ "embed"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

//go:embed testdata/facts-def741c.sql
var releasedFacts string

// In an upgrade, a shard's keepers are of two releases. With two fingerprints, nodes would take their catalogs in turn.
func TestFactsHashAsInTheLastReleaseUntilTheNewSetUp(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf()
	for _, schema := range []string{plainSQL, richSQL} {
		install(t, primary, schema, spec)
		pgtest.Exec(t, primary, "UPDATE freshet.shard SET format = 4")
		own, released := catalog.HashesSQL(releasedFacts, spec)
		if got, want := pgtest.Value[string](t, primary, own), pgtest.Value[string](t, primary, released); got != want {
			t.Errorf("got %s\nwant %s", got, want)
		}
	}
}
