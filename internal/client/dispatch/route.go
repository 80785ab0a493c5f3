package dispatch

import (
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/read"
)

const (
	// retryAfter is the pause after every holder has declined a read, or none was connected.
	retryAfter = 2 * time.Millisecond
	// Keys whose rows were over bigRowBytes use a node's second connection, so that they do not
	// hold up small rows. At most maxBigKeys are remembered.
	bigRowBytes   = 64 << 10
	maxBigKeys    = 4096
	maxUsualDelay = 100 * time.Millisecond
	// A strained node passes reads on to at most maxStandbys others, or as many as the client has reads enough for.
	maxStandbys = 2
	// bulkPatience is added to the hedging delay on that connection.
	bulkPatience = 100 * time.Millisecond
)

func (d *Dispatcher) admit(r *query, out *endings) {
	c := d.newCall(r)
	if !r.repeated {
		d.stats.Reads++
	}
	d.waste.noteRead()
	d.slowHedges.earn(hedgeShare)
	d.heldHedges.earn(hedgeShare)
	d.secondOpinions.earn(refusalShare)
	look := min(d.now+min(d.options.HedgeAfter, firstLook)+min(3*d.usualDelay, maxNeglect), c.deadline)
	c.place, d.calls, d.nextSweep = len(d.calls), append(d.calls, watched{c, look}), min(d.nextSweep, look)
	switch {
	case len(d.calls) > d.options.MaxReads:
		d.end(out, ending{call: c, err: ErrOverloaded})
	case d.now >= c.deadline:
		d.end(out, ending{call: c, err: d.timeoutError(c)})
	case c.Mode >= read.Causal && d.onlyOldNodesHold(c):
		d.end(out, ending{call: c, err: errOldNodes})
	case d.leaders.join(c):
		d.stats.Shared++
	default:
		d.place(c, out)
	}
}

// place finds a node for a call that has none. It reports whether the call was sent.
func (d *Dispatcher) place(c *call, out *endings) bool {
	c.unhold()
	switch conn := d.choose(c, silent); {
	case conn == nil:
		c.due = d.awake + retryAfter
	case conn.window.load() == full:
		d.hold(c, conn, out)
	default:
		d.send(c, conn)
		return true
	}
	return false
}

// route sends a call to one more node, in no worse health than worst, and with room in its window.
// It reports whether there was one.
func (d *Dispatcher) route(c *call, worst health) bool {
	conn := d.choose(c, worst)
	if conn == nil || conn.window.load() == full {
		c.due = d.awake + max(retryAfter, (d.now-c.submitted)/4) // or a backlog's calls would be most of each sweep
		return false
	}
	d.send(c, conn)
	return true
}

// choose picks a holder that has not seen the call. The views of a minority count only if the majority's has none to offer.
func (d *Dispatcher) choose(c *call, worst health) *conn {
	_, big := d.bigKeys[c.key]
	for _, v := range d.views {
		if best := d.chooseAmong(v, c, worst, big); best != nil {
			best.node.wantsBulk = best.node.wantsBulk || big
			return best
		}
	}
	return nil
}

// chooseAmong picks the healthiest holder, and of those the first, unless one of the next few relieves it.
func (d *Dispatcher) chooseAmong(v *view, c *call, worst health, big bool) (best *conn) {
	holders := v.holdersOf(c.slot)
	bestHealth, standbys, most := worst, 0, max(maxStandbys, d.spread.nodes-1)
	divided := min(d.spread.divided(d.now), len(holders))
	if d.near.ID != "" {
		divided = 1 // a local reader's misses must reach its own node
	}
	if far := slices.IndexFunc(holders[:min(divided, len(holders))], func(n *node) bool { return n.distance > holders[0].distance }); far > 0 {
		divided = far
	}
	for i, n := range holders {
		if divided > 1 && i < divided {
			n = holders[(i+int(c.slot))%divided]
		}
		h := d.health(n)
		if h > bestHealth || c.tried(n) || !n.serves(c.Mode) {
			continue
		}
		conn := n.main
		if big && n.bulk != nil {
			conn = n.bulk
		}
		standbys++
		if best == nil || h < bestHealth {
			best, bestHealth, standbys = conn, h, 0
		} else if standbys <= most && (d.relieves(conn, best) || d.hasShorterQueue(v, conn, best)) {
			best = conn
		}
		if bestHealth == healthy && (standbys == most || !d.strained(best) && !d.mayQueue(v, best)) {
			break
		}
	}
	return best
}

