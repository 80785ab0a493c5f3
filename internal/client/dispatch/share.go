package dispatch

import "hash/maphash"

// Reads of one key, in one mode and with one token, share a get if one turn takes them.
// That get leaves after each of them began, so its answer is one that each could have had alone.
//
// Only a row or its absence is shared. If the leader ends in any other way, which may be due to its
// own deadline or context, its followers go on by themselves.

// leaders remembers some of the calls that this turn has routed.
type leaders struct {
	seed maphash.Seed
	// taken has a bit for each place of the table that this turn has used. So most reads need not wait for the table's memory.
	taken [256 / 64]uint64
	table [256]*call
}

// forget must be called before the turn's gets are written, and before any of its calls can end.
func (l *leaders) forget() { clear(l.taken[:]) }

// join makes a call follow an identical one and reports true, or else remembers it as a leader.
func (l *leaders) join(c *call) bool {
	hash := uint64(c.slot)*3 + uint64(c.Mode)
	if c.token.Text != "" {
		hash += maphash.String(l.seed, c.token.Text)
	}
	place := hash % uint64(len(l.table))
	taken, bit := &l.taken[place/64], uint64(1)<<(place%64)
	if *taken&bit == 0 || !l.table[place].serves(c) {
		l.table[place], *taken = c, *taken|bit
		return false
	}
	leader := l.table[place]
	c.leader, c.previous, c.next, c.due = leader, leader, leader.next, never
	if c.next != nil {
		c.next.previous = c
	}
	leader.next = c
	leader.followers++
	return true
}

// serves reports whether a call's get will do for another.
func (c *call) serves(other *call) bool {
	alike := c.key == other.key && c.Mode == other.Mode && c.token.Text == other.token.Text
	return alike && c.Behalf.Background() == other.Behalf.Background()
}

// leave takes a follower from its leader, and gives it the leader's reasons for being late.
func (c *call) leave() {
	leader := c.leader
	leader.followers--
	if c.previous.next = c.next; c.next != nil {
		c.next.previous = c.previous
	}
	c.leader, c.previous, c.next = nil, nil, nil
	c.waited, c.refusal = leader.waited, leader.refusal
}

// dismiss deals with the followers of a call that has ended.
func (d *Dispatcher) dismiss(out *endings, e ending) {
	for leader := e.call; leader.followers > 0; {
		e.call = leader.next
		e.call.leave()
		if e.err == nil {
			d.end(out, e)
		} else if d.now < e.call.deadline {
			e.call.refusal = nil // that was the leader's
			// Placing it could end it, which a sweep that is under way does not expect.
			d.route(e.call, silent)
		}
	}
}
