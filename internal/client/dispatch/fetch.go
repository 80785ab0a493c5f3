package dispatch

import (
	"unsafe"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/prefetch"
)

// A client that sleeps between batches finds its memory in another core's cache, or in none. A read touches a dozen such
// lines, and would wait for each in turn. So each stage asks for what the whole batch needs next.

// fetchAhead bounds a batch's requests, which a backlog would push out of the cache again.
const fetchAhead = 64

// fetchForSending asks for the calls that some reads are about to get, and for the text of their gets.
func (d *Dispatcher) fetchForSending(reads []query) {
	reads = reads[:min(len(reads), fetchAhead)]
	for _, c := range d.spare[max(len(d.spare)-len(reads), 0):] {
		prefetch.Value(c)
	}
	for i := range reads {
		prefetch.Text(reads[i].key)
		prefetch.Text(reads[i].token.Text)
	}
}

// fetchCalls asks for the calls that some frames answer.
func (c *conn) fetchCalls(frames []wire.Frame) {
	for _, frame := range frames[:min(len(frames), fetchAhead)] {
		if id, answers := frame.Answers(); answers {
			if call := c.caller(id); call != nil {
				prefetch.Value(call)
			}
		}
	}
}

// fetchCaller asks for what the delivery of a result touches.
func (q *query) fetchCaller() {
	prefetch.Text(q.key)
	prefetch.Lines((*[2]unsafe.Pointer)(unsafe.Pointer(&q.receiver))[1], 1) // the interface's value
	if q.Session != nil {
		prefetch.Value(q.Session)
		prefetch.Text(q.token.Text)
	}
}
