package dispatch

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
)

const (
	// A connection is pinged every pingEvery, or every idlePingEvery if it has carried no get since the last.
	pingEvery     = 250 * time.Millisecond
	idlePingEvery = 2 * time.Second
	// A node on probation is pinged at each upkeep.
	probationPingEvery = upkeepEvery / 2
	// giveUpAfter is the silence that closes a connection. After a partition a new one works at
	// once, where the old one would wait out TCP's backoff.
	giveUpAfter = time.Second
	// maxOutBytes stops one turn from queueing more than a link would accept.
	maxOutBytes = 8 << 20
)

// conn is a link, and what has been asked on it.
type conn struct {
	*link.Link
	node *node
	// out holds frames for the next turn, and writing those of the last, while unwritten is set.
	out, writing []byte
	unwritten    atomic.Bool
	// gathered counts the gets in out, and lastGet is the last of them.
	gathered int
	lastGet  wire.ID
	// unansweredWrites counts the writes whose last get has had no reply.
	unansweredWrites int

	// gets is indexed by id. An id is reused only after its answer, even if the call ended long
	// before: otherwise a late answer would be taken for that of another key.
	gets   []get
	free   []wire.ID
	window window
	// types is what the node has last said of each table's rows.
	types tableTypes
	// split has the shards that it has last said to have two primaries.
	split []keyspace.Shard
	// primaries are those that it has last said it follows.
	primaries map[keyspace.Shard]token.Primary
	// used says that since the last ping there has been a get, or one that might have come here.
	used bool

	// While owed is set, the node has sent nothing since asked, by the awake clock.
	asked instant
	owed  bool
	// overtaken is when, in that silence, another node first answered one of its gets, or zero.
	overtaken instant
	// heard is when, by the awake clock, it was last seen to have sent any byte.
	heard instant
	// pinged is when the unanswered ping was sent, by the real clock, or zero.
	pinged, lastPing instant
	// pingedSilent says that the node was silent then, or on probation.
	pingedSilent bool
	// arrived is when, by the node's clock, it got the requests that it is now replying to.
	arrived clock.Instant
	sampled bool
	// wallSent is when the node sent its first reply, were both wall clocks right, or zero.
	wallSent instant
	// roundTrip follows the lowest recent ping times: the network's share, without queueing.
	roundTrip time.Duration
	// took is how long the last two replies took, to gets or pings.
	took [2]time.Duration
	// behind caches Link.Behind for the sweep at behindAt.
	behind   bool
	behindAt instant
}

type get struct {
	call          *call   // nil once the call has ended
	key           string  // set then
	sent          instant // by the awake clock
	open, replied bool
	// endsWrite says that it was the last get of a write.
	endsWrite bool
}

func (c *conn) open(call *call, awake instant) wire.ID {
	if len(c.free) == 0 {
		c.free, c.gets = append(c.free, wire.ID(len(c.gets))), append(c.gets, get{})
	}
	id := c.free[len(c.free)-1]
	c.free = c.free[:len(c.free)-1]
	g := &c.gets[id] // which is zero while it is free
	g.call, g.sent, g.open = call, awake, true
	c.window.inFlight++
	c.gathered++
	c.lastGet, c.used = id, true
	return id
}

// takeOut moves the next turn's frames to writing.
func (c *conn) takeOut() {
	if c.gathered > 0 && c.gets[c.lastGet].open && !c.gets[c.lastGet].replied {
		c.gets[c.lastGet].endsWrite = true
		c.unansweredWrites++
	}
	c.writing, c.out, c.gathered = c.out, c.writing[:0], 0
}

// backlog counts the gets of earlier turns that have had no reply. It is the same for all reads of a turn.
func (c *conn) backlog() int { return c.window.inFlight - c.gathered }

func (c *conn) abandon(id wire.ID) {
	if g := &c.gets[id]; g.call != nil {
		g.call, g.key = nil, g.call.key
	}
}

