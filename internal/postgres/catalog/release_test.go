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
	for _, schema := range []string{plainSQL, richSQL} {
		install(t, primary, schema, spec)
		for _, from := range released.Beside {
			pgtest.Exec(t, primary, fmt.Sprint("UPDATE freshet.shard SET format = ", from.SetUpFormat()))
			own, earlier := catalog.HashesSQL(from.File(t, "internal/postgres/catalog/facts.sql"), spec)
			if got, want := pgtest.Value[string](t, primary, own), pgtest.Value[string](t, primary, earlier); got != want {
				t.Errorf("release %s: got %s\nwant %s", from, got, want)
			}
		}
	}
}
