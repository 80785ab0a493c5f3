package proof

import (
	"slices"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

// A replica that is taken off the list while it runs becomes a stranger, but only once its connection has had its time to be
// tied, since it may be listed under another name or URL. It is watched meanwhile, so that it cannot leave unnoticed.

// noteRemoved takes the connections that this keeper is shown, and that may be of a member which only its predecessor had.
func (l *Ledger) noteRemoved() {
	c, ids := &l.census, l.memberIDs()
	told := &c.inherited
	if told.System != l.history.System {
		return
	}
	for was, seat := range told.Seats {
		if seat.Away || slices.Contains(ids, told.Members[was]) {
			continue
		}
		for _, other := range told.Seats {
			p := l.lastShown(other.Connection)
			if p != nil && !p.neverPromoted && (other == seat || seat.Pooled && other.Pooled) && !slices.ContainsFunc(c.removed, p.Is) {
				c.removed = append(c.removed, p.Connection)
			}
		}
	}
}

// relisted reports whether all the former members that may have made a connection have answered under another name or URL.
func (l *Ledger) relisted(conn protocol.Connection) (found bool) {
	told, ids := &l.census.inherited, l.memberIDs()
	pooled := slices.ContainsFunc(told.Seats, func(s protocol.Seat) bool { return s.Pooled && s.Is(conn) })
	for was, seat := range told.Seats {
		if mayOwn := seat.Is(conn) || pooled && seat.Pooled; !mayOwn || slices.Contains(ids, told.Members[was]) {
			continue
		}
		if found = l.hasAnswered(seat.ReceiverBooted); !found {
			return false
		}
	}
	return found
}

// hasAnswered reports whether the server that started then gave some member's last answer.
func (l *Ledger) hasAnswered(booted origin.ServerTime) bool {
	for i := range l.members {
		if booted != 0 && l.members[i].attachment.receiver.booted == booted {
			return true
		}
	}
	return false
}

// noteOutrun takes the next census to be inherited. The other keeper has the old list for a while longer, and shows a later
// timeline if a removed member was promoted before this one's first probe.
func (l *Ledger) noteOutrun(next protocol.Census) {
	c, ids := &l.census, l.memberIDs()
	told := &c.inherited
	if next.System != told.System || next.Timeline <= told.Timeline || told.Recalled {
		return
	}
	for was, seat := range told.Seats {
		if id := told.Members[was]; !seat.Away && seat.PID != 0 && !slices.Contains(ids, id) && slices.Contains(next.Members, id) {
			c.outrun, c.outrunOn = seat.Connection, told.Timeline
		}
	}
}

// watchRemoved enrols those that have ended before they were tied.
func (l *Ledger) watchRemoved(last protocol.Roll) {
	c := &l.census
	if c.outrunOn == l.history.Timeline && !last.Clears(c.outrun) && !c.roll.Has(c.outrun) {
		c.roll.Strangers = append(slices.Clip(c.roll.Strangers), protocol.Stranger{Connection: c.outrun, Gone: true})
	}
	if c.taken || last.Clears(c.outrun) {
		c.outrunOn = 0
	}
	c.removed = slices.DeleteFunc(c.removed, func(conn protocol.Connection) bool {
		if l.relisted(conn) {
			return true
		}
		p := l.lastShown(conn)
		if i := slices.IndexFunc(l.shard.Members, func(m config.Member) bool { return m.Named(conn.Name) }); p == nil && i >= 0 && !l.attached(i) {
			return true // Its URL has changed, as before a restart on another port.
		}
		if p == nil && !last.Clears(conn) && !c.roll.Has(conn) {
			c.roll.Strangers = append(slices.Clip(c.roll.Strangers), protocol.Stranger{Connection: conn, Gone: true})
		}
		// Until the roll is this keeper's own, it is made afresh at each answer.
		return last.Clears(conn) || c.taken && (p == nil || l.now.Sub(p.shownAt) > 2*censusSteady)
	})
}
