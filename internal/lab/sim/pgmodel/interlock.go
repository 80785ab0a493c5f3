package pgmodel

import (
	"slices"
	"time"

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
}

// WithoutInterlock gives a new shard a set-up that holds no write.
func (s *Shard) WithoutInterlock() { s.Primary.log[0].after.interlock = interlock{} }

func (m *Member) timeline() wal.Timeline { return m.tip().history.Timeline }

// Closed reports whether the member is a primary whose triggers wait for an admission.
func (m *Member) Closed() bool {
	lock := m.tip().after.interlock
	return m.primary && lock.seal != 0 && lock.admitted != m.timeline() && !m.continuesItself()
}

// continuesItself reports whether this disk was the primary of the last admitted timeline, and has followed nobody since.
func (m *Member) continuesItself() bool {
	forks := m.tip().history.Forks
	return m.led == m.tip().after.interlock.admitted && len(forks) > 0 && forks[len(forks)-1].Timeline == m.led
}

// passes is the trigger, for a write that does not wait. It reports whether a primary may write to the cached table.
func (m *Member) passes() bool {
	if !m.writable() || m.Closed() && !slices.ContainsFunc(m.admitters, m.keeps) {
		return false
	}
	if lock := m.tip().after.interlock; lock.seal != 0 && lock.admitted != m.timeline() {
		m.admit(lock.seal)
	}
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

// setAdmission takes or gives up the admission lock, which any number of sessions may share.
func (m *Member) setAdmission(session *Connection, wanted wal.History) {
	m.admitters = slices.DeleteFunc(m.admitters, func(other *Connection) bool { return other == session || !m.keeps(other) })
	if m.primary && wanted.Timeline != 0 && wanted.Equal(m.history()) {
		m.admitters = append(m.admitters, session)
	}
}

func (m *Member) showInterlock(session *Connection) origin.Interlock {
	return origin.Interlock{
		Seal: m.log[m.shown-1].after.interlock.seal, Closed: m.Closed(), Admitting: slices.Contains(m.admitters, session),
	}
}
