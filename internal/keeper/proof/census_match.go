package proof

import (
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

// Each connection has one owner, and keeps it. A member has one for each receiver that it starts: the one with its name or
// its slot, or for lack of those, one that came with that receiver. Any other new connection is a stranger's, and a
// stranger is known again by its slot, or else by its name.
//
// PostgreSQL shows the role nothing else that ties the two ends together. So connections that came at the same time
// can be guessed wrongly. That shows when the wrong one ends, and their owners then trade them.

// endedReceiver stands for the receiver of a connection that a member is known to have given up.
const endedReceiver origin.PID = -1

// fit says how well a connection suits an owner.
type fit int

const (
	unfit fit = iota
	poor
	fair
	good
	best
)

func (f fit) when(condition bool) fit {
	if condition {
		return f
	}
	return unfit
}

// matching makes a roll from the last.
type matching struct {
	*Ledger
	last, next protocol.Roll
	// free are the connections that have no owner yet, and open the members that have no connection yet.
	free []*pulse
	open []int
}

func (l *Ledger) match(last protocol.Roll, connections []*pulse, primary int) protocol.Roll {
	m := matching{Ledger: l, last: last, free: slices.Clone(connections),
		next: protocol.Roll{Seats: slices.Clone(last.Seats), Strangers: slices.Clone(last.Strangers)}}
	for i := range l.members {
		if m.next.Seats[i].Away = false; i != primary {
			m.open = append(m.open, i)
		}
	}
	m.next.Seats[primary] = protocol.Seat{}

	m.seat(m.proven)
	m.seat(func(i int, c *pulse) fit { return best.when(m.settled(i) && m.own(i, c)) })
	m.seat(m.reconnected)
	m.seat(m.guess)
	m.correctGuesses()
	m.seat(m.whileAway)
	m.findStrangers()
	for _, c := range m.free {
		if m.excused(c, primary) {
			m.next.Others = append(m.next.Others, c.Connection)
		} else if !c.neverPromoted {
			m.next.Strangers = append(m.next.Strangers, protocol.Stranger{Connection: c.Connection, Prompt: c.prompt})
		}
	}
	return m.next
}

// take removes the free connection that fits best, and returns nil if none does.
func (m *matching) take(judge func(*pulse) fit) *pulse {
	at, top := -1, unfit
	for i, c := range m.free {
		if f := judge(c); f > top {
			at, top = i, f
		}
	}
	if at < 0 {
		return nil
	}
	c := m.free[at]
	m.free = slices.Delete(m.free, at, at+1)
	return c
}

// seat lets each open member take a connection. A stranger that had it was that member.
func (m *matching) seat(judge func(i int, c *pulse) fit) {
	m.open = slices.DeleteFunc(m.open, func(i int) bool {
		c := m.take(func(c *pulse) fit { return judge(i, c) })
		if c == nil {
			return false
		}
		seat := &m.next.Seats[i]
		first := m.follows(i) && seat.Receiver == 0 && (seat.PID == 0 || seat.Guessed)
		m.next.Strangers = slices.DeleteFunc(m.next.Strangers, func(s protocol.Stranger) bool {
			return s.Connection == c.Connection || first && s.Gone && c.Slot != "" && s.Slot == c.Slot
		})
		switch {
		case m.follows(i):
			seat.Receiver, seat.ReceiverBooted = m.members[i].attachment.receiver, m.members[i].attachment.booted
		case m.attached(i):
			seat.Receiver = endedReceiver
		case !m.own(i, c):
			seat.Receiver = 0
		}
		seat.Connection, seat.Guessed = c.Connection, !m.shard.Members[i].Named(c.Name) && !m.hasSlot(i, c)
		return true
	})
}

// settled reports whether a member's receiver has been given a connection, and seeking whether it has one that has not.
func (m *matching) settled(i int) bool {
	seat, a := &m.last.Seats[i], &m.members[i].attachment
	return m.follows(i) && seat.Receiver == a.receiver && seat.ReceiverBooted == a.booted
}

func (m *matching) seeking(i int) bool { return m.follows(i) && !m.settled(i) }

func (m *matching) own(i int, c *pulse) bool { return m.next.Seats[i].Connection == c.Connection }

// slotOf returns the slot that a member uses, if that is known.
func (m *matching) slotOf(i int) (slot string, known bool) {
	if a := &m.members[i].attachment; a.received != 0 {
		return a.slot, true
	}
	seat := &m.last.Seats[i]
	return seat.Slot, seat.Receiver != 0 || seat.PID != 0 && !seat.Guessed
}

func (m *matching) slotAgrees(i int, c *pulse) bool {
	slot, known := m.slotOf(i)
	return !known || slot == c.Slot
}

func (m *matching) hasSlot(i int, c *pulse) bool {
	slot, known := m.slotOf(i)
	return known && slot != "" && slot == c.Slot
}

// couldBe reports whether nothing speaks against a connection's being a member's. A slot does, unless the member is known to use it.
func (m *matching) couldBe(i int, c *pulse) bool {
	named := slices.IndexFunc(m.shard.Members, func(member config.Member) bool { return member.Named(c.Name) })
	slot, _ := m.slotOf(i)
	return slot == c.Slot && (named == i || named < 0 && !c.neverPromoted)
}

func (m *matching) wasSeated(c *pulse) bool {
	return slices.ContainsFunc(m.last.Seats, func(s protocol.Seat) bool { return s.Connection == c.Connection })
}

func (m *matching) wasStrange(c *pulse) bool {
	return slices.ContainsFunc(m.last.Strangers, func(s protocol.Stranger) bool { return s.Connection == c.Connection })
}

func (m *matching) wasOther(c *pulse) bool { return slices.Contains(m.last.Others, c.Connection) }

func (m *matching) isNew(c *pulse) bool { return !m.wasSeated(c) && !m.wasStrange(c) && !m.wasOther(c) }

// resembles reports whether a connection has the slot that an earlier one had, or both have none and the same name.
func resembles(earlier protocol.Connection, c *pulse) bool {
	return earlier.PID != 0 && earlier.Slot == c.Slot && (c.Slot != "" || earlier.Name == c.Name)
}

// proven finds a member's connection by its name or its slot.
func (m *matching) proven(i int, c *pulse) fit {
	seat := &m.last.Seats[i]
	named := m.shard.Members[i].Named(c.Name) && m.slotAgrees(i, c) && !c.neverPromoted
	// Another server may take over the slot of a member that is down.
	slotted := m.hasSlot(i, c) && (m.seeking(i) || seat.Name == c.Name || seat.Receiver == 0)
	switch {
	case !named && !slotted, m.wasOther(c) && !slotted:
		return unfit
	case m.own(i, c):
		return best.when(!m.seeking(i) || seat.Receiver == 0 || slotted)
	}
	return max(poor, fair.when(m.isNew(c)), good.when(named && m.isNew(c)))
}

// reconnected finds a new connection that is like a member's last.
func (m *matching) reconnected(i int, c *pulse) fit {
	seat := &m.last.Seats[i]
	lost := m.seeking(i) && seat.Receiver != 0 || !m.attached(i) && !slices.ContainsFunc(m.free, func(c *pulse) bool { return m.own(i, c) })
	return best.when(lost && m.isNew(c) && m.couldBe(i, c) && seat.PID != 0 && seat.Name == c.Name)
}

// guess finds some connection for a member that has just been seen to follow.
func (m *matching) guess(i int, c *pulse) fit {
	switch {
	case !m.seeking(i) || !m.couldBe(i, c):
		return unfit
	case m.own(i, c) && m.last.Seats[i].Receiver == 0:
		return best
	case c.neverPromoted:
		return fair
	case m.isNew(c):
		return max(good, best.when(!slices.ContainsFunc(m.last.Strangers, func(s protocol.Stranger) bool { return resembles(s.Connection, c) })))
	}
	return max(poor.when(m.own(i, c) || m.wasOther(c)), fair.when(m.wasStrange(c)))
}

// correctGuesses is for a member whose receiver has outlasted the connection that it was guessed to have.
func (m *matching) correctGuesses() {
	m.open = slices.DeleteFunc(m.open, func(i int) bool {
		seat := &m.next.Seats[i]
		if !seat.Guessed || !m.settled(i) {
			return false
		}
		c := m.take(func(c *pulse) fit {
			return max(poor, fair.when(!m.wasStrange(c))).when(m.couldBe(i, c) && !m.isNew(c))
		})
		if c != nil {
			m.trade(&seat.Connection, c)
		}
		return c != nil
	})
	// Likewise, the connection that has ended may be that of a member which no longer has its receiver, and not a stranger's.
	for k := range m.next.Strangers {
		s := &m.next.Strangers[k]
		if s.Gone || s.Slot != "" || slices.ContainsFunc(m.free, func(c *pulse) bool { return c.Connection == s.Connection || m.isNew(c) && resembles(s.Connection, c) }) {
			continue
		}
		for i, seat := range m.last.Seats {
			at := slices.IndexFunc(m.free, func(c *pulse) bool { return c.Connection == seat.Connection })
			if at >= 0 && seat.Guessed && seat.Receiver != 0 && !m.settled(i) && !m.isStrange(m.free[at]) {
				m.trade(&s.Connection, m.free[at])
				break
			}
		}
	}
}

func (m *matching) isStrange(c *pulse) bool {
	return slices.ContainsFunc(m.next.Strangers, func(s protocol.Stranger) bool { return s.Connection == c.Connection })
}

// trade gives an owner another's connection, for the one that has ended.
func (m *matching) trade(ended *protocol.Connection, c *pulse) {
	for i := range m.next.Seats {
		if seat := &m.next.Seats[i]; seat.Connection == c.Connection {
			seat.Connection = *ended
		}
	}
	for i := range m.next.Strangers {
		if s := &m.next.Strangers[i]; s.Connection == c.Connection {
			s.Connection = *ended
		}
	}
	*ended = c.Connection
}

// whileAway leaves its connection to a member that is not seen to follow. One that has never been may have one with
// neither a slot nor a name: if that was there at the first census, or would otherwise pass for a stranger that has left.
func (m *matching) whileAway(i int, c *pulse) fit {
	seat := &m.next.Seats[i]
	if m.own(i, c) {
		return best.when(!seat.Guessed || m.slotAgrees(i, c))
	}
	unknown := seat.Receiver == 0 && (seat.PID == 0 || seat.Guessed) && (!m.attached(i) || !m.census.taken)
	anonymous := c.Slot == "" && (c.Name == defaultName || c.Name == "")
	counted := slices.ContainsFunc(m.next.Strangers, func(s protocol.Stranger) bool { return s.PID == 0 })
	mistakable := slices.ContainsFunc(m.next.Strangers, func(s protocol.Stranger) bool { return s.Gone && resembles(s.Connection, c) })
	return best.when(unknown && anonymous && (!m.census.taken && !counted || mistakable) && m.isNew(c) && m.couldBe(i, c) && !c.neverPromoted)
}

// findStrangers gives each its connection, and drops those that have come back as never promoted.
func (m *matching) findStrangers() {
	var strangers []protocol.Stranger
	for _, s := range m.next.Strangers {
		c := m.take(func(c *pulse) fit {
			switch {
			case c.Connection == s.Connection:
				return best
			case s.Untraceable, m.isStrange(c):
				return unfit
			case declared(c.Name):
				renamed := c.Slot == "" && c.Name == s.Name+"_"+origin.NeverPromotedName
				return poor.when(m.isNew(c) && s.PID != 0 && s.Slot == c.Slot && (c.Slot != "" || renamed))
			}
			// It may have been guessed wrongly which of two like connections a member has left behind.
			return fair.when(!c.neverPromoted && (resembles(s.Connection, c) || s.PID == 0) && (m.isNew(c) || !s.Gone && c.Slot == ""))
		})
		switch {
		case c == nil:
			late := s.Name == defaultName && s.Slot == "" && m.now.Sub(m.census.wholeAt) > returnLimit
			strangers = append(strangers, protocol.Stranger{Connection: s.Connection, Gone: true, Untraceable: s.Untraceable || late})
		case declared(c.Name):
			m.next.Others = append(m.next.Others, c.Connection)
		default:
			c.prompt = c.prompt || s.Prompt && c.Connection == s.Connection
			strangers = append(strangers, protocol.Stranger{Connection: c.Connection, Gone: c.silent || s.Gone && !c.lively(), Prompt: c.prompt})
		}
	}
	m.next.Strangers = strangers
}

// declared reports whether a standby's name says that it is never promoted.
func declared(name string) bool { return strings.Contains(name, origin.NeverPromotedName) }

// excused reports whether a connection that nobody has taken is no stranger's.
func (m *matching) excused(c *pulse, primary int) bool {
	if declared(c.Name) {
		return true
	}
	// A clone has the name of the member that it was copied from. So a name excuses only what that member may have left behind.
	lingers := m.now.Sub(c.watchedAt) < lingerLimit
	for i, member := range m.shard.Members {
		if member.Named(c.Name) && !c.neverPromoted && m.slotAgrees(i, c) && lingers && (i != primary || m.wasSeated(c) || m.wasOther(c)) {
			return true
		}
	}
	former := slices.IndexFunc(m.last.Seats, func(s protocol.Seat) bool { return s.Connection == c.Connection })
	switch {
	case former < 0 && !m.wasOther(c):
		return false
	case c.Slot != "":
		return !c.moved && (former < 0 || !m.last.Seats[former].Guessed)
	}
	// A guess for a member that was never seen to follow is void once that has turned out to use another name.
	void := former >= 0 && m.last.Seats[former].Receiver <= 0
	return lingers && slices.ContainsFunc(m.next.Seats, func(s protocol.Seat) bool { return s.Name == c.Name || s.Guessed && !void })
}
