package dispatch

import (
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
)

const (
	// retryAfter is the pause after every holder has declined a read, or none was connected.
	retryAfter = 2 * time.Millisecond
	// Keys whose rows were over bigRowBytes use a node's second connection, so that they do not
	// hold up small rows. At most maxBigKeys are remembered.
	bigRowBytes   = 64 << 10
	maxBigKeys    = 4096
	maxUsualDelay = 100 * time.Millisecond
	// bulkPatience is added to the hedging delay on that connection.
	bulkPatience = 100 * time.Millisecond
)

func (d *Dispatcher) admit(r *query, out *endings) {
	c := d.newCall(r)
	d.stats.Reads++
	d.slowHedges.earn()
	d.secondOpinions.earn()
	look := min(d.now+min(d.options.HedgeAfter, firstLook), c.deadline)
	c.place, d.calls, d.nextSweep = len(d.calls), append(d.calls, watched{c, look}), min(d.nextSweep, look)
	switch {
	case len(d.calls) > d.options.MaxReads:
		d.end(out, ending{call: c, err: ErrOverloaded})
	case d.now >= c.deadline:
		d.end(out, ending{call: c, err: d.timeoutError(c)})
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

// choose picks a holder that has not seen the call: the healthiest, and of those the first, unless another
// relieves it. The views of a minority count only if the majority's has no holder to offer.
func (d *Dispatcher) choose(c *call, worst health) (best *conn) {
	_, big := d.bigKeys[c.key]
	for _, v := range d.views {
		bestHealth := worst
		for _, n := range v.holdersOf(c.slot) {
			h := d.health(n)
			if h > bestHealth || c.tried(n) {
				continue
			}
			conn := n.main
			if big && n.bulk != nil {
				conn = n.bulk
			}
			if best == nil || h < bestHealth {
				best, bestHealth = conn, h
			} else if conn.relieves(best) {
				best = conn
			}
			if bestHealth == healthy && best.window.load() == light {
				break
			}
		}
		if best != nil {
			best.node.wantsBulk = best.node.wantsBulk || big
			break
		}
	}
	return best
}

// relieves reports whether a read should go to this connection, rather than to one that it has been offered to.
func (c *conn) relieves(other *conn) bool {
	a, b := &c.window, &other.window
	return a.load() < b.load() || b.load() == full && a.held < b.held
}

func (c *call) tried(n *node) bool {
	on := func(a *attempt) bool { return a.conn != nil && a.conn.node == n }
	return on(&c.attempts[0]) || on(&c.attempts[1]) || c.declined[0] != nil && slices.Contains(c.declined[:], n)
}

func (d *Dispatcher) send(c *call, conn *conn) {
	// The node gives up a little sooner than the client, so that its reason arrives in time.
	left := c.deadline - d.now
	get := wire.Get{
		ID:     conn.open(c, d.awake),
		Mode:   c.Mode,
		Wait:   left - min(left/8, 20*time.Millisecond),
		Key:    readOnly(c.key),
		Token:  readOnly(c.token.Text),
		Lot:    c.lot,
		Behalf: c.Behalf,
	}
	if len(conn.out) == 0 && !d.admitting {
		d.unsent.Store(true)
	}
	conn.out = wire.AppendGet(conn.out, &get)
	conn.expect(d.awake)
	unused, _ := c.on(nil)
	*unused = attempt{conn: conn, id: get.ID, sent: d.awake, left: d.now}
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
