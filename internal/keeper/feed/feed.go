package feed

import (
	"time"

	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// feedWindow is how many bytes may be on their way to one node. A slow node gets no more until it says
	// that it has applied them, so nothing queues up for it here.
	feedWindow = 4 * protocol.PollAfterBytes
	// Tick paces the feed that no read waits for.
	Tick = prober.Tick
	// watchedTick takes its place for a node that has watches of the shard. The stream and the probes keep up with that: see journal/watches.md.
	watchedTick = Tick / 2
	// A tick's feed comes after the stream has been read, and waits a little for the probe.
	feedAfterTick, feedPatience = time.Millisecond, 4 * time.Millisecond
)

// Feed answers the nodes' polls, and sends each its part of the log.
type Feed struct {
	alarm  *clock.Alarm
	ledger *proof.Ledger
	prober *prober.Prober
	stream *stream.Reader
	log    *stream.Log
	nodes  *Nodes
	// lookingBack says that the log is being read for some node.
	lookingBack bool
	tickets     tickets
	common      common
}

// Describe returns the parts of a report that are not about the log.
type Describe func(now clock.Instant) (protocol.Health, protocol.GuardState)

// New returns a feed of a stream's log to the nodes that subscribe to that stream.
func New(alarm *clock.Alarm, ledger *proof.Ledger, prober *prober.Prober, stream *stream.Reader, nodes *Nodes) *Feed {
	return &Feed{alarm: alarm, ledger: ledger, prober: prober, stream: stream, log: stream.Log(), nodes: nodes}
}

// Step sends each node the feed that is due, and a report without a feed if it is owed an answer.
func (f *Feed) Step(now clock.Instant, describe Describe) {
	f.nodes.followers, f.nodes.waiting, f.common.known = 0, 0, false
	defer func() { f.nodes.shared, f.nodes.listed = piece{}, listed{} }()
	f.nodes.awaitProbe = false
	f.stepLookbacks()
	f.prober.Tick = Tick
	for _, n := range f.nodes.list {
		f.stepChanged(now, n)
		n.reportDue = n.reportDue || f.dialed(n)
		f.findCommits(now, n)
		for feed := f.nextFeed(now, n); feed != nil || n.reportDue; feed = f.nextFeed(now, n) {
			f.nodes.Send(n, protocol.Message{Report: f.newReport(now, n, feed, describe), Unawaited: !n.reportDue && !n.waits()})
			n.reportDue, n.polled = false, 0
		}
		if n.follows {
			f.nodes.followers++
			f.prober.Tick = min(f.prober.Tick, n.tick())
		}
		if n.need <= n.sent || n.provenAt >= n.needSince || now.Sub(n.needSince) > protocol.Bound {
			n.need, n.position = 0, 0
		}
		if n.waits() {
			f.nodes.waiting++
			f.nodes.awaitProbe = f.nodes.awaitProbe || f.hasStreamed(n)
		}
	}
}

// hasStreamed reports whether the stream may have brought all that some read of a node waits for.
func (f *Feed) hasStreamed(n *Node) bool {
	hasProof := n.need == wal.Never && f.stream.Reached(f.log.Head).At > n.provenAt
	return hasProof || n.position > n.sent
}

func (n *Node) tick() time.Duration {
	if n.watched {
		return watchedTick
	}
	return Tick
}

// nextFeed returns nil unless there is something that the node should hear now.
func (f *Feed) nextFeed(now clock.Instant, n *Node) *protocol.Feed {
	l, state := f.log, n.state(f.log)
	hasAll := state == following && n.sent == l.Checked && !n.reportDue
	if state == listening || state == stranded || hasAll {
		return nil
	}
	due := n.fedAt.Add(-feedAfterTick).Next(n.tick()).Add(feedAfterTick)
	if f.stream.ValidatesSoon() {
		due = due.Add(feedPatience)
	}
	overdue := n.scanned < n.tickEnd && n.tickEnd <= l.Checked
	if state == following && now < due && !n.reportDue && !overdue {
		if len(l.Records) > 0 && n.scanned < min(l.Checked, l.Records[len(l.Records)-1].End) {
			f.alarm.By(due)
		}
		return nil
	}
	p := f.cutPiece(n)
	commits, to, bytes := p.commits, p.to, p.bytes
	n.scanned = to
	awaited := state == awaiting && (to > n.sent || f.stream.Proven().At > n.provenAt && f.stream.Proven().Through <= to)
	if commits == nil && !n.reportDue && !awaited {
		return nil
	}
	feed := &protocol.Feed{Follow: n.follow, From: n.sent, To: to, Commits: commits, Bytes: bytes, Landmark: f.stream.Landmark(to)}
	feed.Listed = f.listCommits(feed.From, feed.To)
	feed.Before, feed.Last = l.LastCommit(feed.From), l.LastCommit(feed.To)
	n.unapplied.take(to, bytes)
	if n.sent = to; to == l.Checked && bytes > 0 && now >= due {
		n.fedAt, n.tickEnd = now, 0
		if f.stream.ValidatesSoon() {
			n.tickEnd = l.Records[len(l.Records)-1].End
		}
	}
	if f.stream.Proven().Through <= to {
		feed.Horizon, n.provenAt = n.arrivals.before(f.stream.Proven().At), f.stream.Proven().At
	}
	return feed
}
