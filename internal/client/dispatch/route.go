package dispatch

import (
	"strings"
	"time"

	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/wire"
)

const (
	// retryAfter is the pause after every holder has declined a read, or none was connected.
	retryAfter = 2 * time.Millisecond
	// A slot with more than hotReads reads in one upkeep interval is spread over both holders.
	hotReads = 200
	// Keys whose rows were over bigRowBytes use a node's second connection, so that they do not
	// hold up small rows. At most maxBigKeys are remembered.
	bigRowBytes = 64 << 10
	maxBigKeys  = 4096
	// bulkPatience is added to the hedging delay on that connection.
	bulkPatience = 100 * time.Millisecond
)

// heat counts each slot's recent reads, and the gets that they needed.
type heat struct {
	slots [keyspace.Slots]struct{ reads, gets uint16 }
	used  bool
}

// read counts one, and returns the slot's count.
func (h *heat) read(slot keyspace.Slot) uint16 {
	h.slots[slot].reads++
	h.used = true
	return h.slots[slot].reads
}

// second counts a get, and reports whether it should go to the slot's second holder.
func (h *heat) second(slot keyspace.Slot) bool {
	h.slots[slot].gets++
	h.used = true
	return h.slots[slot].gets > hotReads && h.slots[slot].gets%2 == 0
}

func (h *heat) cool() {
	if h.used {
		*h = heat{}
	}
}

func (d *Dispatcher) admit(r *read, out *endings) {
	c := d.newCall(r)
	d.stats.Reads++
	d.slowHedges.earn()
	d.pendingHedges.earn()
	if d.heat.read(c.slot) == d.options.FloodReads {
		d.flooded(c.slot)
	}
	c.place, d.calls = len(d.calls), append(d.calls, watched{call: c, look: d.now + sweepEvery/2})
	switch {
	case d.allCalls() > d.options.MaxReads:
		d.end(out, ending{call: c, err: ErrOverloaded})
	case d.now >= c.deadline:
		d.end(out, ending{call: c, err: d.timeoutError(c)})
	case d.leaders.join(c):
		d.stats.Shared++
	default:
		d.route(c, silent)
	}
}

// route sends a call to one more node, in no worse health than worst. It reports whether there
// was one.
func (d *Dispatcher) route(c *call, worst health) bool {
	n := d.choose(c, worst)
	if n == nil {
		c.due = d.awake + retryAfter
		return false
	}
	d.send(c, n)
	return true
}

// choose picks the healthiest holder that has not seen the call. The views of a minority count
// only if the majority's has no holder to offer.
func (d *Dispatcher) choose(c *call, worst health) *node {
	preferSecond := d.heat.second(c.slot)
	for _, v := range d.views {
		var best *node
		bar := worst + 1
		for _, i := range v.placement.Serving(c.slot) {
			n := v.nodes[i]
			if h := d.health(n); (h < bar || h == bar && best != nil && preferSecond) && !c.tried(n) {
				best, bar = n, h
			}
		}
		if best != nil {
			return best
		}
	}
	return nil
}

func (c *call) tried(n *node) bool {
	for i := range placement.Copies {
		if c.declined[i] == n || c.attempts[i].conn != nil && c.attempts[i].conn.node == n {
			return true
		}
	}
	return false
}

func (d *Dispatcher) send(c *call, n *node) {
	conn := n.main
	if _, big := d.bigKeys[c.key]; big {
		if n.wantsBulk = true; n.bulk != nil {
			conn = n.bulk
		}
	}
	// The node gives up a little sooner than the client, so that its reason arrives in time.
	left := c.deadline - d.now
	get := wire.Get{
		ID:    conn.open(c),
		Mode:  c.Mode,
		Fills: conn.MayFill && d.options.Filler != nil && d.fills.allows(d.now),
		Wait:  left - min(left/8, 20*time.Millisecond),
		Key:   readOnly(c.key),
		Token: readOnly(c.token),
	}
	conn.out, d.unsent = wire.AppendGet(conn.out, &get), true
	conn.expect(d.awake)
	unused, _ := c.on(nil)
	*unused = attempt{conn: conn, id: get.ID, sent: d.awake}
	c.due = d.awake + d.patience(conn)
}

// patience is how long a get may go unanswered before another node is asked.
func (d *Dispatcher) patience(c *conn) time.Duration {
	if c != c.node.main {
		return d.options.HedgeAfter + c.roundTrip + bulkPatience
	}
	return d.options.HedgeAfter + c.roundTrip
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
