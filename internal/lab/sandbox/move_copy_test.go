package sandbox

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/workload"
)

func TestAMoveCopiesARowWhoseWriterGotTheIDOfALostOne(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx := t.Context()
	box, err := Up(ctx, Options{Dir: t.TempDir(), Shards: 2, Replicas: 1, Async: true})
	must(err)
	defer func() { must(box.Close()) }()
	m := &move{run: &run{Sandbox: box}, from: box.shards[0], to: box.shards[1], buckets: []int{0}}
	const insert = "INSERT INTO " + Table + " VALUES (0, $1, '', 1)"
	primary, replica := m.from.members[0], m.from.members[1]

	must(m.from.pg.CatchUp(ctx))
	replica.Kill()
	must(primary.Exec(ctx, insert, "lost"))
	copied, err := m.copyAll(ctx)
	must(err)

	crash, err := workload.ParseFault("{do: primary_crash, shard: 0, promote_after_s: 0.1}")
	must(err)
	must(box.Fault(ctx, crash))
	must(replica.Exec(ctx, insert, "kept"))
	again, err := m.copyChanges(ctx, copied)
	must(err)
	if again[0].xmin != copied[0].xmin {
		t.Fatalf("the writers got the ids %d and %d, so this history shows nothing", copied[0].xmin, again[0].xmin)
	}
	if got := pgtest.Value[string](t, m.to.members[0].Member, "SELECT status FROM "+Table); got != "kept" {
		t.Errorf("the new shard has the %s row", got)
	}
}
