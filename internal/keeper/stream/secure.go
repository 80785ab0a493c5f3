package stream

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

// SecurePatience is how long a streamed commit waits to become secure before it goes out as keys only.
const SecurePatience = 250 * time.Millisecond

// awaitsSecurity reports whether a commit must be held back, and strips one that has waited for too long.
func (rd *Reader) awaitsSecurity(now clock.Instant, r *Record) bool {
	if r.End <= rd.ledger.Durability.Secure() {
		return false
	}
	if due := r.arrived.Add(SecurePatience); now < due {
		rd.alarm.By(due)
		return true
	}
	r.Commit = r.KeysOnly()
	return false
}

// RecordEnd returns a position past the whole record in which a member's upper bound lies, or Never if none is known
// yet. Replicas receive the log in any pieces, so one that holds a record's first byte may lack the rest.
// The member showed what the bound is for no later than at.
func (rd *Reader) RecordEnd(upper wal.LSN, member int, at clock.Instant) wal.LSN {
	if !origin.WithinRecord(upper) {
		return upper
	}
	end := wal.Never
	ends := rd.knownEnds()
	if m := rd.ledger.Member(member); rd.ledger.Leadership.OnHistory(member) && !m.Primary && m.Sent >= at && m.Receiver != 0 {
		ends = append(ends, m.Held) // it replays only whole records
	}
	if later := rd.log.Between(upper, rd.log.Checked); len(later) > 0 {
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
func (rd *Reader) knownEnds() []wal.LSN {
	ends := make([]wal.LSN, 0, 8)
	for i := range rd.members {
		switch m := rd.ledger.Member(i); {
		case !rd.ledger.Leadership.OnHistory(i):
		case m.Primary:
			ends = append(ends, origin.PrimaryUpper(m.Inserted))
		default:
			ends = append(ends, m.Replayed)
		}
	}
	return ends
}

// CertainRecords is proof.Ledger.Certain, lowered to a record's end, since nodes compare bounds with it that lie within one.
func (rd *Reader) CertainRecords() (end wal.LSN) {
	certain := rd.ledger.Durability.Certain()
	if !rd.ledger.Durability.Secures() {
		return certain
	}
	if earlier := rd.log.Between(0, min(certain, rd.log.Checked)); len(earlier) > 0 {
		end = earlier[len(earlier)-1].End
	}
	for _, lsn := range rd.knownEnds() {
		if lsn <= certain {
			end = max(end, lsn)
		}
	}
	return end
}

// unchangedFrom is the earliest position that a quorum's fills give UnchangedSince. The commits past it may wait for
// a lost replica for any time, and no key could be filled once the log had forgotten one.
func (rd *Reader) unchangedFrom() wal.LSN {
	if d := &rd.ledger.Durability; d.Secures() {
		return min(d.Secure(), d.Certain())
	}
	return wal.Never
}

// UnchangedSince reports whether a key was the same at a position as at one that no failover can take back.
func (rd *Reader) UnchangedSince(secure wal.LSN, key string, at wal.LSN) bool {
	l := &rd.log
	if at <= secure {
		return true
	}
	hash := origin.HashKey([]byte(key))
	changes := func(r Record) bool {
		return len(r.Tables) > 0 || r.Filter != nil && r.Filter.Has(hash) ||
			slices.ContainsFunc(r.Changes, func(c origin.Change) bool { return c.Key == key })
	}
	// A scout speaks for what the stream cannot reach. It may name a key at a later commit, so all that it has found counts.
	if from := max(secure, l.Checked); from < at && secure >= rd.facts.Since && rd.scoutCovers(from, at) {
		return !slices.ContainsFunc(rd.scout.log.Between(from, wal.Never), changes) && rd.UnchangedSince(secure, key, from)
	}
	// The log must name every key at its own commit, which a scout's summary does not.
	if secure < max(l.Base, rd.trust.scouted, rd.trust.doubtful, rd.facts.Since) || l.Checked < at {
		return false
	}
	return !slices.ContainsFunc(l.Between(secure, at), changes)
}
