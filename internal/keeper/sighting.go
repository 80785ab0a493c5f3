package keeper

import (
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// sighting is a member's first sample with other facts than the keeper's.
//
// Nodes put a new column into their rows, and track the fills from Facts.Since on. So facts are held back, as rows
// are, until they are as durable as the shard declares. That a primary shows them is no evidence: with
// synchronous_commit off it does so before the flush, and a crash may then write other log in their place.
type sighting struct {
	version protocol.FactsVersion
	run     origin.ServerTime
	// after is the sample's After.
	after wal.LSN
	// waitingSince is when the wait for a flush began, which may have been for earlier facts.
	waitingSince clock.Instant
}

// durableFacts returns the facts of a member's last sample, and whether they may be given to nodes yet.
func (k *Keeper) durableFacts(now clock.Instant, member int) (protocol.Facts, bool) {
	m, s := k.ledger.Member(member), &k.probes.members[member].sighting
	facts := factsOf(m)
	first := s.version != facts.Version() || s.run != m.Started
	if first {
		if !k.factsAwaitFlush(member) {
			s.waitingSince = now
		}
		s.version, s.run, s.after = facts.Version(), m.Started, m.After
	}
	if k.factsAwaitFlush(member) {
		if first {
			k.probes.urgeRound(now)
		}
		if now.Sub(s.waitingSince) > flushPatience {
			k.forceRecordAtMostEvery(now, forceInterval)
		}
		return facts, false
	}
	if m.Primary {
		facts.Since = max(s.after, k.facts.Since) // the last sample's bound may not be flushed
	}
	bound := s.after
	if !first {
		bound = min(bound, m.Held) // a replica's After can lie past all log
	}
	return facts, k.facts.Catalog == nil || bound <= k.ledger.Secure()
}

// factsAwaitFlush reports whether a primary has shown facts that may not be on its disk yet.
func (k *Keeper) factsAwaitFlush(member int) bool {
	m, s := k.ledger.Member(member), &k.probes.members[member].sighting
	return m.Primary && m.Started == s.run && m.Held < s.after
}
