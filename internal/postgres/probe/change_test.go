package probe

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/refusal"
)

func TestAPrimaryResumesPastAllThatItHadFlushed(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	m := shard.Primary()
	p := open(t, shard, m)
	for _, stop := range []func(){m.Kill, func() { shardtest.Must(t, m.Stop(t.Context())) }} {
		shard.Exec("INSERT INTO trips SELECT count(*) FROM trips")
		before := p.take(none)
		stop()
		shardtest.Must(t, m.Start(t.Context()))
		idle := shard.Flushed()
		shard.Exec("INSERT INTO trips SELECT count(*) FROM trips")
		if after := p.take(none); after.Booted == before.Booted || after.Resumed < before.Held || after.Resumed > idle || after.Recovered > after.Resumed {
			t.Errorf("held %s, restarted at %s, and reports %+v", before.Held, idle, after)
		}
	}

	before := p.take(none)
	shard.Exec("CHECKPOINT; SELECT pg_stat_reset_shared('bgwriter')")
	if after := open(t, shard, m).take(none); after.Booted != before.Booted || after.Resumed != after.Held {
		t.Errorf("before %+v, after %+v", before, after)
	}
}

func TestAReplicaThatAppliesLateHoldsItsWritesThroughARepointing(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2})
	successor, late := shard.Members[1], shard.Members[2]
	p := open(t, shard, late)
	shardtest.Must(t, late.SetApplyDelay(2*time.Second))
	shard.Exec("INSERT INTO trips SELECT generate_series(1, 300000)")
	shard.Exec("DELETE FROM trips WHERE id = 1")
	written := shard.Flushed()
	p.until("the writes are received", func(s origin.Sample) bool { return s.Held >= written })

	promoted := make(chan error, 1)
	go func() { promoted <- shard.Promote(t.Context(), successor) }()
	rising := open(t, shard, successor)
	p.until("the replica follows the new primary", func(s origin.Sample) bool {
		if s.Held < written {
			t.Errorf("the replica went back from %s to %s", written, s.Held)
		}
		if s, err := rising.Probe(t.Context(), none); err == nil && s.Primary && s.History.Timeline != 2 {
			t.Errorf("a probe in the middle of the promotion gave %+v", s)
		}
		return s.History.Timeline == 2
	})
	shardtest.Must(t, <-promoted)
}

func TestCommitsAreWeakUnlessTheyWaitForAReplicasDisk(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	for setting, weak := range map[string]bool{"off": true, "local": true, "remote_write": true, "yes": false, "remote_apply": false} {
		shard.Exec("ALTER DATABASE postgres SET synchronous_commit = " + setting)
		if got := open(t, shard, shard.Primary()).take(none).Commits == origin.CommitsWeak; got != weak {
			t.Errorf("%s: weak %t", setting, got)
		}
	}
}

func TestARefusedProberDoesNotFloodTheMembersLog(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	shard.Exec("ALTER ROLE freshet NOLOGIN")
	p, began := open(t, shard, shard.Primary()), time.Now()
	for range 100 {
		if _, err := p.Probe(t.Context(), none); !refusal.Lasting(err) {
			t.Fatal(err)
		}
	}
	log, err := os.ReadFile(shard.Primary().Log)
	shardtest.Must(t, err)
	if lines := strings.Count(string(log), "not permitted to log in"); lines > 1+int(time.Since(began)/refusal.Pause) {
		t.Errorf("the member logged %d refusals", lines)
	}
	shard.Exec("ALTER ROLE freshet LOGIN")
	p.until("the member lets it in", func(origin.Sample) bool { return true })
}

// A switch of segments often shows a replica ahead of the primary's flush position, but not on cue.
func TestAReplicaIsNeverAheadOfItsPrimaryThroughSwitchesOfSegments(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	shard.Exec("ALTER SYSTEM SET fsync = on")
	shard.Exec("SELECT pg_reload_conf()")
	primary, replica := open(t, shard, shard.Primary()), open(t, shard, shard.Members[1])
	busy, stop := context.WithCancel(t.Context())
	var working sync.WaitGroup
	for id := range 8 {
		working.Go(func() {
			// It ends with the server.
			_ = shard.Primary().Exec(busy, fmt.Sprintf("DO $$ BEGIN LOOP INSERT INTO trips VALUES (%d) ON CONFLICT (id) DO UPDATE SET body = 'x'; COMMIT; END LOOP; END $$", id))
		})
	}
	working.Go(func() {
		defer stop()
		for range 12 {
			if err := shard.Primary().Exec(busy, "SELECT pg_sleep(0.05), pg_switch_wal()"); err != nil {
				t.Error(err)
			}
		}
	})
	defer working.Wait()
	overtaken := 0
	for busy.Err() == nil {
		replayed := replica.take(none).Replayed
		later := primary.take(none)
		if replayed > later.Held {
			overtaken++
		}
		if !later.Explains(replayed) {
			t.Errorf("the replica had replayed %v, but the primary has flushed %v and inserted %v", replayed, later.Held, later.Inserted)
		}
	}
	t.Logf("the replica was past the primary's flush position %d times", overtaken)
}

func TestAPrimarysBoundCoversDDLThatIsNotFlushed(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Settings: map[string]string{"wal_writer_delay": "10s"}})
	p := open(t, shard, shard.Primary())
	// The first commit may wake the WAL writer.
	for _, column := range []string{"first", "second"} {
		before := p.take(none)
		shard.Exec("SET synchronous_commit = off; ALTER TABLE trips ADD " + column + " int")
		after := p.take(none)
		if after.Catalog.Fingerprint == before.Catalog.Fingerprint || after.After < origin.PrimaryUpper(after.Inserted) {
			t.Errorf("the log ends at %s, and the bound of the catalog is %s", after.Inserted, after.After)
		}
	}
}
