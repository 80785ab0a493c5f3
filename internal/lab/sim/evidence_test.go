package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestOnlyAPartThatAnAlarmTakesOutCanFitADoubt(t *testing.T) {
	t.Parallel()
	loop := virtual.NewLoop(1)
	store := pgmodel.New(loop, check.New(loop, 1), []pgmodel.Kind{pgmodel.Quorum}, 1, 1, pgmodel.Lookups{})
	shard := store.Shards[0]
	var recorded token.Part
	old := shard.Primary
	old.Write(store.Keys, func(r pgmodel.Receipt) {
		recorded = token.Part{Position: r.Position, Incarnation: token.IncarnationOf(r.Booted), Exact: true}
		recorded.Backing = token.Recorded
	})
	loop.Run(second)
	// Two servers are promoted at one position, and both take timeline 2.
	old.Crash()
	shard.Promote(shard.Members[1], true)
	old.RestartAsStandby(0)
	loop.Run(second)

	text := func(p token.Part) []byte { return token.Append(nil, []token.Part{p}) }
	before, twinned := text(token.Part{Position: wal.Position{Timeline: 1}}), text(token.Part{Position: wal.Position{Timeline: 2}})
	for name, c := range map[string]struct {
		tokens
		doubt check.Doubt
		fits  bool
	}{
		"on the timeline of twins":   {tokens{sent: twinned}, check.Twins, true},
		"from before the twins":      {tokens{sent: before}, check.Twins, false},
		"with no record":             {tokens{sent: before}, check.Failover, true},
		"given back":                 {tokens{sent: before, returned: before}, check.Failover, false},
		"with a record that is kept": {tokens{sent: text(recorded)}, check.Failover, false},
	} {
		if c.Fits(shard, c.doubt) != c.fits {
			t.Errorf("a part %s fits %v: %t", name, c.doubt, !c.fits)
		}
	}
}
