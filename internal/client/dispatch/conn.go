package dispatch

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/wire"
)

const (
	pingEvery = 250 * time.Millisecond
	// giveUpAfter is the silence that closes a connection. After a partition a new one works at
	// once, where the old one would wait out TCP's backoff.
	giveUpAfter = time.Second
	// maxOutBytes stops one turn of the loop from queueing more than a link would accept.
	maxOutBytes = 8 << 20
)

// conn is a link, and what has been asked on it.
type conn struct {
	*link.Link
	node     *node
	receiver receiver
	// polled says that the loop reads the link. Only the loop touches it.
	polled bool
	// out holds frames for the loop to write, and writing those that it is writing.
	out, writing []byte

	// gets is indexed by id. An id is reused only after its answer, even if the call ended long
	// before: otherwise a late answer would be taken for that of another key.
	gets []get
	free []wire.ID

	// While owed is set, the node has sent nothing since asked, by the awake clock.
	asked instant
	owed  bool
	// pinged is when the unanswered ping was sent, by the real clock, or zero.
	pinged, nextPing instant
	// roundTrip follows the lowest recent ping times: the network's share, without queueing.
	roundTrip time.Duration
	// behind caches Link.Behind for the sweep at behindAt.
	behind   bool
	behindAt instant
}

type get struct {
	call *call // nil once the call has ended
	open bool
}

func (c *conn) open(call *call) wire.ID {
	if len(c.free) == 0 {
		c.free, c.gets = append(c.free, wire.ID(len(c.gets))), append(c.gets, get{})
	}
	id := c.free[len(c.free)-1]
	c.free, c.gets[id] = c.free[:len(c.free)-1], get{call: call, open: true}
	return id
}

func (c *conn) abandon(id wire.ID) { c.gets[id].call = nil }

// caller returns the call that waits for a get, if any.
func (c *conn) caller(id wire.ID) *call {
	if uint(id) >= uint(len(c.gets)) {
		return nil
	}
	return c.gets[id].call
}

// settle frees the id of an answered get, and reports whether there was such a get.
func (c *conn) settle(id wire.ID) bool {
	if uint(id) >= uint(len(c.gets)) || !c.gets[id].open {
		return false
	}
	c.free, c.gets[id] = append(c.free, id), get{}
	return true
}

// expect notes that the node owes a reply.
func (c *conn) expect(awake instant) {
	if !c.owed {
		c.owed, c.asked = true, awake
	}
}

func (c *conn) silence(awake instant) time.Duration {
	if !c.owed {
		return 0
	}
	return awake - c.asked
}

func (c *conn) isBehind(now instant) bool {
	if c.behindAt != now {
		c.behind, c.behindAt = c.Behind(), now
	}
	return c.behind
}

func (c *conn) ponged(now instant) {
	if c.pinged == 0 {
		return
	}
	// One slow ping must not make hedges late, so the estimate rises only by small steps.
	c.roundTrip = min(now-c.pinged, c.roundTrip+c.roundTrip/4+50*time.Microsecond)
	c.pinged = 0
}

// watch pings a connection, and closes it if it is beyond hope.
func (d *Dispatcher) watch(c *conn) {
	unanswered := len(c.gets) - len(c.free)
	if c.silence(d.awake) > giveUpAfter && !c.isBehind(d.now) || unanswered > 4*d.options.MaxReads {
		c.Close()
	}
	if c.pinged == 0 && d.now >= c.nextPing {
		c.out = wire.AppendEmpty(c.out, wire.KindPing)
		c.pinged, c.nextPing = d.now, d.now+pingEvery
	}
	if c.pinged != 0 {
		c.expect(d.awake)
	}
}

// drop forgets a connection that has ended, and sends its reads elsewhere.
func (d *Dispatcher) drop(c *conn) {
	d.conns = slices.DeleteFunc(d.conns, func(other *conn) bool { return other == c })
	if n := c.node; n.bulk == c {
		n.bulk = nil
	} else {
		n.main = nil
		if n.bulk != nil {
			n.bulk.Close()
		}
		d.rankViews()
	}
	for _, get := range c.gets {
		if get.call != nil {
			this, other := get.call.on(c)
			*this = attempt{}
			if other.conn == nil && d.route(get.call, silent) {
				d.stats.Retries++
			}
		}
	}
}
