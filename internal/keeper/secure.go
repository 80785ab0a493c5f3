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

// secureAt reports whether no failover can take back what a key was at a position.
func (k *Keeper) secureAt(key string, at wal.LSN) bool {
	secure, l := k.ledger.Secure(), &k.log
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
