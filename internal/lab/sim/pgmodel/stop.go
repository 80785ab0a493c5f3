package pgmodel

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

const segmentBytes = 1 << 24

// disk is what a data directory says of earlier runs, besides the log.
type disk struct {
	// stopped says that the last run ended cleanly, and none has begun since.
	stopped bool
	// recovery is the last from a crash, which reset the statistics.
	recovery origin.Recovery
}

// Stop is a fast shutdown. A primary ends its log with a checkpoint, and waits until its connected replicas have that.
// A server that is paused can only be killed.
func (m *Member) Stop() {
	if m.writable() {
		m.noting = false
		if m.partial != 0 {
			m.insert(&Record{})
		}
		m.flush()
		for _, s := range m.Streams() {
			s.Break()
		}
		last, checkpoint := m.tip(), &Record{interrupts: m.tip().End}
		m.insert(checkpoint)
		checkpoint.End, checkpoint.nextXID, checkpoint.open = wal.CheckpointEnd(last.End, segmentBytes), last.nextXID, nil
		m.replayed = len(m.log)
		for _, replica := range append(slices.Clip(m.shard.Members), m.shard.spare) {
			if replica != nil && replica.upstream == m && replica.canReceive() {
				replica.take(m, len(m.log), 0)
			}
		}
	}
	m.disk.stopped = m.disk.stopped || m.active()
	m.Crash()
}
