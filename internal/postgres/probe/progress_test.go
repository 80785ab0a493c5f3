package probe

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestAProbeFollowsAnAsynchronousStandbyAndThenItsSlot(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	p := open(t, shard, shard.Primary())
	until := func(what string, holds func(origin.Sample) bool) (sample origin.Sample) {
		t.Helper()
		p.until(what, func(origin.Sample) bool {
			var err error
			sample, err = p.Ask(t.Context(), origin.Question{Progress: true})
			return err == nil && holds(sample)
		})
		return sample
	}
	p.until("probes to stop reading the standbys", func(origin.Sample) bool { return p.session.standbys.steady })

	shard.Exec("SELECT pg_logical_emit_message(true, 'test', 'sent')")
	sent := shard.Flushed()
	until("the standby to confirm a write", func(s origin.Sample) bool {
		return len(s.Standbys) == 1 && s.Standbys[0].Flushed >= sent && s.IdleSlot == 0
	})

	shard.Replicas()[0].Kill()
	shard.Exec("SELECT pg_logical_emit_message(true, 'test', 'unsent')")
	sample := until("its slot to be idle", func(s origin.Sample) bool { return s.IdleSlot != 0 })
	if sample.IdleSlot >= shard.Flushed() {
		t.Errorf("the slot is at %v, past a write that its standby lacks", sample.IdleSlot)
	}
}
