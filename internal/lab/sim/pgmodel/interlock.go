package pgmodel

import (
	"slices"
	"sort"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

const (
	// holdFor is how long writes wait for an admission, from when the first was held.
	holdFor = 2 * time.Second
	// holdPoll is how often a held write looks for the admission lock.
	holdPoll = 10 * time.Millisecond
)

// interlock is the part of a database that holds writes after a promotion. It travels with the log.
type interlock struct {
	// seal is zero while there are no triggers.
	seal     origin.Seal
	admitted wal.Timeline
	// prepared is a transaction that any primary can commit, with no trigger.
	prepared *Prepared
}

// WithoutInterlock gives a new shard a set-up that holds no write.
func (s *Shard) WithoutInterlock() { s.Primary.log[0].after.interlock = interlock{} }

func (s *Store) newSeal() origin.Seal {
	s.lastSeal++
	return s.lastSeal
}

// SetUp makes the triggers anew, or drops them, and reports whether it could begin to. It admits the present
// timeline, so the operator does not run it on a server that waits for an admission.
func (m *Member) SetUp(interlocked bool) bool {
	if !m.writable() || m.Closed() || m.blocked(nil) {
		return false
	}
	r := &Record{kind: tableCommit, after: m.tip().after}
	r.after.interlock.seal, r.after.interlock.admitted, m.led = 0, m.timeline(), m.timeline()
	if interlocked {
		r.after.interlock.seal = m.shard.store.newSeal()
	}
	m.commit(r, func(Receipt) {})
	return true
}

// Presume leaves a later timeline's number as the admitted one, as loading the data of a promoted copy does.
func (m *Member) Presume() {
	r := &Record{after: m.tip().after}
	r.after.interlock.admitted = m.timeline() + 1
	m.append(r)
}

// Sealed reports whether the member's log has the triggers.
func (m *Member) Sealed() bool { return m.tip().after.interlock.seal != 0 }

// wouldWait reports whether a replica, if it were promoted, could acknowledge no write before an admission.
func (m *Member) wouldWait() bool {
	return m.Sealed() && m.tip().after.interlock.prepared == nil && m.led != m.timeline() && m.tip().after.interlock.admitted <= m.timeline()
}

// Prepared is a transaction between the two phases of its commit.
type Prepared struct {
	shard *Shard
	// run is that of the server which prepared it.
	run int
}

// Prepare returns nil if it cannot.
func (m *Member) Prepare() *Prepared {
	if !m.passes() || m.blocked(nil) {
		return nil
	}
	r := &Record{after: m.tip().after}
	r.after.interlock.prepared = &Prepared{m.shard, m.run}
	m.append(r)
	return r.after.interlock.prepared
}

// Commit is Write for the transaction, on whichever server is the primary by now, admitted or not. It reports whether that is over.
func (p *Prepared) Commit(keys []*Key, done func(Receipt)) bool {
	m := p.shard.Primary
	if gone := m.tip().after.interlock.prepared != p; gone || !m.writable() || m.blocked(nil) {
		return gone
	}
	r := m.change(keys, nil, m.tip().after)
	r.after.interlock.prepared = nil
	m.commit(r, done)
	return true
}

func (m *Member) timeline() wal.Timeline { return m.tip().history.Timeline }

// Closed reports whether the member is a primary whose triggers wait for an admission.
func (m *Member) Closed() bool {
	lock := m.tip().after.interlock
	return m.primary && lock.seal != 0 && lock.admitted != m.timeline() && m.led != m.timeline()
}

// TakesWrites reports whether a write to the cached table would pass the trigger now.
func (m *Member) TakesWrites() bool {
	timedOut := flaw.On(flaw.Hold) && m.heldSince != 0 && m.loop.Now()-m.heldSince >= holdFor
	return m.writable() && (!m.Closed() || timedOut || m.Locks.admit())
}

// passes is the trigger, for a write that does not wait. It reports whether a primary may write to the cached table.
func (m *Member) passes() bool {
	if !m.TakesWrites() {
		return false
	}
	if lock := m.tip().after.interlock; lock.seal != 0 && lock.admitted != m.timeline() {
		m.admit(lock.seal)
	}
	m.noting = m.tip().after.interlock.seal != 0
	return true
}

// admit logs that the primary's timeline takes writes. Like setval, it is part of no transaction.
func (m *Member) admit(seal origin.Seal) {
	r := &Record{after: m.tip().after}
	r.after.interlock.seal, r.after.interlock.admitted = seal, m.timeline()
	m.led = m.timeline()
	m.append(r)
}

// hold has a write try again shortly, and reports whether it still may.
func (m *Member) hold(retry func()) bool {
	if m.heldSince == 0 {
		m.heldSince = m.loop.Now()
	}
	patient := m.loop.Now()-m.heldSince < holdFor
	if patient {
		m.later(holdPoll, retry)
	}
	return patient
}

func (m *Member) showInterlock(session *Connection) origin.Interlock {
	lock := m.tip().after.interlock
	shown := origin.Interlock{Seal: m.visible(nil).interlock.seal, Closed: m.Closed(), Admitting: slices.Contains(m.Locks.admitters, session)}
	prepared, presumed := lock.prepared != nil && !flaw.On(flaw.Prepared), lock.admitted > m.timeline() && !flaw.On(flaw.Presumed)
	shown.Leaky = m.primary && (prepared || presumed)
	if flaw.On(flaw.Triggers) {
		shown.Seal = m.log[0].after.interlock.seal
	}
	return shown
}

func (m *Member) showPromotion() origin.Promotion {
	if !m.primary || m.timeline() == 1 {
		return origin.Promotion{}
	}
	age, prepared := m.loop.Now()-m.promotedAt(), m.tip().after.interlock.prepared
	return origin.Promotion{By: m.now() - origin.ServerTime(age.Microseconds()), Inherits: prepared != nil && prepared.run != m.run}
}

// promotedAt is when the member's timeline began.
func (m *Member) promotedAt() virtual.Time {
	return m.log[sort.Search(len(m.log), func(i int) bool { return m.log[i].history.Timeline >= m.timeline() })].flushed
}
