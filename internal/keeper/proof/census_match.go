package proof

import (
	"cmp"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
)

// A receiver makes one connection, and shows only once it has. So if some receivers can have made only as many
// connections as they are, those are all members'. They are then tied, for as long as the members show those receivers.
// Nothing is guessed: any other connection is a stranger's, and no later one stands in for it.

// mostEnded bounds the roll while a stranger keeps reconnecting. One that has ended is enough for a refusal.
const mostEnded = 16

// mostExcluded bounds it while a member keeps restarting. The present runs are noted again and again.
const mostExcluded = 32

// evidence says why a connection may be a receiver's. Only those with the strongest are candidates.
type evidence int

const (
	noEvidence evidence = iota
	// noSlot is all that there is for a replica that does not use its member's name, and holds no slot.
	noSlot
	// sameName needs no slot, since a connection has its slot only while it streams.
	sameName
	sameSlot
)

// claim is a receiver without a tie, and the connections that it can have made.
type claim struct {
	member     int
	evidence   evidence
	candidates []*pulse
}

// matching makes a roll from the last.
type matching struct {
	*Ledger
	protocol.Roll
	// shown are the connections of the members that answer, which all have since the instant at.
	shown []*pulse
	at    clock.Instant
}

func (l *Ledger) match(last protocol.Roll) protocol.Roll {
	m := matching{Ledger: l, Roll: last.Clone()}
	m.shown, m.at = l.connections()
	m.followConnections()
	for m.tie() {
	}
	m.enrol()
	m.keepCleared(last)
	return m.Roll
}

// followConnections brings what the roll has up to date.
func (m *matching) followConnections() {
	for i := range m.Seats {
		if seat := &m.Seats[i]; seat.PID != 0 && m.attached(i) && !m.seated(i) {
			m.vacate(i)
		}
		seat := &m.Seats[i]
		if seat.Away = !m.follows(i); seat.PID != 0 && !m.attached(i) && m.seated(i) {
			seat.LastHeard = m.members[i].attachment.clock
		}
	}
	m.Others = slices.DeleteFunc(m.Others, func(c protocol.Connection) bool { return m.census.taken && m.lastShown(c) == nil })
	endedOrAlive := func(c protocol.Connection) bool {
		p := m.lastShown(c)
		return p == nil && m.census.taken || p != nil && p.moved
	}
	m.Left, m.Waived = slices.DeleteFunc(m.Left, endedOrAlive), slices.DeleteFunc(m.Waived, endedOrAlive)
	for _, c := range m.shown {
		if c.backup && !m.Ties(c.Connection) {
			m.Others = append(m.Others, c.Connection)
			m.dismiss(c)
		}
	}
	for k := range m.Strangers {
		s := &m.Strangers[k]
		c := findPulse(m.shown, s.Connection)
		s.Gone = c == nil || c.silent || s.Gone && !c.lively()
	}
	ended := 0
	m.Strangers = slices.DeleteFunc(m.Strangers, func(s protocol.Stranger) bool {
		if !m.census.taken || m.lastShown(s.Connection) != nil {
			return false
		}
		ended++
		return ended > mostEnded
	})
}

// vacate ends the tie of a receiver that its member no longer shows. The connection may linger, or be that of a
// server which the member's address has left.
func (m *matching) vacate(i int) {
	seat, a := m.Seats[i], &m.members[i].attachment
	// An earlier keeper may have been the last to hear that server.
	another := a.receiver.booted != seat.ReceiverBooted && a.receiver.booted < seat.LastHeard && (seat.Slot == "" || !m.fellSilent(i))
	m.Seats[i] = protocol.Seat{Connection: protocol.Connection{Name: seat.Name, Slot: seat.Slot}}
	from := m.now
	switch alive := another || a.displaced != 0 && a.displaced == seat.ReceiverBooted; {
	case alive && seat.Pooled:
		splitPools(&m.Roll)
	case alive:
	case seat.Pooled:
		m.Others = append(m.Others, seat.Connection)
	default:
		m.Left, from = append(m.Left, seat.Connection), from.Add(censusSteady) // Its last confirmation may be on the way.
	}
	if p := m.lastShown(seat.Connection); p != nil {
		p.watchFrom(from)
	}
}

func (m *matching) stranger(c *pulse) int {
	return slices.IndexFunc(m.Strangers, func(s protocol.Stranger) bool { return s.Is(c.Connection) })
}

func (m *matching) dismiss(c *pulse) {
	m.Strangers = slices.DeleteFunc(m.Strangers, func(s protocol.Stranger) bool { return s.Is(c.Connection) })
}

// seated reports whether a member last showed the receiver of its seat.
func (m *matching) seated(i int) bool {
	return m.members[i].attachment.receiver == process{m.Seats[i].Receiver, m.Seats[i].ReceiverBooted}
}

// seeking reports whether a member has a receiver without a tie.
func (m *matching) seeking(i int) bool { return m.follows(i) && !m.seated(i) }

func (m *matching) evidence(i int, c *pulse) evidence {
	a, k := &m.members[i].attachment, m.stranger(c)
	switch {
	case m.Ties(c.Connection), c.absentAt > a.receiverAt.Add(listLag), k >= 0 && slices.Contains(m.Strangers[k].Not, m.runID(i)):
	case c.Slot != "":
		if c.Slot == a.slot {
			return sameSlot
		}
	case c.tool():
	case m.shard.Members[i].Named(c.Name):
		return sameName
	case c.neverPromoted:
	case a.slot == "", a.timeline < m.history.Timeline: // A sender lets go of its slot at the end of an old timeline.
		return noSlot
	}
	return noEvidence
}

