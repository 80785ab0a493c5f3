package ticketing

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// Fault disturbs a shard, and lets time pass until that is whole again.
type Fault func(*world, *pgmodel.Shard)

// Restart crashes the primary or stops it cleanly. The next run may truncate the commit log.
func Restart(w *world, shard *pgmodel.Shard) {
	virtual.Pick(w.Loop, shard.Primary.Crash, shard.Primary.Crash, shard.Primary.Stop)()
	w.Loop.Run(w.Between(0, 200*ms))
	shard.Primary.Start()
	if w.Chance(0.5) {
		shard.Primary.ForgetStatuses()
	}
}

// Failover promotes a replica that has missed the last of the log, if the shard allows that. The old primary may go on for a while.
func Failover(w *world, shard *pgmodel.Shard) {
	old := shard.Primary
	old.Separate()
	w.Loop.Run(w.Between(0, virtual.Pick(w.Loop, 5*ms, 50*ms, 300*ms)))
	if w.Chance(0.7) {
		old.Crash()
	}
	for _, m := range shard.Members {
		if shard.Primary == old {
			shard.Promote(m, false)
		}
	}
	for _, m := range shard.Members {
		shard.Repoint(m)
	}
	w.Loop.Run(w.Between(0, 300*ms))
	old.Reunite()
	for _, m := range shard.Members {
		shard.Rejoin(m)
	}
	shard.Primary.Start()
	w.finishCommits(shard)
}

// Restore puts back the disks of all members.
func Restore(w *world, shard *pgmodel.Shard) {
	shard.Primary.ForceRecord()
	restore := shard.Snapshot()
	w.Loop.Run(w.Between(0, virtual.Pick(w.Loop, 20*ms, 300*ms, 3*time.Second)))
	restore()
	w.Loop.Run(w.Between(0, 200*ms))
	for _, m := range shard.Members {
		m.Start()
	}
	w.finishCommits(shard)
}

// finishCommits waits until what the fault left prepared is committed again. A session hears of only the first commit,
// so the judge would not know that a ticket which leaves its token had settled with the second.
func (w *world) finishCommits(shard *pgmodel.Shard) {
	for _, t := range shard.Primary.PreparedTicketed() {
		for tries := 0; tries < 1000 && slices.Contains(shard.Primary.PreparedTicketed(), t); tries++ {
			w.Loop.Run(10 * ms)
		}
	}
}
