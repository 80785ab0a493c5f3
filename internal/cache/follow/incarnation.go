package follow

import (
	"cmp"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// logIdentity tells which log a Shard follows, where the timeline's number cannot. An incarnation is one run of
// a primary, from its start to its stop, and is named by the time at which it booted.
type logIdentity struct {
	// incarnation is the latest of the primary of the history, which was adopted at historyAt.
	incarnation protocol.Incarnation
	historyAt   clock.Instant
	// Whatever still comes from the incarnation that booted at undone is ignored. superseded is the
	// last that a keeper reported when the node already knew a later one.
	undone, superseded origin.ServerTime
	// abandoned is the last history that the node went back from, or left for another system.
	abandoned wal.History
	// heldAt is when the node learned how far the incarnation had flushed.
	heldAt clock.Instant
	// heldWhole is the most that it was seen to have flushed, other than to a page's end, where a record may be torn.
	heldWhole wal.LSN
	// A later incarnation has been waiting since pendingAt to be shown to continue the log, unless that is zero.
	pendingAt clock.Instant
	// followed is how much of the incarnation's log was applied. What is applied beyond that came from a replica, and may be a later one's.
	followed wal.LSN
	// mostDurable is the highest position of this log that a keeper has called durable.
	mostDurable wal.LSN
	// currentAt is when a keeper last knew a member of a quorum to be current. That needs neither a primary nor a stream.
	currentAt    clock.Instant
	verifiedRuns verifiedRuns
	// A keeper last reported at reportedAt. Before backAt none had for a while.
	reportedAt, backAt clock.Instant
	rollback           unconfirmedRollback
	// rolledBackAt is when the node last started over within a run.
	rolledBackAt clock.Instant
	// rewinds counts the times that the node went on from an earlier position.
	rewinds int
	// accountsRead is the layout's RecordedSince when the node last looked at etcd's accounts, and recalledAt is a time since then.
	accountsRead memory.Generation
	recalledAt   clock.Instant
	// carried has the runs whose entries the node took across a failover, since it last dropped them all.
	carried []carriedRun
	// contents are the last that the node has served.
	contents contents
}

// carriedRun is one whose log the node had applied as far as through.
type carriedRun struct {
	booted  origin.ServerTime
	through wal.LSN
}

// dropDiscarded starts over if other nodes have told of a restore that this one missed:
//
//  1. The node applies run A's log up to 200, and is cut off. A is restored to 100 as B, which writes on to 300.
//  2. A replica is promoted at 300. The node comes back, and sees a failover that keeps all of its entries.
//  3. It learns of B, and would give A's rows to readers in B's name.
func (s *Shard) dropDiscarded(now clock.Instant) {
	if slices.ContainsFunc(s.carried, func(r carriedRun) bool { return s.next.Lineage.Discarded(r.booted, r.through) }) {
		current := s.incarnation
		s.noteNewRun(now, false)
		s.rewind(now, s.next.History, 0)
		s.setIncarnation(now, current)
	}
}

// adoptLog brings the node onto the log that a report speaks of, and reports whether it could.
//
// The node judges for itself whether its entries still belong to that log, since the keepers
// that fed it may be gone, and their successors know nothing of what came before.
func (s *Shard) adoptLog(now clock.Instant, report *protocol.Report) bool {
	before := s.incarnation
	if now.Sub(s.reportedAt) > protocol.Bound {
		s.backAt = now
	}
	s.reportedAt = now
	s.next.Lineage.Watch(max(before.Seen, s.next.BootedAt) >= s.backAt)
	s.next.Lineage.Apply(s.lastCommit)
	if theirs := &report.Incarnation; s.next.Applied <= before.Held || theirs.Booted == before.Booted && theirs.Seen > before.Seen {
		s.followed = min(s.next.Applied, before.Held)
	}
	adopted := s.adoptIncarnation(now, report)
	if adopted {
		s.mostDurable = max(s.mostDurable, report.Durable)
	}
	if adopted && s.isCurrentRun(report) {
		s.verifiedRuns.note(report.VerifiedRuns)
	}
	if notes := report.Incarnation.Notes; len(notes) > 0 && s.isCurrentRun(report) && report.Incarnation.Seen >= s.incarnation.Seen {
		s.incarnation.Notes = notes
	}
	s.retrace(before)
	if adopted && report.Overrun.LSN != 0 && s.next.Lineage.Overran(report.Overrun) {
		s.publish()
	}
	if s.noteContents(&s.Facts) {
		s.publish()
	}
	s.recall(now)
	s.learnLineage(now, report.Lineage)
	if g := &s.next.Lineage; adopted && report.Incarnation.Booted == s.incarnation.Booted && report.Unanimous > g.Unanimous {
		// Under a quorum hardly a read waits for this, so it can go out with the next feed.
		g.Unanimous = report.Unanimous
		if !s.next.Quorum {
			s.publish()
		}
	}
	return adopted
}

// adoptIncarnation finds restores. A timeline's number does not show them:
//
//  1. Incarnation A flushes as far as 200, and the node applies that.
//  2. The primary is restored from a snapshot. Incarnation B takes up the log at 150.
//  3. B writes other records from 150 to 200, which the node would skip as applied.
//
// So the node starts over when an incarnation lacks log that the last one had.
func (s *Shard) adoptIncarnation(now clock.Instant, report *protocol.Report) bool {
	onHistory := s.adoptHistory(now, report)
	report = s.verifiedRuns.overrule(report)
	theirs, ours := report.Incarnation, &s.incarnation
	switch {
	case !onHistory:
		// An older history: a member was promoted by mistake, and then marked out. That is certain once
		// every member has answered since the node heard of its own history, and none has it.
		// A promoted member that awaits its naming has no say in that, so no keeper may still be hearing from it as the primary either.
		// Nor has a replica for which the record speaks, so the other keeper gets as long to hear the one that showed the history.
		if report.Unanimous <= max(s.historyAt, ours.Seen).Add(rehearTime) {
			return false
		}
		s.goBack(now, report)
	case theirs.Booted == ours.Booted && theirs.Rollbacks < ours.Rollbacks:
		return false // The keeper still has the log from before.
	case theirs.Booted == ours.Booted:
		// The same incarnation, which a keeper may only now have found to lack log.
		// Its log also shrinks, any number of times, if its machine is rolled back, memory and all.
		if theirs.Rollbacks > ours.Rollbacks || theirs.Seen > s.heldAt && theirs.Held < ours.Held {
			s.rollBack(now, report)
		} else if theirs.Lost && !ours.Lost {
			s.startOver(now, report)
			s.forgetLandmarks()
		}
		s.confirmRollback()
		if theirs.Lost && !theirs.Doubted {
			ours.Doubted = false
		}
		if theirs.Held > ours.Held {
			s.heldAt = now
		}
		s.noteWhole(theirs.Held)
		if theirs.Seen > ours.Seen {
			ours.Astray, ours.Member, ours.Heritage, ours.NextXID = theirs.Astray, theirs.Member, theirs.Heritage, theirs.NextXID
			if ours.Unquorate == wal.Never {
				ours.Unquorate = theirs.Held // The keeper may not have seen the time without a quorum.
			}
		}
		if theirs.Seen > ours.Seen || theirs.Unquorate != wal.Never {
			ours.Unquorate = max(ours.Unquorate, theirs.Unquorate)
		}
		ours.Supplied, ours.Twin = max(ours.Supplied, theirs.Supplied), max(ours.Twin, theirs.Twin)
		ours.Resumed, ours.Held, ours.Seen = min(ours.Resumed, theirs.Resumed), max(ours.Held, theirs.Held), max(ours.Seen, theirs.Seen)
	case theirs.Booted == 0: // The keeper has not heard from the primary.
	case ours.Booted == 0 || theirs.Seen > s.next.BootedAt:
		// A later one, since it answered once ours was known: a restart, or else B above.
		if theirs.Lost || s.undoneBy(theirs) {
			s.startOver(now, report)
		} else if !s.adoptRestart(now, report) {
			return false
		}
	case s.continues(theirs):
		// An earlier one, from a keeper that has yet to hear of a restart. Its feed is still good.
		s.superseded = theirs.Booted
	default: // A keeper still speaks of A above.
		return false
	}
	if s.undone == ours.Booted {
		s.undone = 0
	}
	return s.undone == 0 || theirs.Booted != s.undone
}

func (s *Shard) setIncarnation(now clock.Instant, incarnation protocol.Incarnation) {
	if incarnation.Booted != s.next.Booted {
		s.noteNewRun(now, true)
		s.next.Lineage.Conferred, s.verifiedRuns.known = now.Add(conferTime), nil
		s.rollback = unconfirmedRollback{}
	}
	s.incarnation, s.heldAt, s.heldWhole, s.pendingAt = incarnation, now, 0, 0
	s.next.Booted, s.next.BootedAt = incarnation.Booted, now
	s.noteWhole(incarnation.Held)
}

func (s *Shard) noteWhole(held wal.LSN) {
	if held%wal.Page != 0 {
		s.heldWhole = max(s.heldWhole, held)
	}
}

// undoneBy reports whether an incarnation lacks log that the node's had. That may last have been seen at
// a page's end, as after a switch of segments, which shows less than an earlier position does.
func (s *Shard) undoneBy(later protocol.Incarnation) bool {
	return later.Undoes(s.incarnation) || later.Undoes(protocol.Incarnation{Booted: s.incarnation.Booted, Held: s.heldWhole})
}

// noteNewRun sets NewRunAt, unless nothing shows the new run to have another log, and the node has been in touch throughout.
// A node that is starting can go by what it has just heard of the other shards.
func (s *Shard) noteNewRun(now clock.Instant, continues bool) {
	if heard := s.Published.Heard(); heard == 0 {
		s.next.NewRunAt = now.Add(-protocol.Usable)
	} else if !continues || now.Sub(max(heard, s.currentAt)) >= protocol.Usable {
		s.next.NewRunAt = now
	}
}

// rehearTime is ample for a probe and a poll to bring new word of a primary.
const rehearTime = 400 * time.Millisecond

// witnessPatience is how long a node waits for a replica to show that a restarted primary has its log.
const witnessPatience = time.Second

// adoptRestart takes an incarnation that no probe has shown to lack log, and reports whether it could yet.
//
// It may be a restore all the same, which lost only what was written since the last probe, or has
// since checkpointed and written as much again. So entries are kept only if a replica ran through the
// restart with all that the node has applied, since it replays only what continues that. One that
// caught up only afterwards shows nothing. Without a replica no stream has survived either,
// and the gap in the feed would cost the entries anyway.
func (s *Shard) adoptRestart(now clock.Instant, report *protocol.Report) bool {
	theirs, ours := report.Incarnation, s.incarnation
	s.pendingAt = cmp.Or(s.pendingAt, now)
	// The round in which a keeper first hears the new run can show no witness, so it must have had time for another.
	noWitness := theirs.Continues == 0 && report.Unanimous > s.pendingAt.Add(rehearTime)
	switch {
	case ours.Booted == 0 || flaw.On(flaw.Continuity):
	case theirs.Continues == ours.Booted && theirs.Witnessed >= s.next.Applied && theirs.Inherited >= max(s.followed, ours.Supplied):
	case s.next.Solo || noWitness || now.Sub(s.pendingAt) > witnessPatience:
		s.undone = ours.Booted
		s.noteNewRun(now, true)
		s.rewind(now, report.History, 0)
	default:
		return false
	}
	s.setIncarnation(now, theirs)
	return true
}

// adoptHistory moves on to a newer history, and reports whether the node is now on this one.
func (s *Shard) adoptHistory(now clock.Instant, report *protocol.Report) bool {
	v, history, seen := &s.next, report.History, report.Incarnation.Seen
	if history.System == 0 || history.System == v.History.System && history.Timeline <= v.History.Timeline {
		return history.System != 0 && history.Equal(v.History)
	}
	// The report may be late, or its keeper may not know, that the failover has been undone or the database replaced.
	if history.Equal(s.abandoned) && seen <= s.historyAt && !flaw.On(flaw.Undone) {
		return false
	}
	if v.History.System != 0 && history.System != v.History.System {
		s.abandoned = v.History
	}
	if seen != 0 && !flaw.On(flaw.Undone) {
		v.Horizon = min(v.Horizon, seen)
	}
	// Only a failover shows by its fork which entries still hold. The numbers of any other history may be those of
	// another log: one that a restore cut short, that of an archive, or that of a timeline whose entries were dropped before.
	shared := history.Shared(v.History)
	if astray := len(s.incarnation.Astray) > 0 || v.Lineage.HasTwoLogsAt(shared); astray || !history.Descends(v.History) || slices.Contains(history.Targeted, v.History.Timeline) {
		shared = 0
		if astray {
			s.undone = s.incarnation.Booted
		}
	}
	s.noteNewRun(now, shared != 0)
	proved := s.verifiedRuns.holding(min(shared, max(v.Applied, s.reach, s.Facts.Since)))
	idle := idleness{protocol.Idle{After: s.incarnation.Booted}, shared != 0 && shared == history.Began()}
	if s.incarnation.Booted != 0 {
		s.carried = append(s.carried[max(0, len(s.carried)+1-protocol.MaxRuns):], carriedRun{s.incarnation.Booted, min(v.Applied, shared)})
	}
	s.rewind(now, history, shared)
	s.verifiedRuns.proved, s.idle = proved, idle
	return true
}

// rewind continues on a history from the last position that it shares with what was applied.
// Entries that reach past the fork are dropped by their own bounds. The others were true at
// the fork, so the feed carries on from there.
func (s *Shard) rewind(now clock.Instant, history wal.History, shared wal.LSN) {
	v := &s.next
	s.knowledge.KeepIfHanded(s.id)
	s.followTickets(0)
	s.dropScouted() // Even below the fork, the scout may have read another log with the same timeline number.
	if shared == 0 {
		s.dropShard(fresh.Cutoff{Since: s.nextGeneration()}, "the primary has another log than before, as after a restore")
		s.Facts, v.Horizon, s.carried = protocol.Facts{}, 0, nil
		s.publish()
	} else if v.Applied > shared {
		s.tell(Loss{Why: "a failover discarded log that had been applied; only the entries from past the fork went"})
	}
	if s.Facts.Since > shared {
		// The new timeline may reach the same epoch by other moves, so the version would not tell.
		s.Facts = protocol.Facts{}
	}
	if v.Lineage.TableRestored() > shared {
		v.Lineage.RestoreTable(0) // The next facts tell.
	}
	if v.History.System != 0 {
		s.changeLayout(func(l *fresh.Layout) { l.Rewind(s.id, s.Facts, shared) })
	}
	if !history.Equal(v.History) {
		v.Lineage.Fork(history)
	}
	v.History, s.historyAt, s.incarnation, s.mostDurable = history, now, protocol.Incarnation{}, 0
	s.followed, s.verifiedRuns, s.idle = min(s.followed, shared), verifiedRuns{}, idleness{}
	v.Lineage.EndLull()
	s.lowerFloors(shared)
	v.Applied, v.Settled, s.shown = min(v.Applied, shared), min(v.Settled, shared), min(s.shown, shared)
	s.durable = slices.DeleteFunc(s.durable, func(seen sighting) bool { return seen.lsn > shared })
	s.fence.rewind(shared)
	v.RowsAt = 0
	s.copiedByPrimary = min(s.copiedByPrimary, shared)
	if s.landmark.Through > shared {
		s.landmark = origin.Landmark{}
	}
	if s.lastCommit.Through > shared {
		s.lastCommit, s.stamps = origin.Landmark{Through: shared}, nil
	}
	s.vouched, s.unvouched.lsn = min(s.vouched, shared), min(s.unvouched.lsn, shared)
	if s.restart.After > shared {
		s.restart = origin.Restart{}
	}
	s.publish()
	s.rewinds++
}

// continues reports whether the node's incarnation came after another, and has all its log.
func (s *Shard) continues(other protocol.Incarnation) bool {
	earlier := s.next.Lineage.Knows(other.Booted) || other.Booted < s.incarnation.Booted && !other.Lost
	return earlier && !s.incarnation.Undoes(other)
}

// retrace records a change of incarnation in the lineage, by which package lineage judges whether a token's
// position is still on the shard's log. It is given the one that the node had before.
func (s *Shard) retrace(before protocol.Incarnation) {
	g, now := &s.next.Lineage, s.incarnation
	anotherRun := g.Current == 0 || now.Booted != before.Booted
	otherLosses := now.Lost != before.Lost || now.Doubted != before.Doubted || now.Rollbacks > g.Rollbacks()
	otherLog := now.Start(s.next.History) != before.Start(s.next.History) || !slices.Equal(now.Astray, before.Astray)
	changed := now.Booted != 0 && (anotherRun || otherLosses || otherLog)
	if changed {
		g.Follow(now)
	}
	changed = g.Heed(now.Notes, now.Heritage) || changed
	s.lookBackAtNewRun()
	if g.Advance(lineage.Progress{Held: now.Held, Seen: now.Seen, Unquorate: now.Unquorate, Durable: s.mostDurable, Heritage: now.Heritage, Twin: now.Twin, NextXID: now.NextXID, Idle: s.idle.Idle}); changed {
		s.publish()
	}
}

// heardOf reports whether a keeper has told the node of the incarnation under which an entry was read. An
// entry of a later incarnation may be of another log, and be fresh enough to hide that from a session.
func (s *Shard) heardOf(booted origin.ServerTime) bool {
	g := &s.next.Lineage
	return booted == 0 || booted == s.superseded || g.Knows(booted) || s.next.Quorum && g.Current == 0
}

// goBack returns to an older history. That discards the newer one, but need not be a restore of the older:
//
//  1. Run A crashes at 100 and restarts as B. A node that has not heard of B puts 150 in a token, in A's name.
//  2. A replica is promoted at 200. One keeper takes up its history, and the other still speaks of B.
//  3. The node goes back to B, and then on again. If B counted as a restore, the token would be lost.
func (s *Shard) goBack(now clock.Instant, report *protocol.Report) {
	theirs, g := report.Incarnation, &s.next.Lineage
	reachesFork := s.next.History.Descends(report.History) && theirs.Held >= report.History.Shared(s.next.History)
	intact := reachesFork && !theirs.Lost && !g.UndoneBy(theirs, report.History)
	s.abandoned = s.next.History
	s.startOver(now, report)
	s.incarnation.Doubted = s.incarnation.Doubted || intact
}

// startOver drops all that the node knows of the shard, whose positions now mean other records.
func (s *Shard) startOver(now clock.Instant, report *protocol.Report) {
	theirs := report.Incarnation
	if s.incarnation.Booted != theirs.Booted {
		s.undone = s.incarnation.Booted
		theirs.Doubted = theirs.Doubted && !s.undoneBy(theirs)
	}
	s.noteNewRun(now, false)
	s.rewind(now, report.History, 0)
	s.setIncarnation(now, theirs)
	s.incarnation.Lost = true // a keeper that finds out later brings no news
}
