package dispatch

import "github.com/freshet/freshet/internal/wire"

// Memory that another core wrote last takes longer to fetch than a read takes to handle. So each
// batch is first touched in a tight loop, where the cache misses overlap. The sums that these
// functions return mean nothing, but the compiler would drop the loads without them.

func touchReads(reads []read) (sum int) {
	for i := range reads {
		r := &reads[i]
		if r.key != "" {
			sum += int(r.key[0])
		}
		if r.token != "" {
			sum += int(r.token[0])
		}
	}
	return sum
}

func (c *call) touch() int {
	return int(c.Mode) + int(c.submitted) + int(c.attempts[1].id) + c.followers
}

// touchSpare touches the calls that so many reads will get.
func (d *Dispatcher) touchSpare(reads int) (sum int) {
	for _, c := range d.spare[max(0, len(d.spare)-reads):] {
		sum += c.touch()
	}
	return sum
}

func (c *conn) touchCallers(frames []wire.Frame) (sum int) {
	for i := range frames {
		if call := c.caller(wire.PeekID(frames[i].Body)); call != nil {
			sum += call.touch()
		}
	}
	return sum
}

func touchWaiters(list []ending) (sum int) {
	for i := range list {
		if w, ok := list[i].call.receiver.(*waiter); ok {
			sum += len(w.results) + len(w.done)
		}
	}
	return sum
}
