package catalog_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

// Every node holds the catalog of every shard.
func TestALargeDefaultStaysOutOfTheCatalog(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	before := shard.Catalog().Tables[0]
	shard.Exec("ALTER TABLE trips ADD note text DEFAULT repeat(chr(1), 500000)")
	after := shard.Catalog().Tables[0]
	loss, _ := after.Outdates(&before)
	if added := after.Added(&before); added != "" || loss != origin.LosesEntries {
		t.Errorf("the catalog holds %d bytes of the default, and the loss is %d", len(added), loss)
	}
}
