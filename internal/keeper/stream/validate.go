package stream

import (
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
)

// validate moves log.Checked, the position up to which nodes may apply the stream.
//
// A logical stream leaves three things out: its timeline, the promotion of its server (the source), and
// changes to the catalog. A probe of the source shows all three, and any move of buckets. So commits
// are held back until a probe has found the source past them, with none of those changed.
func (rd *Reader) validate(now clock.Instant) {
	l := &rd.log
	source, ownFacts := rd.validatingSample()
	limit := l.Head
	if !ownFacts {
		limit = min(limit, rd.borrowedThrough())
		if limit == 0 || source == nil || !source.Primary || !rd.ofStreamsRun(source) {
			return
		}
	}
	limit = min(limit, source.Replayed, rd.ledger.Continuity.Owned())
	if flaw.On(flaw.Fingerprint) && l.Ready() && !source.Primary {
		limit = l.Head
	}
	if source.Primary && !flaw.On(flaw.Durability) {
		// A primary streams a commit that no replica has yet, and that a promotion would erase.
		limit = min(limit, rd.ledger.Continuity.Received())
		// It also flushes DDL before it shows it, and a replica may show that to a session meanwhile.
		// Only a replica that has got further and shows the same facts, or a look at the primary's locks, rules that out.
		if rd.prober.ReplicaMayShow(source.Sent) && ownFacts && !source.NoDDL && !flaw.On(flaw.HalfShown) {
			limit = min(limit, rd.ledger.Continuity.Replayed())
			if rd.ledger.Continuity.Replayed() < rd.facts.Since {
				limit = min(limit, l.Checked)
			}
		}
	}
	rd.besideLone = !source.Primary && rd.prober.FeedMayPassDDL(now) && !flaw.On(flaw.AheadOfLone)
	if limit >= l.Base {
		// A primary also streams a commit a moment before queries can see it. Waiting until the probe's
		// snapshot sees it means that any later fill from the primary has every commit up to checked.
		l.Checked = l.advance(max(l.Base, l.Checked), limit, func(r *Record) bool {
			// A probe of a primary can miss DDL that has only just committed. So a commit that may have
			// run DDL only invalidates its keys, and its rows are not stored.
			if source.Primary && r.MayAlter && !r.stripped && !flaw.On(flaw.Unannounced) {
				r.Commit = r.KeysOnly()
				r.MayAlter, r.stripped = true, true
			}
			return source.Primary && !source.Snapshot.Shows(r.XID) && !flaw.On(flaw.Visibility) || rd.besideLone && !rd.primaryShows(r) ||
				(!source.Primary || !flaw.On(flaw.Durability)) && rd.awaitsSecurity(now, r)
		})
	}
	if !l.Ready() {
		return
	}
	rd.noteRestart(rd.stream.restart)

	reached := rd.Reached(l.Checked)
	if source.Primary {
		// DDL is in a primary's log before it shows in the catalog, so the proof can be no newer
		// than the probe that last looked at the catalog.
		reached.At = min(reached.At, source.Sent)
	}
	if reached.At > rd.proven.At {
		rd.proven = reached
	}
}

// primaryShows reports whether the primary has been seen to show a commit. A replica's stream waits for that while another
// keeper may still take the primary to be alone, since that one counts its fills as fresher than anything a session has read.
func (rd *Reader) primaryShows(r *Record) bool {
	i := rd.ledger.Leadership.Primary()
	return i >= 0 && rd.ledger.Member(i).Held >= r.End && rd.ledger.Member(i).Snapshot.Shows(r.XID)
}

// AsksForDDL is called once for each probe, and reports whether the replicas are too late for validate to wait for, or are members no more.
func (rd *Reader) AsksForDDL(member int) bool {
	if member != rd.stream.member || !rd.ledger.Member(member).Primary {
		return false
	} else if len(rd.config.Spec.Members) == 1 {
		return rd.prober.Leftovers().Any()
	}
	late := rd.ledger.Continuity.Replayed() < rd.received
	rd.received = rd.ledger.Continuity.Received()
	return late || rd.borrowed && rd.waitsLong(rd.ledger.Member(member))
}

