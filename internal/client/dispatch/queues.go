package dispatch

// Moving whole clients (balance.go) is too slow and too coarse for a tier that is nearly full:
//
//  1. A node dies, and two of its clients pick the same survivor, which now has more than it can serve.
//  2. Its replies are late within 50 ms, and stay so until a client moves, a second or more later.
//  3. That client then overloads another node, although the tier as a whole has room.
//
// So where a queue is likely, each turn's reads go to whichever of the first few nodes owes this client the fewest
// replies. They go together, and so take no more packets. journal/losing-a-node.md has the trials.

// queuesFrom is the share of its time from which a busy node may have a queue. Below it, replies that are owed are taken to be in the network.
const queuesFrom = 0.6

func (n *node) busy() float64 { return float64(n.load.BusyPercent) / 100 }

// mayQueue reports whether a read might wait at a connection's node, and could go to another with all of its turn.
func (d *Dispatcher) mayQueue(v *view, c *conn) bool {
	if c.backlog() == 0 || len(v.groups) == 0 {
		return false
	}
	// When home fails its other clients move too, which no node's figures show yet.
	home := v.groups[0].nodes
	return len(home) == 1 && (c.node.busy() >= queuesFrom || d.health(home[0]) != healthy)
}

// hasShorterQueue reports whether a read should go to a standby for that reason. Like a client, it goes further away only from a crowded node.
func (d *Dispatcher) hasShorterQueue(v *view, standby, from *conn) bool {
	nearEnough := standby.node.distance <= from.node.distance || from.node.busy() >= crowded
	shorter := standby.backlog() < from.backlog() && standby.window.load() <= from.window.load()
	return nearEnough && shorter && d.mayQueue(v, from)
}
