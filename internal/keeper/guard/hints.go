package guard

import (
	"slices"

	"github.com/freshet/freshet/internal/keeper/feed"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// A fill goes where it will be read. Besides its askers, that is:
//
//   - Nobody, if they had the row, and only their own feed is late. Otherwise that feed would fill the network with rows that every node has, and stay late.
//   - The slot's homes alone, if one reader wanted it once, as with most fills of a warm cache.
//   - Otherwise every holder, but for those whose link is congested. Of those, only the first home gets it.
//
// A holder that is left without the row gets a hint, which is the key alone. If it misses the key later it asks the homes,
// and so the origin is still read once. See journal/where-a-fill-goes.md.

// With fewer than fewestHinted holders, hints would save next to nothing, and make some reads wait.
const fewestHinted = 2*placement.Homes + 1

// narrow distributes a fill by those rules, and reports whether it could.
func (gd *Guard) narrow(now clock.Instant, g *grant, slot keyspace.Slot) bool {
	d := g.demand
	homes, ok := gd.homesOf(slot)
	if !ok || d.weight == 0 {
		return false
	}
	// Under a late stream every holder needs the fill's own proof, which no copy has. Permits are short in a cold start, when every node will soon want the row.
	late, warming := gd.stream.Late(now), gd.rights.budget.Busy && !d.background
	once := d.first && len(d.askers) == 1 && !warming
	forAll, forHomes := late || (!once && !d.held), !d.held
	for _, n := range gd.nodes.All() {
		keepsUp := !n.Congested() && !n.Backlogged()
		isHome := n.ID() == homes[0] || (slices.Contains(homes[:], n.ID()) && !n.Congested())
		switch {
		case d.askedBy(n):
			gd.sendResult(n, g)
		case !n.Holds(slot):
		case forAll && keepsUp, forHomes && isHome:
			gd.sendResult(n, g)
		default:
			d.narrowed = true
		}
	}
	if d.narrowed && !d.held {
		gd.hints = append(gd.hints, d.key)
		if len(g.fill.Row) > unheardLingerBytes {
			gd.sendHints() // The result will not linger until the next Sweep.
		}
	}
	return true
}

// homesOf returns a slot's homes, unless it has few holders, or one that takes no hints.
func (gd *Guard) homesOf(slot keyspace.Slot) (homes [placement.Homes]placement.NodeID, ok bool) {
	m := gd.config.Map
	older := func(n *feed.Node) bool { return n.Holds(slot) && !n.Shares() }
	if m == nil || m.Copies() < fewestHinted || slices.ContainsFunc(gd.nodes.All(), older) {
		return homes, false
	}
	for i := range homes {
		homes[i] = m.Nodes[m.Serving(slot)[i]].ID
	}
	return homes, true
}

// sendHints tells all nodes of the fills that have been narrowed. Until it has, their results linger for any node that asks.
func (gd *Guard) sendHints() {
	if len(gd.hints) == 0 {
		return
	}
	hints := &protocol.Hints{Keys: gd.hints}
	for _, n := range gd.nodes.All() {
		if n.Shares() {
			gd.nodes.Send(n, protocol.Message{Hints: hints, Unawaited: true})
		}
	}
	gd.hints = nil
}
