package cache

import (
	"slices"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/token"
	"github.com/freshet/freshet/internal/wal"
)

// adoptLog brings the node onto the log that a report speaks of, and reports whether it could.
//
// The node judges for itself whether its entries still belong to that log, since the keepers
// that fed it may be gone, and their successors know nothing of what came before.
func (s *shard) adoptLog(now clock.Instant, report *protocol.Report) bool {
	history, run := s.next.history, s.run
	adopted := s.adoptRun(now, report)
	s.retrace(history, run)
	if g := &s.next.lineage; adopted && report.Run.Booted == s.run.Booted && report.Unanimous > g.unanimous {
		// Under a quorum no read waits for this, so it can go out with the next feed.
		if g.unanimous = report.Unanimous; !s.next.quorum {
			s.publish()
		}
	}
	return adopted
}

func (s *shard) adoptRun(now clock.Instant, report *protocol.Report) bool {
	run := report.Run
	if !s.adoptHistory(now, report.History) {
		// Every member has answered since the node heard of its history, and none has it.
		if report.Unanimous <= s.historyAt {
			return false
		}
		s.startOver(now, report)
	} else if run.Booted == s.run.Booted {
		if run.Lost && !s.run.Lost {
			s.startOver(now, report)
		}
		if run.Seen > s.run.Seen {
			s.run.Astray = run.Astray
		}
		s.run.Resumed = min(s.run.Resumed, run.Resumed)
		s.run.Held, s.run.Seen = max(s.run.Held, run.Held), max(s.run.Seen, run.Seen)
	} else if run.Booted != 0 && (s.run.Booted == 0 || run.Seen > s.runAt) {
		// Seen is only a lower bound. The later run is the one that answered once the other was known.
		if run.Lost || run.Undoes(s.run) {
			s.startOver(now, report)
		} else {
			s.run, s.runAt, s.next.booted = run, now, run.Booted
		}
	} else if run.Booted != 0 {
		if !s.continues(run) {
			return false
		}
		s.outrun = run.Booted
	}
	if s.undone == s.run.Booted {
		s.undone = 0
	}
	return s.undone == 0 || run.Booted != s.undone
}

// continues reports whether the node's run came after another, and has all its log.
func (s *shard) continues(other protocol.Run) bool {
	earlier := s.next.lineage.find(token.RunOf(other.Booted)) != nil || other.Booted < s.run.Booted && !other.Lost
	return earlier && !s.run.Undoes(other)
}

// retrace brings the lineage up to date, given the history and the run that the node had before.
func (s *shard) retrace(history wal.History, before protocol.Run) {
	v, run := &s.next, s.run
	forked := !v.history.Equal(history)
	if forked {
		v.lineage.fork(v.history.Shared(history))
	} else if run.Booted == before.Booted && run.Resumed == before.Resumed && run.Lost == before.Lost &&
		slices.Equal(run.Astray, before.Astray) {
		return
	}
	if run.Booted != 0 {
		// A promoted replica booted before its timeline began. If another member has been this
		// timeline's primary, then both were promoted, and share nothing of it.
		var began wal.LSN
		if forks := v.history.Forks; len(forks) > 0 {
			began = forks[len(forks)-1].LSN
		}
		if began != 0 && !forked && before.Booted != 0 && run.Member != before.Member {
			run.Resumed = began
		}
		run.Resumed = max(run.Resumed, began)
		v.lineage.follow(run, v.history.Timeline)
	}
	s.publish()
}

// heardOf reports whether a keeper has told the node of the run under which an entry was read. An
// entry of a later run may be of another log, and be fresh enough to hide that from a session.
func (s *shard) heardOf(booted origin.ServerTime) bool {
	g := &s.next.lineage
	return booted == 0 || booted == s.outrun || g.find(token.RunOf(booted)) != nil || s.next.quorum && g.current == 0
}

// startOver drops all that the node knows of the shard, whose positions now mean other records.
func (s *shard) startOver(now clock.Instant, report *protocol.Report) {
	if s.run.Booted != report.Run.Booted {
		s.undone = s.run.Booted
	}
	s.rewind(now, report.History, 0)
	s.run, s.runAt, s.next.booted = report.Run, now, report.Run.Booted
	s.run.Lost = true // a keeper that finds out later brings no news
}
