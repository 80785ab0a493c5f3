package peer

import (
	"time"

	"github.com/freshet/freshet/internal/model/placement"
)

const (
	// On a congested link every message waits congestedPatience for company. That is little beside the link's own queues,
	// and a network that is full is often so for its packets, not its bytes.
	congestedPatience = 10 * time.Millisecond
	// A link counts as congested until so many heartbeats have been due.
	congestedBeats = 2
)

// NoteCongestion has the link to a node send fewer and larger packets for the next few hundred milliseconds.
func (m *Mesh[M]) NoteCongestion(id placement.NodeID) {
	if l := (*m.links.Load())[id]; l != nil && id != m.options.Self {
		l.congestedBeats.Store(congestedBeats)
	}
}

// calm counts a heartbeat.
func (l *link[M]) calm() { l.congestedBeats.Store(max(l.congestedBeats.Load()-1, 0)) }

// tooLate reports whether a link's backlog is too old for a message to be worth sending.
func (m *Mesh[M]) tooLate(l *link[M], message M) bool {
	if m.options.LongestBacklog == nil {
		return false
	}
	longest := m.options.LongestBacklog(message)
	return longest > 0 && l.queue.olderThan(longest)
}
