package keeper

import (
	"cmp"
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

// recordEnd returns a position past the whole record in which a member's upper bound lies, or Never if none is known
// yet. Replicas receive the log in any pieces, so one that holds a record's first byte may lack the rest.
// The member showed what the bound is for no later than at.
func (k *Keeper) recordEnd(upper wal.LSN, member int, at clock.Instant) wal.LSN {
	if !origin.WithinRecord(upper) {
		return upper
	}
	end := wal.Never
	ends := k.knownEnds()
	if m := k.ledger.Member(member); k.ledger.OnHistory(member) && !m.Primary && m.Sent >= at && m.Receiver != 0 {
		ends = append(ends, m.Held) // it replays only whole records
	}
	if later := k.log.between(upper, k.log.checked); len(later) > 0 {
		ends = append(ends, later[0].End)
	}
	for _, lsn := range ends {
		if lsn >= upper {
			end = min(end, lsn)
		}
	}
	return end
}

// knownEnds returns a position of each member at which a record of the history ends.
func (k *Keeper) knownEnds() []wal.LSN {
	ends := make([]wal.LSN, 0, 8)
	for i := range k.probes.members {
		switch m := k.ledger.Member(i); {
		case !k.ledger.OnHistory(i):
		case m.Primary:
			ends = append(ends, origin.PrimaryUpper(m.Inserted))
		default:
			ends = append(ends, m.Replayed)
		}
	}
	return ends
}

// certainRecords is proof.Ledger.Certain, lowered to a record's end, since nodes compare bounds with it that lie within one.
func (k *Keeper) certainRecords() (end wal.LSN) {
	certain := k.ledger.Certain()
	if !k.ledger.Secures() {
		return certain
	}
	if earlier := k.log.between(0, min(certain, k.log.checked)); len(earlier) > 0 {
		end = earlier[len(earlier)-1].End
	}
	for _, lsn := range k.knownEnds() {
		if lsn <= certain {
			end = max(end, lsn)
		}
	}
	return end
}

// secureBound returns how far the log must be secure for a fill's row to be.
func (k *Keeper) secureBound(g *grant) wal.LSN {
	g.end = min(cmp.Or(g.end, wal.Never), k.recordEnd(g.fill.Upper, g.member, g.filledAt))
	return g.end
}

// certain reports whether a strict read may see a fill.
func (k *Keeper) certain(g *grant) bool {
	return !k.ledger.Secures() || k.unchangedSince(k.ledger.Certain(), g.lease.Key, k.secureBound(g))
}

// awaitsCertainty reports whether a fill is held back for a strict read, and asks for the probes that it needs.
// Other reads may be waiting for it too, so it goes out in the end.
func (k *Keeper) awaitsCertainty(now clock.Instant, g *grant) bool {
	if g.demand.need != wal.Never || now.Sub(g.filledAt) >= securePatience || k.certain(g) {
		return false
	}
	k.probes.round = max(k.probes.round, k.ledger.UncertainSince(k.secureBound(g)))
	return true
}

// unchangedSince reports whether a key was the same at a position as at one that no failover can take back.
func (k *Keeper) unchangedSince(secure wal.LSN, key string, at wal.LSN) bool {
	l := &k.log
	if at <= secure {
		return true
	}
	hash := origin.HashKey([]byte(key))
	changes := func(r record) bool {
		return len(r.Tables) > 0 || r.Filter != nil && r.Filter.Has(hash) ||
			slices.ContainsFunc(r.Changes, func(c origin.Change) bool { return c.Key == key })
	}
	// A scout speaks for what the stream cannot reach. It may name a key at a later commit, so all that it has found counts.
	if from := max(secure, l.checked); from < at && secure >= k.facts.Since && k.scoutCovers(from, at) {
		return !slices.ContainsFunc(k.scout.log.between(from, wal.Never), changes) && k.unchangedSince(secure, key, from)
	}
	// The log must name every key at its own commit, which a scout's summary does not.
	if secure < max(l.base, k.trust.scouted, k.trust.doubtful, k.facts.Since) || l.checked < at {
		return false
	}
	return !slices.ContainsFunc(l.between(secure, at), changes)
}