// confirm tells the source how far the stream has been validated, so that it can recycle its WAL.
// If synchronous_standby_names could match this stream, a confirmation might acknowledge a client's
// commit. The stream then reports only a position for which no commit can be waiting.
func (rd *Reader) confirm(now clock.Instant) {
	s := &rd.stream
	if s.state != open {
		return
	}
	confirmed := max(s.confirmed, min(rd.log.Checked, rd.ledger.Continuity.Received()))
	if rd.couldChooseUs(s.member) {
		confirmed = rd.unawaited.advance(now, s, &rd.ledger.Member(s.member).Sample, confirmed)
	}
	if confirmed != s.confirmed {
		s.confirmed = confirmed
		rd.effects.Confirm(s.id, confirmed)
	}
}

// replicaShowsNewerFacts reports whether a replica has replayed a catalog change that the primary
// has flushed but does not show yet. A fill from that replica may have shown it to a session.
func (rd *Reader) replicaShowsNewerFacts() bool {
	for i := range rd.config.Spec.Members {
		m := rd.ledger.Member(i)
		if rd.ledger.Leadership.IsReplica(i) && m.Replayed >= rd.facts.Since && factsOf(m).Version() != rd.facts.Version() {
			return true
		}
	}
	return false
}

// validatingSample returns the source's last answer to a probe that showed the facts that nodes are given, and whether
// it can validate the stream: it must be from after the stream began, and of the same run of the server.
func (rd *Reader) validatingSample() (*proof.Member, bool) {
	if rd.stream.state != open {
		return nil, false
	}
	m := rd.ledger.Member(rd.stream.member)
	if earlier := &rd.members[rd.stream.member].witness; factsOf(m).Version() != rd.facts.Version() && sameRun(earlier, m) {
		m = earlier
	}
	return m, rd.ofStreamsRun(m) && factsOf(m).Version() == rd.facts.Version() && (!m.Primary || !rd.replicaShowsNewerFacts())
}

// ofStreamsRun reports whether a sample of the source speaks for the stream's log.
func (rd *Reader) ofStreamsRun(m *proof.Member) bool {
	return m.Sent >= rd.stream.since && m.Started == rd.stream.run && rd.ledger.Leadership.OnHistory(rd.stream.member) && rd.ledger.Continuity.Verified(rd.stream.member)
}

// ValidationNeeds reports whether a new probe of the member could move the checked position.
func (rd *Reader) ValidationNeeds(member int) bool {
	if rd.stream.state != open || rd.log.Checked == rd.log.Head {
		return false
	}
	secures := rd.ledger.Durability.Awaited(member) && rd.ledger.Durability.Secure() < rd.log.Head && !rd.ledger.Durability.Suffices(rd.stream.member)
	awaitsReplay := rd.FromPrimary() && rd.ledger.Continuity.Replayed() < rd.log.Head
	owns := rd.ledger.Leadership.IsPrimary(member) && rd.ledger.Continuity.Owned() < min(rd.log.Head, rd.ledger.Member(rd.stream.member).Replayed)
	shows := rd.besideLone && rd.ledger.Leadership.IsPrimary(member)
	return member == rd.stream.member || secures || awaitsReplay || owns || shows
}

// HoldsOlderCommits reports whether commits that the source had at its last answer are still not validated.
func (rd *Reader) HoldsOlderCommits() bool {
	return len(rd.log.Between(rd.log.Checked, rd.ledger.Member(rd.stream.member).Replayed)) > 0
}

// ValidatesSoon reports whether commits wait for a probe that is under way, or that will not wait for the next tick.
func (rd *Reader) ValidatesSoon() bool {
	return rd.log.HoldsCommits() && (rd.prober.Busy(rd.stream.member) || rd.HoldsOlderCommits())
}
