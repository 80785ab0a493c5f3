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

// cautious is a keeper of a quorum shard, whose third member is down, or else refuses its locks.
type cautious struct {
	keeper  *Keeper
	effects *locking
	now     clock.Instant
	held    map[int]origin.Locks
	down    bool
}

func newCautious(down bool) *cautious {
	c := &cautious{effects: &locking{asked: map[int]origin.Locks{}}, now: clock.Instant(time.Hour), held: map[int]origin.Locks{}, down: down}
	spec := config.Shard{Acks: config.AcksQuorum, OriginLimit: 100, Members: []config.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	c.keeper = New(c.now, Config{Spec: spec}, 1, c.effects)
	return c
}

// spendsWithin lets time pass under a Config, and reports whether the keeper could spend at any moment of it.
func (c *cautious) spendsWithin(cfg Config, d time.Duration) (spent bool) {
	k := c.keeper
	cfg.Spec = k.config.Spec
	k.Reconfigure(c.now, cfg)
	for end := c.now.Add(d); c.now < end; c.now = c.now.Add(time.Millisecond) {
		for member, locks := range c.effects.asked {
			delete(c.effects.asked, member)
			if member == 2 && c.down {
				k.ProbeFailed(c.now, member, errors.New("down"))
				continue
			} else if member == 2 {
				locks = origin.Locks{}
			}
			k.Probed(c.now, member, origin.Sample{
				History: wal.History{System: 7, Timeline: 1}, Primary: member == 0, Started: origin.ServerTime(member + 1), Held: 100, Replayed: 100,
				SyncStandbys: []string{"b", "c"}, Locked: locks, LockedAnew: locks.Without(c.held[member]), Catalog: &origin.Catalog{}, Ownership: &origin.Ownership{},
			})
			c.held[member] = locks
		}
		k.Step(c.now)
		spent = spent || k.guard.State().Budget.Rate > 0
	}
	return spent
}

func TestAKeeperThatWasAdriftForAnElectionSpendsAgainAtOnce(t *testing.T) {
	c := newCautious(true)
	c.spendsWithin(Config{}, 2*time.Second)
	if c.spendsWithin(Config{Adrift: true}, time.Second) {
		t.Error("it spent while adrift")
	}
	if !c.spendsWithin(Config{}, time.Millisecond) {
		t.Error("it had let its locks go")
	}
	if c.spendsWithin(Config{Adrift: true}, 2700*time.Millisecond); c.held[0] != (origin.Locks{}) {
		t.Error("it keeps its locks from the other keeper, long after any election")
	}
}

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
		spent := newCautious(c.down).spendsWithin(c.config, 5*time.Second)
		if spent != c.guard {
			t.Errorf("%s: it may spend: %t", name, spent)
		}
	}
}
