package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestALonePrimaryIsNotReadBehindARemovedReplicaThatAnotherKeeperStillReads(t *testing.T) {
	for name, inUse := range map[string]time.Duration{"just after the removal": 0, "while a node has not heard of it": 3 * prober.ReplicaLinger} {
		t.Run(name, func(t *testing.T) {
			d := &distant{script: newScript(config.AcksPrimary, "a")}
			cfg, primary := d.config, &d.samples[0]
			cfg.Nodes, cfg.FormerLists = 2, [][]string{{"a", "b"}}
			d.Keeper = New(d.now, cfg, 1, d)
			primary.Locked, primary.Catalog = origin.Locks{true, true}, tripsIn(1)
			d.pass(2*time.Second + inUse)
			cfg.FormerLists = nil
			d.Reconfigure(d.now, cfg)

			if d.want("trips:0"); len(d.lives) != 1 {
				t.Fatal("there is no fill")
			}
			granted := d.now
			d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Absent, Lower: 100, Upper: 100})
			if d.pass(200 * time.Millisecond); d.results["trips:0"].OwnHorizon >= granted {
				t.Fatal("the fill counts as fresher than the last probe")
			}

			// The commit from 100 to 200 stalls, and holds up the stream.
			primary.OldestWriter, primary.UnusedXID, primary.Held = 7, 8, 200
			primary.Shown = map[string]wal.LSN{"trips": 100}
			for _, wait := range []time.Duration{2500 * time.Millisecond, prober.ReplicaLinger} {
				d.pass(wait)
				if d.want("trips:1"); len(d.lives) > 1 {
					t.Fatal("the primary was asked for a row that it may show from before the commit")
				}
			}
			primary.OldestWriter = 0
			d.pass(time.Second)
			if d.want("trips:2"); len(d.lives) == 1 {
				t.Error("the primary is not asked once the commit shows")
			}
		})
	}
}
