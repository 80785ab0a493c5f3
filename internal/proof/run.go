package proof

import (
	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/wal"
)

// stray tracks whether a replica has replayed log that its primary has since lost. Such a
// replica answers without error, and its positions would pass for current.
type stray struct {
	// replayed is the replica's position as of the primary's last answer, and so before the
	// primary's next probe was sent.
	replayed wal.LSN
	astray   bool
	// restarted says that it may have been rebuilt since it went astray.
	restarted bool
}

// Run is the latest run of the history's primary.
func (l *Ledger) Run() protocol.Run { return l.run }

// Astray reports whether a replica holds log that the primary has lost.
func (l *Ledger) Astray(i int) bool { return l.members[i].stray.astray }

// learnRun takes the answer of a primary, and reports whether it shows that log was lost.
func (l *Ledger) learnRun(i int) (lost bool) {
	primary := &l.members[i]
	run := protocol.Run{Member: l.shard.Members[i].Name, Booted: primary.Booted,
		Resumed: primary.Resumed, Held: primary.Held, Seen: primary.Sent}
	lost, kept := run.Undoes(l.run), primary.Explains
	if run.Booted == l.run.Booted {
		// Within a run the log shrinks only if the machine was rolled back, memory and all.
		lost = run.Held < l.run.Held
		run.Lost, run.Resumed = l.run.Lost, min(run.Resumed, l.run.Resumed)
	} else if lost {
		// What it has written since is not what the replicas had then. Without a loss, a replica past
		// Resumed may simply have followed the new run before the old one's last answer arrived.
		kept = func(replayed wal.LSN) bool { return replayed <= run.Resumed }
	}
	for j := range l.members {
		m := &l.members[j]
		if m.Primary || l.shard.Members[j].Out || !m.History.Equal(l.history) {
			m.stray = stray{}
			continue
		}
		if s := &m.stray; !kept(s.replayed) {
			lost = lost || !s.astray
			// If the old run's last answer was late, the position may be from after the replica's own restore.
			s.astray, s.restarted = true, s.restarted && m.suspectSince > l.run.Seen
		} else if s.restarted && s.replayed != 0 {
			s.astray = false
		}
		if m.stray.replayed = m.Replayed; m.stray.astray {
			run.Astray = append(run.Astray, l.shard.Members[j].Name)
		}
	}
	run.Lost = run.Lost || lost
	l.run = run
	return lost
}

// abandonHistory goes back from a history that no member in service has any more, such as that of
// a replica that was promoted by mistake and then marked out. It reports whether it did.
func (l *Ledger) abandonHistory(now clock.Instant) bool {
	var primary *Member
	for i := range l.members {
		switch m := &l.members[i]; {
		case l.shard.Members[i].Out:
		case m.Sent <= l.historyAt || m.History.Equal(l.history):
			return false
		case m.Primary && m.History.System == l.history.System && (primary == nil || m.History.Timeline > primary.History.Timeline):
			primary = m
		}
	}
	if primary != nil {
		l.setHistory(now, primary.History)
	}
	return primary != nil
}

// Unanimous returns an instant since which every member in service has answered with no history
// that rivals the ledger's, or zero.
func (l *Ledger) Unanimous() clock.Instant {
	at := l.run.Seen
	for i := range l.members {
		switch m := &l.members[i]; {
		case l.shard.Members[i].Out:
		case m.History.Timeline >= l.history.Timeline && !m.History.Equal(l.history):
			return 0
		default:
			at = min(at, m.Sent)
		}
	}
	return at
}
