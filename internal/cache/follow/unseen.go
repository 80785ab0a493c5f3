package follow

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A run writes on between its last probe and its crash. Where keepers cannot read that log, the node goes by where the next run
// takes it up: near is an ordinary crash or failover, and far may be a copy's. How far is near depends on how fast the run wrote.

// paceTime is many times the interval of probes, so that a late probe or a rising load is allowed for.
const paceTime = 2 * time.Second

// pace is how far a run was seen to get, and where it stood one and two paceTimes before its last answer.
type pace struct {
	seen         wal.LSN
	older, newer sighting
}

func paceFrom(held wal.LSN, answered clock.Instant) pace {
	start := sighting{lsn: held, at: answered}
	return pace{seen: held, older: start, newer: start}
}

// note takes a position of the run's log, and the run's last answer. So the time in which a run is down does not count.
func (p *pace) note(lsn wal.LSN, answered clock.Instant) {
	if answered.Sub(p.newer.at) >= paceTime {
		p.older, p.newer = p.newer, sighting{lsn: p.seen, at: answered}
	}
	p.seen = max(p.seen, lsn)
}

// lately is how much log the run was seen to write in its last seconds.
func (p *pace) lately() wal.LSN { return p.seen - p.older.lsn }

// idleAllowance is how much log even an idle run may have written unseen.
const idleAllowance = wal.SmallestSegment

// endedNear reports whether a crash or a failover may by itself have ended the last run's log at a position.
// The run may have switched to the next file. If the log was not read at all, as without scouts, it may also have filled one.
// A failover can lose as much applied log as a run can write unseen.
func (s *Shard) endedNear(end wal.LSN, outcome origin.LookbackOutcome) bool {
	last, g := &s.lookback.last.pace, &s.next.Lineage
	allowance := idleAllowance + last.lately()
	if next := g.NextFile(last.seen); next <= end && end <= next+allowance {
		return true
	}
	if outcome == origin.LogUnread {
		allowance = g.SwitchBytes() + last.lately()
	}
	return s.lookback.landmarks.latest.Through <= end+allowance && end <= last.seen+allowance
}
