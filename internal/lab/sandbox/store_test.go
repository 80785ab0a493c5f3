package sandbox_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/workload"
)

const (
	writerCount   = 4
	rowsPerWriter = 100
)

// writers raise the revisions of rows through the sandbox's gate. Each row has one writer.
type writers struct {
	box          *sandbox.Sandbox
	acknowledged [writerCount * rowsPerWriter]int64
}

func (w *writers) during(t *testing.T, faults ...string) {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for writer := range writerCount {
		running.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(writer)))
			for ctx.Err() == nil {
				id := int64(writer*rowsPerWriter + random.IntN(rowsPerWriter))
				if w.write(id, w.acknowledged[id]+1) == nil {
					w.acknowledged[id]++
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	together(t, w.box, faults...)
}

func (w *writers) write(id, rev int64) error {
	ctx, cancel := context.WithTimeout(context.Background(), 500*time.Millisecond)
	defer cancel()
	route, err := w.box.BeginWrite(ctx, id)
	if err != nil {
		return err
	}
	defer route.Done()
	conn, err := pgx.Connect(ctx, route.DSN)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, `INSERT INTO trips (id, rev) VALUES ($1, $2)
		ON CONFLICT (id) DO UPDATE SET rev = greatest(trips.rev, $2)`, id, rev)
	return err
}

// verify checks that every member is healthy, and holds every acknowledged write of its shard
// and no row of another.
func (w *writers) verify(t *testing.T) {
	t.Helper()
	for number, shard := range w.box.Info().Shards {
		var position string
		check(t, pgtest.Connect(t, w.box.PrimaryDSN(number)).QueryRow(t.Context(), "SELECT pg_current_wal_flush_lsn()::text").Scan(&position))
		for _, m := range shard.Members {
			if m.State != sandbox.Running || m.Role == sandbox.Replaced {
				t.Fatalf("%s is %s and %s", m.Name, m.State, m.Role)
			}
			conn := pgtest.Connect(t, m.DSN)
			eventually(t, m.Name+" has caught up", func() (done bool) {
				const caughtUp = "SELECT NOT pg_is_in_recovery() OR pg_last_wal_replay_lsn() >= $1::text::pg_lsn"
				check(t, conn.QueryRow(t.Context(), caughtUp, position).Scan(&done))
				return done
			})
			var revs map[int64]int64
			check(t, conn.QueryRow(t.Context(), "SELECT coalesce(json_object_agg(id, rev), '{}') FROM trips").Scan(&revs))
			for id, want := range w.acknowledged {
				got, present := revs[int64(id)]
				if owned := w.box.Owner(int64(id)) == number; owned && got < want {
					t.Fatalf("%s has revision %d of row %d, but %d was acknowledged", m.Name, got, id, want)
				} else if !owned && present {
					t.Fatalf("%s holds row %d, which its shard does not own", m.Name, id)
				}
			}
		}
	}
}

func TestStoreFaultsLoseNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for name, rounds := range map[string][][]string{
		"alone": {
			{"{do: primary_crash, shard: 0, promote_after_s: 0.2, for_s: 1}"},
			{"{do: primary_zombie, shard: 0, for_s: 1}"},
			{"{do: switchover, shard: 0}"},
			{"{do: primary_pause, shard: 0, for_s: 0.5}"},
			{"{do: replica_loss, shard: 0, for_s: 0.5}"},
			{"{do: replica_lag, shard: 0, delay_s: 60, for_s: 0.5}"},
			{"{do: bulk_txn, shard: 0, rows: 50, hold_s: 0.2}"},
		},
		"silent primaries": {{
			"{do: primary_pause, shard: 0, for_s: 1, promote_after_s: 0.3}",
			"{do: primary_cutoff, shard: 1, for_s: 1, promote_after_s: 0.3}",
		}},
		"overlapping": {
			{"{do: replica_lag, shard: 0, delay_s: 60, for_s: 2}", "{at_s: 0.3, do: primary_crash, shard: 0, promote_after_s: 0, for_s: 1}"},
			{"{do: replica_loss, shard: 0, for_s: 2}", "{do: primary_crash, shard: 0, promote_after_s: 0.1, for_s: 0.5}"},
			{"{do: primary_zombie, shard: 0, for_s: 1}", "{at_s: 1.2, do: primary_crash, shard: 0, promote_after_s: 0, for_s: 0.5}"},
			{"{do: switchover, shard: 0}", "{do: switchover, shard: 0}", "{do: replica_loss, shard: 0, for_s: 0.5}"},
		},
		"moves": {
			{"{at_s: 0.5, do: range_move, shard: 0, share: 0.5, to_shard: 1}"},
			{"{do: range_move, shard: 0, share: 0.25, to_shard: 0}", "{do: primary_crash, shard: 1, promote_after_s: 0.1, for_s: 1}"},
			{"{do: range_move, shard: 0, share: 1, to_shard: 1}", "{do: switchover, shard: 0}"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := &writers{box: up(t, sandbox.Options{Shards: 2})}
			for _, faults := range rounds {
				w.during(t, faults...)
				w.verify(t)
			}
			if w.acknowledged == (writers{}).acknowledged {
				t.Fatal("no write was acknowledged")
			}
		})
	}
}

