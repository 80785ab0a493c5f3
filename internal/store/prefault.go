package store

import "runtime"

// prefaultStep is how much memory is made ready at a time, and the least by which that leads an
// arena's head.
const prefaultStep = 256 << 10

// prefault has another goroutine take the page faults that lie ahead of a new record.
//
// The first touch of a huge page can take 5 ms in a virtual machine. Partitions fill evenly, so
// they all reach a new page together, and under their locks that stalls every read for tens of
// milliseconds.
func (p *partition) prefault(a *arena, at offset, size int) {
	step := (at + size) / prefaultStep
	from := (step + 1) * prefaultStep
	if step == at/prefaultStep || from >= a.limit || a.live < hugePagesFrom {
		return
	}
	ahead := p.memory[from:min(from+prefaultStep, a.limit)]
	go func() {
		populate(ahead)
		runtime.KeepAlive(p) // and so its mapping
	}()
}
