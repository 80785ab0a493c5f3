package keeper

import (
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
)

// validate moves log.checked, the position up to which nodes may apply the stream.
//
// A logical stream leaves three things out: its timeline, the promotion of its server (the source), and
// changes to the catalog. A probe of the source shows all three, and any move of buckets. So commits
// are held back until a probe has found the source past them, with none of those changed.
func (k *Keeper) validate(now clock.Instant) {
	source, ok := k.validatingSample()
	if !ok {
		return
	}
	l := &k.log
	limit := min(l.head, source.Replayed)
	if flaw.On(flaw.Fingerprint) && l.ready() && !source.Primary {
		limit = l.head
	}
	if source.Primary && !flaw.On(flaw.Durability) {
		// A primary streams a commit that no replica has yet, and that a promotion would erase.
		limit = min(limit, k.ledger.Received())
		// It also flushes DDL before it shows it, and a replica may show that to a session meanwhile.
		// Only a replica that has got further and shows the same facts, or a look at the primary's locks, rules that out.
		if len(k.probes.members) > 1 && !source.NoDDL && !flaw.On(flaw.HalfShown) {
			if limit = min(limit, k.ledger.Replayed()); k.ledger.Replayed() < k.facts.Since {
				limit = min(limit, l.checked)
			}
		}
	}
	if limit >= l.base {
		// A primary also streams a commit a moment before queries can see it. Waiting until the probe's
		// snapshot sees it means that any later fill from the primary has every commit up to checked.
		l.checked = l.advance(max(l.base, l.checked), limit, func(r *record) bool {
			// A probe of a primary can miss DDL that has only just committed. So a commit that may have
			// run DDL only invalidates its keys, and its rows are not stored.
			if source.Primary && r.MayAlter && !flaw.On(flaw.Unannounced) {
				r.Commit = r.KeysOnly()
				r.MayAlter = false
			}
			return source.Primary && !source.Snapshot.Shows(r.XID) && !flaw.On(flaw.Visibility) ||
				(!source.Primary || !flaw.On(flaw.Durability)) && k.awaitsSecurity(now, r)
		})
	}
	if !l.ready() {
		return
	}
	k.noteRestart(k.stream.restart)

	reached := k.reached(l.checked)
	if source.Primary {
		// DDL is in a primary's log before it shows in the catalog, so the proof can be no newer
		// than the probe that last looked at the catalog.
		reached.At = min(reached.At, source.Sent)
	}
	if reached.At > k.proven.At {
		k.proven = reached
	}
}

// asksForDDL is called once for each probe, and reports whether the replicas are too late for validate to wait for.
func (k *Keeper) asksForDDL(member int) bool {
	if member != k.stream.member || len(k.probes.members) == 1 || !k.ledger.Member(member).Primary {
		return false
	}
	late := k.ledger.Replayed() < k.probes.received
	k.probes.received = k.ledger.Received()
	return late
}

// confirmStream tells the source how far the stream has been validated, so that it can recycle its WAL.
// If synchronous_standby_names could match this stream, a confirmation might acknowledge a client's
// commit. The stream then reports only a position for which no commit can be waiting.
func (k *Keeper) confirmStream(now clock.Instant) {
	s := &k.stream
	if s.state != open {
		return
	}
	confirmed := max(s.confirmed, min(k.log.checked, k.ledger.Received()))
	if k.couldChooseUs(s.member) {
		confirmed = k.unawaited.advance(now, s, &k.ledger.Member(s.member).Sample, confirmed)
	}
	if confirmed != s.confirmed {
		s.confirmed = confirmed
		k.effects.Confirm(s.id, confirmed)
	}
}

// replicaShowsNewerFacts reports whether a replica has replayed a catalog change that the primary
// has flushed but does not show yet. A fill from that replica may have shown it to a session.
func (k *Keeper) replicaShowsNewerFacts() bool {
	for i := range k.config.Spec.Members {
		m := k.ledger.Member(i)
		if k.ledger.IsReplica(i) && m.Replayed >= k.facts.Since && factsOf(m).Version() != k.facts.Version() {
			return true
		}
	}
	return false
}

// validatingSample returns the source's last answer to a probe that showed the facts that nodes are given, and whether
// it can validate the stream: it must be from after the stream began, and of the same run of the server.
func (k *Keeper) validatingSample() (*proof.Member, bool) {
	if k.stream.state != open {
		return nil, false
	}
	m := k.ledger.Member(k.stream.member)
	if earlier := &k.probes.members[k.stream.member].witness; factsOf(m).Version() != k.facts.Version() && sameRun(earlier, m) {
		m = earlier
	}
	return m, m.Sent >= k.stream.since && m.Started == k.stream.run &&
		k.ledger.OnHistory(k.stream.member) && k.ledger.Verified(k.stream.member) && factsOf(m).Version() == k.facts.Version() &&
		(!m.Primary || !k.replicaShowsNewerFacts())
}

// validationNeeds reports whether a new probe of the member could move the checked position.
func (k *Keeper) validationNeeds(member int) bool {
	if k.stream.state != open || k.log.checked == k.log.head {
		return false
	}
	return member == k.stream.member || k.ledger.Awaited(member) && k.ledger.Secure() < k.log.head ||
		k.ledger.Member(k.stream.member).Primary && k.ledger.Replayed() < k.log.head
}
