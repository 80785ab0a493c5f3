package pgmodel

import (
	"slices"
	"time"
)

// AlterAsynchronously is Alter with synchronous_commit off. The change shows at once. It is flushed with the
// next record, or after a delay, and counts as acknowledged once a later commit is.
func (m *Member) AlterAsynchronously(flushDelay time.Duration) bool {
	r := m.rewrite(false)
	if r == nil {
		return false
	}
	m.insert(r)
	m.asynchronous = append(m.asynchronous, r)
	m.later(flushDelay, m.flush)
	return true
}

// flush lets streams and replicas have all of a primary's log.
func (m *Member) flush() {
	m.replayed = len(m.log)
	m.decode()
	m.shard.replicate()
}

// flushed counts the records on the member's disk.
func (m *Member) flushed() int {
	if m.primary {
		return m.replayed
	}
	return len(m.log)
}

// loseUnflushed is the part of a crash that takes commits back.
func (m *Member) loseUnflushed() {
	for _, r := range m.log[m.flushed():] {
		r.Lost = true
	}
	m.log, m.asynchronous = slices.Clip(m.log[:m.flushed()]), nil
	m.shown = min(m.shown, len(m.log))
}

// acknowledgeAsynchronous is called when a commit is acknowledged, which makes those before it as durable.
func (m *Member) acknowledgeAsynchronous(before *Record) {
	for ; len(m.asynchronous) > 0 && m.asynchronous[0].End < before.End; m.asynchronous = m.asynchronous[1:] {
		m.asynchronous[0].Acknowledged = true
		m.shard.store.observer.Acknowledged(m.asynchronous[0])
	}
}
