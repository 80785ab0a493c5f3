package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// recoveryTime is how long each stage of a recovery may take.
const recoveryTime = 10 * time.Second

// checkRecovery waits for the faults to end, and then demands a tier as good as new.
func (w *World) checkRecovery() {
	w.awaitCalm()
	w.awaitAttended(w.unhealthy)
	w.awaitWrites(recoveryTime)
	w.quiet = true

	var pending []*recheck
	for _, key := range w.store.Keys {
		for _, n := range w.holders(key) {
			pending = append(pending, &recheck{node: n, key: key, mode: cache.Strict})
		}
	}
	w.awaitAttended(func() string {
		pending = slices.DeleteFunc(pending, func(r *recheck) bool { return r.passed })
		for _, r := range pending {
			w.recheck(r)
		}
		if len(pending) > 0 {
			return fmt.Sprintf("%s does not serve %s from memory: %s", pending[0].node.id, pending[0].key.Name, pending[0].reason)
		}
		return ""
	})
	w.await(recoveryTime, w.shedTickets)
	w.await(recoveryTime, w.leftOver)
}

func (w *World) awaitCalm() {
	w.await(5*time.Minute, func() string {
		if w.lasting > 0 {
			return "the simulator's own faults have not ended"
		}
		return ""
	})
}

// awaitWrites demands that each shard's primary be admitted, which it needs to take a write.
func (w *World) awaitWrites(limit time.Duration) {
	w.await(limit, func() string {
		for _, shard := range w.store.Shards {
			if !shard.Primary.TakesWrites() {
				return shard.Primary.Name + " takes no writes"
			}
		}
		return ""
	})
}

// await lets time pass until there is no complaint.
func (w *World) await(limit time.Duration, complaint func() string) {
	for end := w.Now() + limit; w.checker.Violation == nil; w.pass(100 * ms) {
		if text := complaint(); text == "" {
			return
		} else if w.Now() >= end {
			w.checker.Failf(check.Recovery, "after %v, %s", limit, text)
		}
	}
}

// awaitAttended is await with an operator, who acts only on a refusal that has outlasted the recovery's whole time.
func (w *World) awaitAttended(complaint func() string) {
	end, acted := w.Now()+recoveryTime, false
	w.await(recoveryTime, func() string {
		text := complaint()
		if w.Now() >= end && w.rebuildTwinFollower(text) {
			text, acted = "", true
		}
		return text
	})
	if acted {
		w.awaitAttended(complaint)
	}
}

// rebuildTwinFollower does what a refusal asks, once for each replica, and only if that has log of twins that were both
// named. No answer of its own tells whose records it has. See journal/bugs/twin-followers.md.
func (w *World) rebuildTwinFollower(refusal string) (rebuilt bool) {
	for _, shard := range w.store.Shards {
		for _, m := range shard.Members {
			named := strings.Contains(refusal, m.Name+": "+proof.AstrayProblem)
			if named && w.followedNamedTwins(m) && !w.noOperator && !slices.Contains(w.rebuilt, m) {
				w.logf("the operator rebuilds %s", m.Name)
				shard.Rejoin(m)
				shard.Replace(m, 0)
				w.rebuilt = append(w.rebuilt, m)
				return true
			}
		}
	}
	return false
}

// followedNamedTwins reports whether a replica has log of a history for which the record has named two servers.
func (w *World) followedNamedTwins(m *pgmodel.Member) bool {
	return slices.ContainsFunc(w.named, func(one protocol.Primary) bool {
		twin := func(other protocol.Primary) bool {
			return other.Server != one.Server && other.History.Equal(one.History)
		}
		return m.Followed(one.History) && slices.ContainsFunc(w.named, twin)
	})
}

func (w *World) unhealthy() string {
	for _, n := range w.nodes {
		if entry := w.membership.find(n); entry == nil || entry.State != placement.Active || n.process.notified {
			return string(n.id) + " is not active"
		}
		now := n.process.now()
		for shard, status := range n.process.cache.Status(now) {
			if now.Sub(status.Horizon) > time.Second || status.Guard == "" {
				return fmt.Sprintf("%s has no fresh horizon or no guard for shard %d: %q", n.id, shard, status.Problems)
			}
		}
	}
	return ""
}

// recheck asks one holder for one key: strictly until it answers, then plainly until it hits.
type recheck struct {
	node           *node
	key            *pgmodel.Key
	mode           cache.Mode
	asking, passed bool
	reason         string
}

func (w *World) recheck(r *recheck) {
	if r.asking {
		return
	}
	r.asking = true
	w.readOnce(r.node, r.key, r.mode, func(q *request, answer cache.Answer) {
		r.asking, r.reason = false, answer.Reason
		if answer.Status != cache.Found && answer.Status != cache.Absent && !saysTooLong(answer) {
			return
		}
		r.passed = q.hit && r.mode == cache.Bounded
		if r.mode == cache.Strict {
			r.mode = cache.Bounded
			w.recheck(r)
		}
	})
}

// leftOver looks for reads that were never answered, and slots that the store would have to keep.
func (w *World) leftOver() string {
	if w.unanswered > 0 {
		return fmt.Sprintf("%d reads are still waiting", w.unanswered)
	}
	for _, shard := range w.store.Shards {
		slots := 0
		for _, m := range shard.Members {
			for _, stream := range m.Streams() {
				if slots++; stream.Retaining() > 0 {
					return "a slot on " + m.Name + " retains log"
				}
			}
		}
		if slots > placement.Owners {
			return fmt.Sprintf("shard %d has %d slots", shard.Number, slots)
		}
	}
	return ""
}
