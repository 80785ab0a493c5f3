package keeper

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
)

const (
	// Patroni's key is read with every round of probes while a member is missing, but at most once in
	// leaderGap. Otherwise it is read only often enough to miss none of its writes.
	leaderGap      = 5 * time.Millisecond
	leaderInterval = time.Second
	// A member is missing once its probe is this much later than usual.
	missingAfter = 20 * time.Millisecond
)

// leaderKey schedules the readings of Patroni's leader key, one at a time.
type leaderKey struct {
	// path is that of the reading in flight, and empty if there is none.
	path string
	sent clock.Instant
	err  error
}

// LeaderRead takes the outcome of Effects.ReadLeader.
func (k *Keeper) LeaderRead(now clock.Instant, reading origin.Leadership, err error) {
	key := &k.leader
	if err == nil && key.path == k.config.Spec.Patroni {
		k.ledger.Arbitrate(key.sent, now, reading)
		k.leases.recheck = true
	}
	key.path, key.err = "", err
}

func (k *Keeper) readLeader(now clock.Instant) {
	key := &k.leader
	if key.path != "" || k.config.Spec.Patroni == "" {
		return
	}
	due := key.sent.Next(leaderInterval)
	if !k.ledger.Quorum() && k.missesMember(now) {
		if due = key.sent.Next(probeInterval); key.sent < k.probes.round && key.err == nil {
			due = min(due, key.sent.Add(leaderGap))
		}
	}
	if due > now {
		k.wakeAt(due)
		return
	}
	key.path, key.sent = k.config.Spec.Patroni, now
	k.effects.ReadLeader(key.path)
}

// missesMember reports whether a member in service has failed its probe, or is late with its answer.
func (k *Keeper) missesMember(now clock.Instant) bool {
	for i, member := range k.config.Spec.Members {
		if p := &k.probes.members[i]; !member.Out && (p.err != nil || p.inFlight && now.Sub(p.sent) > missingAfter+p.roundTrip) {
			return true
		}
	}
	return false
}
