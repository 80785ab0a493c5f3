package keeper

import (
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// sighting is of other facts than the keeper's, on one member. The zero value is none.
//
// Nodes put a new column into their rows, and track the fills from Facts.Since on. So facts are held back, as rows
// are, until they are as durable as the shard declares. That a primary shows them is no evidence: with
// synchronous_commit off it does so before the flush, and a crash may then write other log in their place.
//
// Still newer facts wait their turn, or a long migration would keep the keeper from adopting any.
type sighting struct {
	// last is the latest sample that showed the facts, and after the After of the first.
	last  proof.Member
	after wal.LSN
	// end is past the whole record in which after lies.
	end wal.LSN
	at  clock.Instant
}

// learnFacts adopts a changed catalog or ownership, from the source if there is one. The
// position tells news from the view of a member that is merely behind.
func (k *Keeper) learnFacts(now clock.Instant, member int) {
	m, p := k.ledger.Member(member), &k.probes.members[member]
	s, version := &p.sighting, factsOf(m).Version()
	if !k.speaksForFacts(member) {
		*s = sighting{}
		return
	}
	if !sameRun(&s.last, m) {
		*s = sighting{}
	} else {
		if factsOf(&s.last).Version() == version {
			if s.last = *m; !m.Primary {
				s.end = min(s.end, m.Held) // a replica's After can lie past all log
			}
		}
		k.adoptSighted(now, member)
	}
	if k.facts.Catalog != nil && version == k.facts.Version() {
		k.factsThrough, p.witness, *s = max(k.factsThrough, m.Replayed), *m, sighting{}
	} else if s.last.Catalog == nil {
		*s = sighting{last: *m, after: m.After, end: wal.Never, at: now}
		if k.adoptSighted(now, member); k.factsAwaitFlush(member) {
			k.probes.urgeRound(now)
		}
	}
}

// speaksForFacts reports whether the keeper takes facts from a member.
func (k *Keeper) speaksForFacts(member int) bool {
	m := k.ledger.Member(member)
	switch {
	case !k.ledger.OnHistory(member) || !k.ledger.Verified(member):
		return false
	case k.stream.state == open:
		return member == k.stream.member
	}
	// A primary can show a commit later than its replicas do.
	return !m.Primary || k.facts.Catalog == nil || !k.anyReplica(m.Received, k.replicaCurrent)
}

// adoptSighted takes the facts of a member's sighting, once they are durable and if they are news.
func (k *Keeper) adoptSighted(now clock.Instant, member int) {
	p := &k.probes.members[member]
	p.sighting.end = min(p.sighting.end, k.recordEnd(p.sighting.after, member, p.sighting.at))
	s := p.sighting
	if k.factsAwaitFlush(member) {
		if now.Sub(s.at) > flushPatience {
			k.forceRecordAtMostEvery(now, forceInterval)
		}
		return
	}
	if s.last.Replayed < k.facts.Since {
		p.sighting = sighting{}
		return
	} else if k.facts.Catalog != nil && s.end > k.ledger.Secure() {
		return
	}
	facts := factsOf(&s.last)
	if s.last.Primary {
		facts.Since = max(s.after, k.facts.Since) // the last sample's bound may not be flushed
	}
	k.forgetSightings()
	k.facts, k.factsThrough, p.witness = facts, s.last.Replayed, s.last
	k.trust.adopt(&s.last.Sample, k.log.head)
	k.nodes.reportToAll()
}

func (k *Keeper) forgetSightings() {
	for i := range k.probes.members {
		p := &k.probes.members[i]
		p.sighting, p.witness = sighting{}, proof.Member{}
	}
}

// factsAwaitFlush reports whether a primary has shown facts that may not be on its disk yet.
func (k *Keeper) factsAwaitFlush(member int) bool {
	m, s := k.ledger.Member(member), &k.probes.members[member].sighting
	return m.Primary && m.Started == s.last.Started && m.Held < s.after
}

// sameRun reports whether an earlier sample, which may be unset, is of the run and role of a later one.
func sameRun(earlier, later *proof.Member) bool {
	return earlier.Catalog != nil && earlier.Started == later.Started && earlier.Primary == later.Primary
}

// factsOf returns the facts that a member showed in a sample.
func factsOf(m *proof.Member) protocol.Facts {
	return protocol.Facts{Catalog: m.Catalog, Ownership: m.Ownership, Since: m.After}
}
