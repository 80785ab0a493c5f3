package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/guard"
	"github.com/freshet/freshet/internal/model/origin"
)

// rival answers a script's probes as a member does at which another keeper takes every lock that is free.
type rival struct {
	*script
	held origin.Locks
}

func (r *rival) Probe(member int, q origin.Question) {
	r.script.Probe(member, q)
	for i := range r.held {
		r.held[i] = r.held[i] && q.Locks[i]
	}
	r.samples[member].Locked = r.held
}

func TestAKeeperThatNodesCannotReachLeavesTheLimitToOneThatTheyCan(t *testing.T) {
	for _, held := range []origin.Locks{{true, false}, {true, true}} {
		r := &rival{script: newScript(config.AcksPrimary, "a")}
		r.config.Nodes = 3
		r.Keeper = New(r.now, r.config, 1, r)
		r.pass(5 * time.Second)
		r.held = held // as when the other keepers restart
		r.pass(100 * time.Millisecond)
		r.pass(guard.SlowestOffer + 5*time.Second)
		if r.held != (origin.Locks{}) {
			t.Errorf("having come by the locks %v, it still holds %v", held, r.held)
		}
	}
}
