package proof

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

// AddressHoldsUntil is the latest date that a lone member's proof may have. The address may have moved since
// a new connection last confirmed it, and nodes allow for only so much of that.
func (r *roster) AddressHoldsUntil() clock.Instant {
	return r.members[0].addressAt.Add(protocol.Usable - protocol.UsableAlone)
}

// Address is what shows that a shard's only address stands for the server which answers this keeper.
type Address struct {
	// The server first answered at Heard, and a connection that was made at Dialed led to it.
	Heard, Dialed clock.Instant
	// The keeper has had a believed record of its history since Named, and a read that left at Read confirmed that. Both are zero without one.
	Named, Read clock.Instant
}

// Address reports false if that server is a standby, or is neither the one on record nor a successor that takes writes.
func (l *Leadership) Address() (Address, bool) {
	m := &l.members[0]
	address := Address{Heard: m.firstHeard, Dialed: max(m.firstAsked, m.confirmedAt)}
	if !l.record.Believed() {
		return address, m.Primary
	}
	// A successor that takes writes unnamed is the same server, or was admitted by hand once the old one had stopped.
	// Without the interlock it may be neither, so a read of the record then shows nothing.
	address.Named = l.record.namedAt
	if l.record.Seal != 0 {
		address.Read = l.record.readAt
	}
	successorTakesWrites := m.takesWrites() && m.History.Descends(l.record.History)
	return address, m.leads(l.record.History) || successorTakesWrites
}

// AwaitsDial reports whether a primary may be named only once a new connection has found it as a primary. That concerns an
// address which stands for whichever server leads: a shard's only one, or the one that is named already.
//
//  1. A restarts as a standby, and this keeper connects to it. B is promoted, and takes the address.
//  2. A follows B, and is then split off. It still answers this keeper.
//
// An operator's order names one of several members by itself, so that it works while new connections fail.
func (l *Leadership) AwaitsDial(i int) bool {
	m := &l.members[i]
	mayMove := len(l.members) == 1 || (i == l.named() && !l.record.Ordered)
	return mayMove && m.Primary && i != l.NamedPrimary() && !m.reachedSince(l.record.namedAt)
}
