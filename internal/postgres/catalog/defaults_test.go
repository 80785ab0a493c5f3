package catalog_test

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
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

func TestADefaultOfThreeKilobytesDropsNoRow(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	lossByDefaultOf := func(bytes string) origin.Loss {
		before := shard.Catalog().Tables[0]
		shard.Exec("ALTER TABLE trips ADD note" + bytes + " text DEFAULT repeat('x', " + bytes + ")")
		loss, _ := shard.Catalog().Tables[0].Outdates(&before)
		return loss
	}
	if loss := lossByDefaultOf("1000"); loss != origin.LosesColumns {
		t.Fatalf("a default of 1 kB has the loss %d", loss)
	}
	var broken error
	if lossByDefaultOf("3000") != origin.LosesColumns {
		broken = errors.New("a default of 3 kB drops every row")
	}
	knownbug.Expect(t, "W813", broken)
}