// caller returns the call that waits for a get, if any.
func (c *conn) caller(id wire.ID) *call {
	if uint(id) >= uint(len(c.gets)) {
		return nil
	}
	return c.gets[id].call
}

// noteReply takes a get out of the window, and reports whether there is such a get.
func (c *conn) noteReply(id wire.ID, awake instant) bool {
	if uint(id) >= uint(len(c.gets)) || !c.gets[id].open {
		return false
	}
	if g := &c.gets[id]; !g.replied {
		g.replied = true
		c.window.replied(awake - g.sent)
		if g.endsWrite {
			c.unansweredWrites--
		}
	}
	return true
}

// settle frees the id of an answered get.
func (c *conn) settle(id wire.ID) {
	c.gets[id] = get{}
	c.free = append(c.free, id)
}

// expect notes that the node owes a reply.
func (c *conn) expect(awake instant) {
	if !c.owed {
		c.owed, c.asked, c.overtaken = true, awake, 0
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
	return c.behind || c.unwritten.Load()
}

func (c *conn) ponged(now instant) {
	if c.pinged == 0 {
		return
	}
	// One slow ping must not make hedges late, so the estimate rises only by small steps. A silent node's
	// raises it not at all: one that stalls again and again would soon never count as silent.
	most := c.roundTrip
	if !c.pingedSilent {
		most += c.roundTrip/4 + 50*time.Microsecond
	}
	c.roundTrip = min(now-c.pinged, most)
	c.sampleSkew(c.pinged)
	c.pinged = 0
}

func (c *conn) noteDelay(took time.Duration) { c.took = [2]time.Duration{took, c.took[0]} }

// sampleSkew compares clocks at the first reply to a request.
func (c *conn) sampleSkew(sent instant) {
	if c.arrived == 0 {
		return
	}
	if !c.sampled {
		c.sampled = true
		if c.node.skew.reconnect(sent, c.arrived); c.wallSent != 0 {
			c.node.skew.meet(c.arrived, sent-c.wallSent)
		}
	}
	c.node.skew.sample(sent, c.arrived)
}

// watch pings a connection, and closes it if it is beyond hope.
func (d *Dispatcher) watch(c *conn) {
	unanswered := len(c.gets) - len(c.free)
	if c.Heard() {
		c.heard = d.awake
	}
	silence := min(c.silence(d.awake), d.awake-c.heard)
	hopeless := silence > giveUpAfter && !c.isBehind(d.now)
	if hopeless || unanswered > 4*d.options.MaxReads || (silence > upkeepEvery && c.Ended()) {
		c.Close()
	}
	d.judgeSilence(c)
	pause := idlePingEvery
	if c == c.node.main && d.onProbation(c.node) {
		pause = probationPingEvery
	} else if c.used || c.node.silent {
		pause = pingEvery
	}
	// Idle connections are all pinged in one upkeep, so that their replies share this process's wake-ups.
	if c.lastPing == 0 || d.now/pause > c.lastPing/pause {
		d.ping(c)
	}
	if c.pinged != 0 {
		c.expect(d.awake)
	}
}

// ping does nothing while the last one is unanswered.
func (d *Dispatcher) ping(c *conn) {
	if c.pinged != 0 {
		return
	}
	c.out = wire.AppendPing(c.out, c.node.shed)
	c.pinged, c.lastPing, c.used, c.node.shed = d.now, d.now, false, 0
	c.pingedSilent = c.node.silent || d.onProbation(c.node)
	d.unsent.Store(true)
}

// drop forgets a connection that has ended, and sends its reads elsewhere.
func (d *Dispatcher) drop(c *conn, out *endings) {
	d.conns = slices.DeleteFunc(d.conns, func(other *conn) bool { return other == c })
	if d.train == c {
		d.train = nil
	}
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
			if other.conn == nil && d.place(get.call, out) {
				d.stats.Retries++
			}
		}
	}
	for c.window.first != nil {
		d.place(c.window.first, out)
	}
}