func (d *Dispatcher) strained(c *conn) bool { return c.window.load() != light || d.slow(c) }

// slow reports whether a connection's last replies were late, and it owes more. So a slow node still
// gets a few reads, which show when it has recovered.
func (d *Dispatcher) slow(c *conn) bool {
	return c.window.inFlight > 0 && min(c.took[0], c.took[1]) > c.roundTrip+d.options.HedgeAfter
}

// relieves reports whether a read should go to a standby, rather than to the connection that it has been offered to.
//
// Reads that leave home lose their shared packets. If it is the network that is slow, those packets slow it further.
// So the standby must have lately been twice as quick, unless the read would be held, or the client fills packets to several nodes of its zone.
func (d *Dispatcher) relieves(standby, from *conn) bool {
	a, b := &standby.window, &from.window
	switch {
	case !d.strained(from):
		return false
	case b.load() == full:
		return a.load() < full || a.held < b.held
	case d.spread.nodes > 1 && a.load() < b.load() && standby.node.distance <= max(from.node.distance, sameZone):
		return true
	}
	standby.used = true // so that it is pinged often
	return a.load() <= b.load() && 2*max(standby.took[0], standby.took[1]) < min(from.took[0], from.took[1])
}

func (c *call) tried(n *node) bool {
	on := func(a *attempt) bool { return a.conn != nil && a.conn.node == n }
	return on(&c.attempts[0]) || on(&c.attempts[1]) || c.declined[0] != nil && slices.Contains(c.declined[:], n)
}

func (d *Dispatcher) send(c *call, conn *conn) {
	// The node gives up a little sooner than the client, so that its reason arrives in time.
	left := c.deadline - d.now
	// Go builds a literal aside and copies it, and that copy waits for every earlier write to reach the cache.
	var get wire.Get
	get.ID, get.Mode, get.Wait = conn.open(c, d.awake), c.Mode, left-min(left/8, 20*time.Millisecond)
	get.Key, get.Token, get.Lot, get.Behalf = readOnly(c.key), readOnly(c.token.Text), c.lot, c.Behalf
	if len(conn.out) == 0 && !d.admitting {
		d.unsent.Store(true)
	}
	conn.out = wire.AppendGet(conn.out, &get)
	conn.expect(d.awake)
	unused, _ := c.on(nil)
	unused.conn, unused.id, unused.sent, unused.left = conn, get.ID, d.awake, d.now
	c.due = d.awake + d.patience(conn)
}

// patience is how long a get may go unanswered before another node is asked. It grows while all
// replies are slow: every node would otherwise look silent, and every read go to several.
func (d *Dispatcher) patience(c *conn) time.Duration {
	patience := d.options.HedgeAfter + max(c.roundTrip, 3*d.usualDelay)
	if c != c.node.main {
		patience += bulkPatience
	}
	return patience
}

func (d *Dispatcher) noteSize(c *conn, key string, rowBytes int) {
	switch {
	case rowBytes > bigRowBytes && c == c.node.main:
		if len(d.bigKeys) >= maxBigKeys {
			clear(d.bigKeys)
		}
		d.bigKeys[strings.Clone(key)] = struct{}{}
	case rowBytes <= bigRowBytes && c != c.node.main:
		delete(d.bigKeys, key)
	}
}
