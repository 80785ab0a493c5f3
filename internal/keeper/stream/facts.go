package stream

import (
	"github.com/freshet/freshet/internal/keeper/prober"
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
func (rd *Reader) learnFacts(now clock.Instant, member int) {
	m, p := rd.ledger.Member(member), &rd.members[member]
	s, version := &p.sighting, factsOf(m).Version()
	if !rd.speaksForFacts(member) {
		*s = sighting{}
		return
	}
	if !sameRun(&s.last, m) {
		*s = sighting{}
	} else {
		if factsOf(&s.last).Version() == version {
			s.last = *m
			if !m.Primary {
				s.end = min(s.end, m.Held) // a replica's After can lie past all log
			}
		}
		rd.adoptSighted(now, member)
	}
	if rd.facts.Catalog != nil && version == rd.facts.Version() {
		rd.factsThrough, p.witness, *s = max(rd.factsThrough, m.Replayed), *m, sighting{}
		rd.borrowed = rd.borrowed && member != rd.stream.member
	} else if s.last.Catalog == nil {
		*s = sighting{last: *m, after: m.After, end: wal.Never, at: now}
		if rd.adoptSighted(now, member); rd.FactsAwaitFlush(member) {
			rd.prober.UrgeRound(now)
		}
	}
}

// speaksForFacts reports whether the keeper takes facts from a member.
func (rd *Reader) speaksForFacts(member int) bool {
	m := rd.ledger.Member(member)
	switch {
	case !rd.ledger.Leadership.OnHistory(member) || !rd.ledger.Continuity.Verified(member):
		return false
	case rd.stream.state == open && member == rd.stream.member:
		return !rd.mayHideBorrowed(m)
	case rd.stream.state == open:
		return rd.lends(member)
	}
	// A primary can show a commit later than its replicas do.
	return !m.Primary || rd.facts.Catalog == nil || !rd.prober.AnyReplica(m.Received, rd.prober.ReplicaCurrent)
}

// adoptSighted takes the facts of a member's sighting, once they are durable and if they are news.
func (rd *Reader) adoptSighted(now clock.Instant, member int) {
	p := &rd.members[member]
	p.sighting.end = min(p.sighting.end, rd.RecordEnd(p.sighting.after, member, p.sighting.at))
	s := p.sighting
	if rd.FactsAwaitFlush(member) {
		if now.Sub(s.at) > prober.FlushPatience {
			rd.prober.ForceRecordAtMostEvery(now, prober.ForceInterval)
		}
		return
	}
	if s.last.Replayed < rd.facts.Since {
		p.sighting = sighting{}
		return
	} else if rd.facts.Catalog != nil && s.end > rd.ledger.Durability.Secure() {
		return
	}
	facts := factsOf(&s.last)
	if s.last.Primary {
		facts.Since = max(s.after, rd.facts.Since) // the last sample's bound may not be flushed
	}
	rd.forgetSightings()
	rd.facts, rd.factsThrough, p.witness = facts, s.last.Replayed, s.last
	rd.borrowed = rd.stream.state == open && member != rd.stream.member
	rd.trust.adopt(&s.last.Sample, rd.log.Head)
	rd.subscribers.ReportToAll()
}

func (rd *Reader) forgetSightings() {
	for i := range rd.members {
		p := &rd.members[i]
		p.sighting, p.witness = sighting{}, proof.Member{}
	}
}

// FactsAwaitFlush reports whether a primary has shown facts that may not be on its disk yet.
func (rd *Reader) FactsAwaitFlush(member int) bool {
	m, s := rd.ledger.Member(member), &rd.members[member].sighting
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

// learnDoubts goes by the primary's settings, since they are the writers'.
func (rd *Reader) learnDoubts(member int) {
	if m := rd.ledger.Member(member); rd.ledger.Leadership.IsPrimary(member) && rd.facts.Catalog != nil && factsOf(m).Version() == rd.facts.Version() {
		if catalog := rd.facts.Catalog.WithDoubts(m.Catalog.Doubts()); catalog != rd.facts.Catalog {
			rd.facts.Catalog = catalog
			rd.subscribers.ReportToAll()
		}
	}
}

// Facts are those that nodes are given. They are zero until a member has answered.
func (rd *Reader) Facts() protocol.Facts { return rd.facts }

// FactsState describes the facts for a report, without the facts themselves or the drops.
func (rd *Reader) FactsState() protocol.FactsState {
	state := protocol.FactsState{Version: rd.facts.Version(), FactsThrough: rd.factsThrough, Doubts: append(rd.facts.Catalog.Doubts(), rd.ledger.Leadership.Doubts()...)}
	state.NamedFrom = max(rd.facts.Since, rd.trust.doubtful)
	if rd.trust.straddled != wal.Never {
		state.WritersEnded = rd.trust.straddled
	}
	return state
}
