package scout

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestALookBackFindsTheLandmarkAndTheFirstStartOrStopAfterIt(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Settings: map[string]string{"wal_keep_size": "0", "autovacuum": "off"}})
	primary, history := shard.Primary(), wal.History{Timeline: 1}
	segment := wal.LSN(pgtest.Value[int64](t, primary, "SELECT pg_size_bytes(current_setting('wal_segment_size'))"))
	target := shard.Target(primary)
	mark := func() origin.Landmark {
		shard.Exec("SELECT pg_logical_emit_message(true, '', '')")
		through := shard.Flushed()
		found, _, err := Survey(t.Context(), target, origin.SurveyRequest{Through: through, History: history, Segment: segment})
		shardtest.Must(t, err)
		return found.Landmark
	}
	lookBack := func(landmark origin.Landmark) origin.LookbackResult {
		result, _ := LookBack(t.Context(), target, origin.Lookback{Landmark: landmark, After: landmark.Through, Through: mark().Through}, history, segment)
		return result
	}

	shard.Exec("SELECT pg_switch_wal()")
	first := mark()
	shard.Exec("CHECKPOINT")
	if got := lookBack(first); got != (origin.LookbackResult{Outcome: origin.LandmarkFound}) {
		t.Errorf("in one run: %+v", got)
	}
	if got := lookBack(origin.Landmark{Through: first.Through, Stamp: first.Stamp + 1}); got.Outcome != origin.LandmarkMissing {
		t.Errorf("with another stamp: %+v", got)
	}
	for name, end := range map[string]func(){"a crash": primary.Kill, "a stop": func() { shardtest.Must(t, primary.Stop(t.Context())) }} {
		before := mark()
		end()
		shardtest.Must(t, primary.Start(t.Context()))
		began := wal.LSN(pgtest.Value[int64](t, primary, "SELECT (checkpoint_lsn - '0/0')::bigint FROM pg_control_checkpoint()"))
		if got := lookBack(before); got != (origin.LookbackResult{Outcome: origin.LandmarkFound, Interrupted: began}) {
			t.Errorf("after %s at %d: %+v", name, began, got)
		}
	}
	shard.Exec("SELECT pg_switch_wal()")
	shard.Exec("CHECKPOINT")
	if got := lookBack(first); got.Outcome != origin.LogRemoved {
		t.Errorf("once its file is gone: %+v", got)
	}
}