func TestRangeMoveChangesOwnershipEverywhere(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	box := up(t, sandbox.Options{Dir: dir, Shards: 2, Replicas: sandbox.NoReplicas})
	for _, step := range []struct {
		fault        string
		owner, owned int
	}{
		{"{do: range_move, shard: 0, share: 0.1, to_shard: 1}", 1, 90},
		{"{do: range_move, shard: 0, share: 0.1, to_shard: 0}", 0, 100},
	} {
		check(t, sandbox.SendFault(t.Context(), dir, step.fault, ""))
		info, err := sandbox.ReadInfo(dir)
		check(t, err)
		dsn, err := info.PrimaryFor(18)
		check(t, err)
		var owned int
		check(t, pgtest.Connect(t, box.PrimaryDSN(0)).QueryRow(t.Context(), "SELECT count(*) FROM freshet.ownership WHERE owned").Scan(&owned))
		if box.Owner(18) != step.owner || box.Owner(20) != 0 || dsn != box.PrimaryDSN(step.owner) || owned != step.owned {
			t.Fatalf("after %s: rows 18 and 20 are on shards %d and %d, and shard 0 owns %d buckets", step.fault, box.Owner(18), box.Owner(20), owned)
		}
	}
}

func TestZombieAnswersTheTierButNotWriters(t *testing.T) {
	t.Parallel()
	box := up(t, sandbox.Options{Shards: 1})
	old := box.Info().Shards[0].Members[0]
	begin(t, box, "{do: primary_zombie, shard: 0, for_s: 600}")
	eventually(t, "a replica is promoted", func() bool { return box.PrimaryDSN(0) != old.DSN })

	var standby bool
	check(t, pgtest.Connect(t, old.TierURL).QueryRow(t.Context(), "SELECT pg_is_in_recovery()").Scan(&standby))
	if standby {
		t.Error("the zombie does not claim to be a primary")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := pgx.Connect(ctx, old.DSN); ctx.Err() == nil {
		t.Errorf("a writer got an answer from the zombie: %v", err)
	}
}

func TestMistakesAreRefusedByName(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	box := up(t, sandbox.Options{Dir: dir, Shards: 1, Replicas: sandbox.NoReplicas})
	for text, want := range map[string]string{
		"{do: switchover, shard: 1}":                              "no shard 1",
		"{do: switchover, shard: 0}":                              "no replica",
		"{do: stream_cut, shards: [0, 7], for_s: 1}":              "no shard 7",
		"{do: node_kill, node: 0}":                                "no node 0",
		"{do: range_move, shard: 0, share: 0.5, to_shard: 3}":     "no shard 3",
		"{do: replica_lag, shard: 0, delay_s: 1, for_s: 1}":       "no replica",
		"{do: primary_crash, shard: 0, promote_after_s: 0, x: 1}": "x",
	} {
		if err := sandbox.SendFault(t.Context(), dir, text, ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error about %q", text, err, want)
		}
	}
	if _, err := sandbox.Up(t.Context(), sandbox.Options{Dir: dir, Shards: 1}); err == nil || !strings.Contains(err.Error(), "another sandbox") {
		t.Errorf("a second sandbox in one directory: %v", err)
	}
	check(t, box.Close())
	if err := box.Fault(t.Context(), workload.Fault{Do: workload.NodeAdd}); err == nil {
		t.Error("a closed sandbox ran a fault")
	}
}

func TestTierWritesAreNoticed(t *testing.T) {
	t.Parallel()
	box := up(t, sandbox.Options{Shards: 1, Replicas: sandbox.NoReplicas})
	signs := func() string {
		signs, err := box.TierWrites(t.Context())
		check(t, err)
		return strings.Join(signs, "\n")
	}
	if got := signs(); got != "" {
		t.Fatalf("a new sandbox reports: %s", got)
	}
	m := box.Info().Shards[0].Members[0]
	_, err := pgtest.Connect(t, m.DSN).Exec(t.Context(), "GRANT INSERT ON trips TO freshet")
	check(t, err)
	_, err = pgtest.Connect(t, m.TierURL).Exec(t.Context(), "INSERT INTO trips VALUES (1); SELECT pg_current_xact_id()")
	check(t, err)
	for _, want := range []string{"ran INSERT", "ran pg_current_xact_id", "may write to trips"} {
		if got := signs(); !strings.Contains(got, want) {
			t.Errorf("%q is missing from: %s", want, got)
		}
	}
}