// claims lists the receivers whose connections must be among those shown: each was there before all members
// last listed theirs, and still there after the last one ended. Those with the best evidence come first.
func (m *matching) claims() (claims []claim) {
	// A receiver can outlast its connection, so one that has ended is a candidate too.
	connections := slices.Clip(m.shown)
	for _, s := range m.Strangers {
		if s.PID != 0 && findPulse(m.shown, s.Connection) == nil {
			connections = append(connections, &pulse{Connection: s.Connection})
		}
	}
	for i := range m.members {
		if a := &m.members[i].attachment; !m.seeking(i) || m.at < a.receiverAt.Add(listLag) || a.sent < m.census.endedAt {
			continue
		}
		next := claim{member: i, evidence: noSlot}
		for _, c := range connections {
			if e := m.evidence(i, c); e > next.evidence {
				next.evidence, next.candidates = e, []*pulse{c}
			} else if e == next.evidence {
				next.candidates = append(next.candidates, c)
			}
		}
		if len(next.candidates) > 0 {
			claims = append(claims, next)
		}
	}
	slices.SortStableFunc(claims, func(x, y claim) int {
		return cmp.Or(cmp.Compare(y.evidence, x.evidence), cmp.Compare(len(x.candidates), len(y.candidates)))
	})
	return claims
}

// tie seats the first connections that are all members', and reports whether there were any.
func (m *matching) tie() bool {
	claims := m.claims()
	for _, first := range claims {
		group := slices.DeleteFunc(slices.Clone(claims), func(other claim) bool {
			return slices.ContainsFunc(other.candidates, func(c *pulse) bool { return !slices.Contains(first.candidates, c) })
		})
		ended := slices.ContainsFunc(first.candidates, func(c *pulse) bool { return !slices.Contains(m.shown, c) })
		if ended || len(group) < len(first.candidates) || !m.direct(group, first.candidates) {
			continue
		}
		for k, c := range first.candidates {
			seat, receiver := &m.Seats[group[k].member], m.members[group[k].member].attachment.receiver
			*seat = protocol.Seat{Connection: c.Connection, Receiver: receiver.pid, ReceiverBooted: receiver.booted, Pooled: len(first.candidates) > 1}
			m.dismiss(c)
		}
		return true
	}
	return false
}

// direct reports whether the receivers of some claims made connections that are shown. One that follows a standby which
// does not answer has not. So where there is such a standby, each candidate must have a receiver's slot,
// its member's name or its default name.
func (m *matching) direct(group []claim, candidates []*pulse) bool {
	unnamed := slices.Clone(candidates)
	for _, claim := range group {
		a := &m.members[claim.member].attachment
		if k := slices.IndexFunc(unnamed, func(c *pulse) bool {
			return slices.Contains(claim.candidates, c) && (claim.evidence > noSlot || a.slot == "" && c.Name == a.defaultName)
		}); k >= 0 {
			unnamed = slices.Delete(unnamed, k, k+1)
		}
	}
	mayRelay := func(c *pulse) bool {
		if owner := slices.IndexFunc(m.Seats, func(s protocol.Seat) bool { return s.Is(c.Connection) }); owner >= 0 {
			return !m.attached(owner)
		}
		return !c.tool() && !m.Ties(c.Connection) && !slices.Contains(candidates, c)
	}
	return len(unnamed) == 0 || !slices.ContainsFunc(m.shown, mayRelay)
}

// enrol makes a stranger of each connection that has had its time to be tied, and notes whose it cannot be.
func (m *matching) enrol() {
	for _, c := range m.shown {
		due := c.shownAt.Add(censusSteady)
		if m.at < due || c.neverPromoted || m.Ties(c.Connection) || slices.ContainsFunc(m.Waived, c.Is) || m.awaitsMember(c) {
			continue
		}
		k := m.stranger(c)
		if k < 0 {
			// A record that only counts strangers leaves them blank, for the first census to fill in.
			if k = slices.IndexFunc(m.Strangers, func(s protocol.Stranger) bool { return s.PID == 0 && !m.census.taken }); k < 0 {
				k, m.Strangers = len(m.Strangers), append(m.Strangers, protocol.Stranger{})
			}
			m.Strangers[k] = protocol.Stranger{Connection: c.Connection, Gone: c.silent}
		}
		s := &m.Strangers[k]
		for i := range m.members {
			a, id := &m.members[i].attachment, m.runID(i)
			if (a.priorAt >= due || m.attached(i) && !m.seeking(i)) && !slices.Contains(s.Not, id) {
				s.Not = append(slices.Clip(s.Not[max(0, len(s.Not)-mostExcluded):]), id)
			}
		}
	}
}

// awaitsMember reports whether a connection has the name and the slot of a member that has yet to say if it is its own.
// A slot serves one standby, but any clone may have the name, so without a slot the member must answer soon.
func (m *matching) awaitsMember(c *pulse) bool {
	for i, member := range m.shard.Members {
		a, seat := &m.members[i].attachment, &m.Seats[i]
		if m.attached(i) && a.sent.Sub(a.attachedAt) >= censusSteady {
			continue
		}
		slots := []string{a.slot, seat.Slot, slotNamedFor(member)}
		if c.Slot != "" && slices.Contains(slots, c.Slot) && (member.Named(c.Name) || c.Name == seat.Name) ||
			cmp.Or(c.Slot, a.slot, seat.Slot) == "" && member.Named(c.Name) && m.now.Sub(c.shownAt) < nameGrace {
			return true
		}
	}
	return false
}

// slotNamedFor spells a member's name as a slot's can be, as Patroni does.
func slotNamedFor(member config.Member) string {
	return slotSpelling.Replace(strings.ToLower(member.Name))
}

var slotSpelling = strings.NewReplacer("-", "_", ".", "_")
