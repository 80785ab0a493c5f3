package proof

import (
	"cmp"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A verified replica has only a prefix of the primary's log. While no keeper hears the primary, it may be restored. A replica
// that is behind the restore then follows the other log without complaint, and one that is ahead confirms it without moving.
// So in such a time a replica speaks for the old run only while its connection is one that this run showed as its own.

// supply tracks where a replica's log comes from.
type supply struct {
	// receiver is the one that it had when the primary last answered, and was last known to be of use at usedAt.
	receiver origin.PID
	usedAt   clock.Instant
	// direct says that the primary showed that connection. Any other may be to a relay, which can turn to another log.
	direct bool
	// connectedAt is when it first showed a newer receiver, and gainedAt when it last showed more log of unknown origin.
	// Each is zero once the primary has answered a later probe.
	connectedAt, gainedAt clock.Instant
	// unsourced is where its log begins to be of unknown origin, or zero.
	unsourced wal.LSN
	// endedAt is when it showed more log and no receiver, until the primary has been asked since: see owned.go.
	endedAt clock.Instant
}

// learnSupply takes a member's answer, before that replaces the last. It had all that log by gainedBy.
func (m *Member) learnSupply(received, gainedBy clock.Instant, next *origin.Sample) {
	s := &m.supply
	if next.Receiver != 0 && next.Receiver != m.Receiver {
		s.connectedAt = received
	}
	if next.Receiver == 0 && next.Held > m.Held {
		s.endedAt = received
	}
	switch {
	case m.Primary || min(next.Held, next.History.Shared(m.History)) <= m.Held:
	case s.direct && next.Receiver == s.receiver:
		s.usedAt = received
	case gainedBy.Sub(s.usedAt) < verifyTime: // too soon for a restore
	case m.sawShutdown(received, next):
	default:
		s.unsourced, s.gainedAt = cmp.Or(s.unsourced, m.Held), received
	}
}

// gainedBy returns an instant by which a member had all that its next answer shows of its last history. A promotion ends
// the supply, so the time after it leaves no room for a restore:
//
//  1. This keeper reaches only the primary, A.
//  2. B is promoted, and another keeper or the operator names it. A's answers no longer count.
//  3. B comes within reach much later, with more of A's log than it last showed.
func (l *Leadership) gainedBy(i int, next *origin.Sample) clock.Instant {
	// An order may come before the promotion, and a file's date may be wrong, so neither is enough alone.
	age := time.Duration(next.Clock-next.Promotion.By) * time.Microsecond
	switch {
	case !next.Primary || i != l.named() || !next.History.Descends(l.members[i].History):
	case l.announced == i && next.Promotion.By != 0:
		return min(l.now, max(l.announcedAt, l.now.Add(-age)))
	case !l.record.Ordered && next.History.Equal(l.record.History):
		return l.record.namedAt
	}
	return l.now
}

// A shutdown ends with a checkpoint's record, which may come after those of the transactions that it aborted.
const leastShutdownBytes, mostShutdownBytes = 120, 8192

// sawShutdown reports whether the primary's own connection has just ended, with as much log as a shutdown ends with.
// That comes long after the probes' sessions have ended, and no probe is quick enough to see it with its receiver.
func (m *Member) sawShutdown(received clock.Instant, next *origin.Sample) bool {
	gain := next.Held - m.Held
	return m.supply.direct && m.Receiver == m.supply.receiver && next.Receiver == 0 && received.Sub(m.Received) < verifyTime &&
		leastShutdownBytes <= gain && gain <= mostShutdownBytes
}

// confirmSupply takes an answer of the primary, which accounts for what a replica showed before the probe was sent.
func (c *Continuity) confirmSupply(i int, primary *Member) {
	m := &c.members[i]
	s := &m.supply
	if s.gainedAt <= primary.Sent {
		s.unsourced, s.gainedAt = 0, 0
	} else {
		s.unsourced = max(s.unsourced, m.divergence.held)
	}
	if s.connectedAt <= primary.Sent {
		s.receiver, s.usedAt, s.connectedAt = m.Receiver, primary.Sent, 0
		s.direct = m.Receiver != 0 && c.sender(primary, i) != 0
	}
}

// sender returns a primary's live connection with the name of member i, or zero.
func (c *Continuity) sender(primary *Member, i int) origin.PID {
	for _, standby := range primary.Standbys {
		if c.shard.Members[i].Named(standby.Name) && !c.members[i].link.lingers(process{standby.PID, primary.Booted}) {
			return standby.PID
		}
	}
	return 0
}

// sourced returns how far a verified member's log can only be that of the primary's last known run. It is Never if all is.
func (s *supply) sourced() wal.LSN { return cmp.Or(s.unsourced, wal.Never) }

// Adrift reports whether a replica may have turned to a run of the primary that has not answered.
func (c *Continuity) Adrift(i int) bool {
	m := &c.members[i]
	return !m.Primary && (m.supply.connectedAt != 0 && !c.restsOnDemoted(i) || m.supply.gainedAt != 0)
}

// pageHeaderBytes is the most that can lie between the end of one record and the start of the next.
const pageHeaderBytes = 40

// joins reports whether a run took up the log just where the last was known to end. Otherwise the log may have been restored,
// and written again by a run that no keeper saw.
func joins(start wal.Seam, end wal.LSN) bool {
	return start.Replayed <= end+pageHeaderBytes && end <= start.Resumed+checkpointBytes
}

// noteInherited notes what each replica has of the primary's last run, and returns the most that one has.
func (c *Continuity) noteInherited() (most wal.LSN) {
	for i := range c.members {
		m := &c.members[i]
		switch {
		case m.Primary:
			m.inherited = 0
		case c.Verified(i):
			m.inherited = min(m.Held, m.supply.sourced())
		default:
			m.inherited = m.descent.brought // It may have followed the next run before that has answered.
		}
		most = max(most, m.inherited)
	}
	return most
}
