package peer

// smallBytes take about as long to encode and write as a batch of hits takes to answer.
const smallBytes = 16 << 10

// FlushSmall is Flush for a goroutine that has hits to answer. It writes only the links that have little to send, and
// leaves to the mesh's loop those that hold a feed, and all that the node sent to itself.
func (m *Mesh[M]) FlushSmall() {
	left := false
	for _, l := range m.urgent.take() {
		l.urgent.Store(false)
		if l.to != m.options.Self && l.queue.size() <= smallBytes {
			l.writeOldest()
		}
		if l.queue.size() > 0 {
			left = true
			if !l.urgent.Swap(true) {
				m.urgent.add(l)
			}
		}
	}
	if left && !m.flushPosted.Swap(true) {
		m.options.Loop.Soon(func() {
			m.flushPosted.Store(false)
			m.Flush()
		})
	}
}
