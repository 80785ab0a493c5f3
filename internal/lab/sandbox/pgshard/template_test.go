package pgshard_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// Freshet tells databases apart by their system ids, so shards that shared one would hide mix-ups.
func TestCopiesOfATemplateAreSystemsOfTheirOwn(t *testing.T) {
	t.Parallel()
	const query = "SELECT system_identifier FROM pg_control_system()"
	first, second := pgtest.Start(t, pgtest.Options{Replicas: 1}), pgtest.Start(t, pgtest.Options{})
	id := pgtest.Value[int64](t, first.Primary(), query)
	if other := pgtest.Value[int64](t, second.Primary(), query); other == id {
		t.Errorf("both shards have the system id %d", id)
	}
	if copied := pgtest.Value[int64](t, first.Replicas()[0], query); copied != id {
		t.Errorf("the replica has the system id %d, and its primary %d", copied, id)
	}

	// Crash recovery reads the first segment from its header on.
	pgtest.Exec(t, second.Primary(), "CREATE TABLE kept AS SELECT 7 AS number")
	second.Primary().Kill()
	check(t, second.Primary().Start(t.Context()))
	if number := pgtest.Value[int](t, second.Primary(), "SELECT number FROM kept"); number != 7 {
		t.Errorf("after a crash the table holds %d", number)
	}
}
