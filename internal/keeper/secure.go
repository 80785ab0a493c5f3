package keeper

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Under a quorum, no row is served from past proof.Ledger.Secure. But proofs must cover all that any replica holds,
// since the primary may have changed its list unseen. So where that log stays insecure, as when the primary has died,
// the keys that it changes are served neither old nor new, and all others go on.

// securePatience is how long a streamed commit waits to become secure before it goes out as keys only.
const securePatience = 250 * time.Millisecond

// awaitsSecurity reports whether a commit must be held back, and strips one that has waited for too long.
func (k *Keeper) awaitsSecurity(now clock.Instant, r *record) bool {
	if r.End <= k.ledger.Secure() {
		return false
	}
	if due := r.arrived.Add(securePatience); now < due {
		k.wakeAt(due)
		return true
	}
	r.Commit = r.KeysOnly()
	return false
}

// certain reports whether a strict read may see a fill.
func (k *Keeper) certain(g *grant) bool {
	return !k.ledger.Quorum() || k.unchangedSince(k.ledger.Certain(), g.lease.Key, g.fill.Upper)
}

// awaitsCertainty reports whether a fill is held back for a strict read, and asks for the probes that it needs.
// Other reads may be waiting for it too, so it goes out in the end.
func (k *Keeper) awaitsCertainty(now clock.Instant, g *grant) bool {
	if g.demand.need != wal.Never || now.Sub(g.filledAt) >= securePatience || k.certain(g) {
		return false
	}
	k.probes.round = max(k.probes.round, k.ledger.UncertainSince(g.fill.Upper))
	return true
}

// unchangedSince reports whether a key was the same at a position as at one that no failover can take back.
func (k *Keeper) unchangedSince(secure wal.LSN, key string, at wal.LSN) bool {
	l := &k.log
	if at <= secure {
		return true
	}
	// The log must name every key at its own commit, which a scout's summary does not.
	if secure < max(l.base, k.trust.scouted, k.trust.doubtful, k.facts.Since) || l.checked < at {
		return false
	}
	hash := origin.HashKey([]byte(key))
	return !slices.ContainsFunc(l.between(secure, at), func(r record) bool {
		return len(r.Tables) > 0 || r.Filter != nil && r.Filter.Has(hash) ||
			slices.ContainsFunc(r.Changes, func(c origin.Change) bool { return c.Key == key })
	})
}
