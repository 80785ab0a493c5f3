package edge

import (
	"net"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/striped"
	"github.com/freshet/freshet/internal/reactor"
)

const (
	// maxLoops bounds the threads on a large machine. One serves over a million pipelined hits a second.
	maxLoops = 16
	// A loop that is awake for more than crowdedShare of the time gets company. The last one retires
	// once the others could have done its work for calmFor, with none busier than calmShare.
	crowdedShare = 0.7
	calmShare    = 0.4
	calmFor      = time.Second
	// lingerTime is how long an idle loop keeps its processor, with which it answers a lone read sooner.
	lingerTime = 100 * time.Millisecond
)

// loops serves clients from as few threads as can keep up, because connections that share a thread share its
// wake-ups. Those threads do nothing else, so that no hit waits for the feed; see journal/hit-loops.md.
// The server's lock guards the fields.
type loops struct {
	// The first active of started take connections.
	started       []*loop
	active, limit int
	// home is the node's loop, if clients do not share it. While it has little to do, they may have one loop past the limit.
	home *loop
	// turn counts the connections dealt out.
	turn int

	balancedAt, neededAt clock.Instant
}

type loop struct {
	*reactor.Loop
	// borrowed says that the loop is the node's.
	borrowed bool
	stripe   striped.Stripe
	input    []byte
	shorts   shorts
	// missed says that a job has been posted, which sends what this round's misses ask of other nodes.
	missed bool
	// wasBusy is Busy at the last balancing.
	wasBusy time.Duration
}

// newLoops leaves one processor to the node's loop and one to its goroutines, since a loop keeps its processor during
// a short sleep. If no other is left, clients share the node's loop.
func newLoops(home *reactor.Loop, processors int) *loops {
	spare := processors - 2
	if spare < 1 && home != nil {
		return &loops{started: []*loop{{Loop: home, borrowed: true, input: make([]byte, readBytes)}}, active: 1, limit: 1}
	}
	p := &loops{limit: min(max(spare, 1), maxLoops)}
	if home != nil && spare < maxLoops {
		p.home = &loop{Loop: home}
	}
	return p
}

// sendMisses has the round's misses leave together, after its hits have.
func (l *loop) sendMisses(s *Server) {
	if !l.missed {
		l.missed = true
		l.Post(func() {
			l.missed = false
			s.options.AfterMisses()
		})
	}
}

// adopt takes a connection over if it can.
func (p *loops) adopt(conn net.Conn, s *connection) (link, bool) {
	conn, layer := unwrap(conn)
	switch conn.(type) {
	case *net.TCPConn, *net.UnixConn:
	default:
		return nil, false
	}
	fd, err := -1, p.activate(max(p.active, 1))
	if err == nil {
		fd, err = reactor.Steal(conn)
	}
	if err != nil {
		s.server.options.Logger.Warn("serving a client outside the epoll loops", "error", err)
		return nil, false
	}
	if layer != nil {
		layer.detach(s)
	}
	return startLoopLink(p.next(), fd, layer, s), true
}

func (p *loops) next() *loop {
	p.turn++
	return p.started[p.turn%p.active]
}

func (p *loops) activate(count int) error {
	for len(p.started) < count {
		l, err := reactor.StartLingering(lingerTime)
		if err != nil {
			return err
		}
		p.started = append(p.started, &loop{Loop: l, stripe: striped.Stripe(len(p.started)), input: make([]byte, readBytes)})
	}
	p.active = count
	return nil
}

// balance fits the number of loops to their work since the last call. It returns that work, as a share of what the most loops could do.
func (p *loops) balance(now clock.Instant, links map[*connection]link) float64 {
	var busiest, total float64
	for _, l := range p.started {
		share := l.busyShare(now.Sub(p.balancedAt))
		total, busiest = total+share, max(busiest, share)
	}
	most := p.most(now.Sub(p.balancedAt))
	p.balancedAt = now

	want := p.active
	switch {
	case busiest > crowdedShare:
		want, p.neededAt = max(p.active, min(2*p.active, len(links))), now
	case total >= calmShare*float64(p.active-1):
		p.neededAt = now
	case now.Sub(p.neededAt) >= calmFor:
		want, p.neededAt = max(1, int(total/calmShare)+1), now
	}
	if want = min(want, most); want != p.active && p.activate(want) == nil {
		p.deal(links)
	}
	return total / float64(p.limit)
}

// busyShare returns how much of the time since its last call the loop was awake.
func (l *loop) busyShare(elapsed time.Duration) float64 {
	was := l.wasBusy
	l.wasBusy = l.Busy()
	return float64(l.wasBusy-was) / float64(elapsed)
}

// most returns how many loops may take connections. The node's loop and its goroutines can share a processor while the feed is light.
func (p *loops) most(elapsed time.Duration) int {
	if p.home == nil {
		return p.limit
	}
	light := calmShare
	if p.active > p.limit {
		light = crowdedShare
	}
	if p.home.busyShare(elapsed) < light && !p.home.Swamped() {
		return p.limit + 1
	}
	return p.limit
}

func (p *loops) deal(links map[*connection]link) {
	p.turn = 0
	for _, l := range links {
		if l, ok := l.(*loopLink); ok {
			l.moveTo(p.next())
		}
	}
}

// close may be called only when no more connections can be adopted.
func (p *loops) close() {
	for _, l := range p.started {
		if !l.borrowed {
			l.Close()
		}
	}
}
