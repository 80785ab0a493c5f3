package edge

import (
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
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
)

// loops serves TCP connections from as few threads as can keep up, because connections
// that share a thread share its wake-ups; see journal/network-loop.md. The server's lock guards
// the fields.
type loops struct {
	// started begins with the node's own loop, if it has one. The first active take connections.
	started       []*loop
	active, limit int
	// turn counts the connections dealt out.
	turn int

	balancedAt, neededAt clock.Instant
}

type loop struct {
	*reactor.Loop
	// borrowed says that the loop is the node's.
	borrowed bool
	input    []byte
	shorts   shorts
	// wasBusy is Busy at the last balancing.
	wasBusy time.Duration
}

func newLoops(home *reactor.Loop) *loops {
	// One processor is left without a loop, since a loop keeps its processor during a short sleep.
	p := &loops{limit: min(max(runtime.GOMAXPROCS(0)-1, 1), maxLoops)}
	if home != nil {
		p.started, p.active = []*loop{{Loop: home, borrowed: true, input: make([]byte, readBytes)}}, 1
	}
	return p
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

// serving returns the loops that take connections. Where there are processors to spare, a crowded
// first loop is left to the node's other work.
func (p *loops) serving() []*loop {
	if p.active > 1 && p.limit > 2 && p.started[0].borrowed {
		return p.started[1:p.active]
	}
	return p.started[:p.active]
}

// next deals from the last loop, since the first has the node's other work.
func (p *loops) next() *loop {
	serving := p.serving()
	p.turn++
	return serving[len(serving)-1-(p.turn-1)%len(serving)]
}

func (p *loops) activate(count int) error {
	for len(p.started) < count {
		l, err := reactor.Start()
		if err != nil {
			return err
		}
		p.started = append(p.started, &loop{Loop: l, input: make([]byte, readBytes)})
	}
	p.active = count
	return nil
}

// balance fits the number of loops to their work since the last call. It returns that work, as a share of what the most loops could do.
func (p *loops) balance(now clock.Instant, links map[*connection]link) float64 {
	var busiest, total float64
	for _, l := range p.started {
		busy := l.Busy()
		share := float64(busy-l.wasBusy) / float64(now.Sub(p.balancedAt))
		l.wasBusy, total = busy, total+share
		// More loops cannot relieve one that has no client. They would only take the processors that its work needs.
		if slices.Contains(p.serving(), l) {
			busiest = max(busiest, share)
		}
	}
	p.balancedAt = now

	want := p.active
	switch {
	case busiest > crowdedShare:
		want, p.neededAt = max(p.active, min(2*p.active, p.limit, len(links)+1)), now
	case total >= calmShare*float64(p.active-1):
		p.neededAt = now
	case now.Sub(p.neededAt) >= calmFor:
		want, p.neededAt = max(1, int(total/calmShare)+1), now
	}
	if want != p.active && p.activate(want) == nil {
		p.deal(links)
	}
	return total / float64(p.limit)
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
