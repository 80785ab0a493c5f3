package keeper

import (
	"errors"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// locking notes the locks that each member is asked for.
type locking struct {
	obliging
	asked map[int]origin.Locks
}

func (l *locking) Probe(member int, q origin.Question) { l.asked[member] = q.Locks }

func TestACautiousKeeperNeedsTheLockThatAnotherMayHold(t *testing.T) {
	for name, c := range map[string]struct {
		config Config
		// The third member is down, or else refuses its locks.
		down, guard bool
	}{
		"usual":           {Config{}, false, true},
		"contested":       {Config{Contested: true}, false, false},
		"contested, down": {Config{Contested: true}, true, true},
		"adrift, down":    {Config{Adrift: true}, true, false},
	} {
		c.config.Spec = config.Shard{Acks: config.AcksQuorum, OriginLimit: 100, Members: []config.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
		effects, now, held, spent := &locking{asked: map[int]origin.Locks{}}, clock.Instant(time.Hour), map[int]origin.Locks{}, false
		k := New(now, c.config, 1, effects)
		for end := now.Add(5 * time.Second); now < end; now = now.Add(time.Millisecond) {
			for member, locks := range effects.asked {
				delete(effects.asked, member)
				if member == 2 && c.down {
					k.ProbeFailed(now, member, errors.New("down"))
					continue
				} else if member == 2 {
					locks = origin.Locks{}
				}
				k.Probed(now, member, origin.Sample{
					History: wal.History{System: 7, Timeline: 1}, Primary: member == 0, Started: origin.ServerTime(member + 1), Held: 100, Replayed: 100,
					SyncStandbys: []string{"b", "c"}, Locked: locks, LockedAnew: locks.Without(held[member]), Catalog: &origin.Catalog{}, Ownership: &origin.Ownership{},
				})
				held[member] = locks
			}
			k.Step(now)
			spent = spent || k.guard.State().Budget.Rate > 0
		}
		if spent != c.guard {
			t.Errorf("%s: it may spend: %t", name, spent)
		}
	}
}
