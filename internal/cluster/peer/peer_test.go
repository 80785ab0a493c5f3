package peer

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config/tlstest"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/reactor"
)

type message struct {
	N    int
	Body []byte
	Rows [][]byte
}

const secret = "the peer secret"

// testNode is a mesh on a real socket, with what it has received.
type testNode struct {
	*Mesh[message]
	placement.Node
	inbox chan message
}

func listen(t testing.TB, addr string) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func start(t testing.TB, id placement.NodeID, changes ...func(*Options[message])) *testNode {
	return startAt(t, id, "127.0.0.1:0", changes...)
}

func startAt(t testing.TB, id placement.NodeID, addr string, changes ...func(*Options[message])) *testNode {
	listener := listen(t, addr)
	n := &testNode{Node: placement.Node{ID: id, Peer: listener.Addr().String()}, inbox: make(chan message, 1<<16)}
	loop, err := reactor.Start()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loop.Close)
	options := Options[message]{
		Loop: loop, Self: id, Credentials: Credentials{Secrets: []string{secret}}, Logger: slog.New(slog.DiscardHandler),
		Size: func(m message) int { return len(m.Body) + 1000*len(m.Rows) },
		Receive: func(_ placement.NodeID, batch []message) {
			for _, m := range batch {
				n.inbox <- m
			}
		},
	}
	for _, change := range changes {
		change(&options)
	}
	n.Mesh = New(options)
	go func() { _ = n.Serve(listener) }()
	t.Cleanup(n.Close)
	return n
}

func (n *testNode) try(t *testing.T, id placement.NodeID, addr string) error {
	return n.Greet(t.Context(), n.options.Credentials, placement.Node{ID: id, Peer: addr})
}

func withTLS(config *tls.Config) func(*Options[message]) {
	return func(o *Options[message]) { o.TLS = config }
}

func eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(15 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until " + what)
		}
	}
}

// deliver sends a message again and again until it arrives.
func deliver(t testing.TB, from, to *testNode, n int) {
	t.Helper()
	eventually(t, "a message arrives", func() bool {
		from.Send(to.ID, message{N: n})
		for len(to.inbox) > 0 {
			if (<-to.inbox).N == n {
				return true
			}
		}
		return false
	})
}

// tap relays connections, and records their bytes. Connections that exist during a cut lose
// everything for good, with no error, as behind a firewall that has forgotten them.
type tap struct {
	addr string
	cut  atomic.Bool
	mu   sync.Mutex
	seen bytes.Buffer
}

func newTap(t testing.TB, target string) *tap {
	listener := listen(t, "127.0.0.1:0")
	p := &tap{addr: listener.Addr().String()}
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("tcp", target)
			if err != nil {
				in.Close()
				continue
			}
			go p.relay(in, out)
			go p.relay(out, in)
		}
	}()
	return p
}

func (p *tap) relay(from, to net.Conn) {
	defer from.Close()
	for buf := make([]byte, 32<<10); ; {
		n, err := from.Read(buf)
		if p.cut.Load() {
			_, _ = io.Copy(io.Discard, from)
			return
		}
		p.mu.Lock()
		p.seen.Write(buf[:n])
		p.mu.Unlock()
		if _, werr := to.Write(buf[:n]); err != nil || werr != nil {
			to.Close()
			return
		}
	}
}

func (p *tap) saw(text string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return bytes.Contains(p.seen.Bytes(), []byte(text))
}

func TestMessagesArriveInOrderEvenFromAnUnlistedNode(t *testing.T) {
	a, b := start(t, "a"), start(t, "b")
	a.SetPeers([]placement.Node{a.Node, b.Node})
	for _, to := range []*testNode{a, b} {
		for n := range 20_000 {
			a.Send(to.ID, message{N: n, Body: make([]byte, n%3*100)})
		}
		eventually(t, "all arrive", func() bool { return len(to.inbox) == 20_000 })
		for n := range 20_000 {
			if m := <-to.inbox; m.N != n || len(m.Body) != n%3*100 {
				t.Fatalf("message %d at %s is number %d with %d bytes", n, to.ID, m.N, len(m.Body))
			}
		}
	}
	if !a.Heard("b") || !b.Heard("a") || a.Heard("c") {
		t.Error("Heard must be true for exactly the two ends of the connection")
	}
}

func TestALargeMessageGoesInFramesBetweenSmallOnes(t *testing.T) {
	for _, config := range []*tls.Config{nil, tlstest.New(t).Config(t)} {
		// The rows are shared, so no limit on the queues keeps them from going to several nodes at once.
		a := start(t, "a", withTLS(config), func(o *Options[message]) { o.QueueBytes, o.Shared = 1<<20, o.Size })
		others := []*testNode{start(t, "b", withTLS(config)), start(t, "c", withTLS(config))}
		a.SetPeers([]placement.Node{others[0].Node, others[1].Node})
		large := message{N: 2}
		for i := range 20_000 {
			large.Rows = append(large.Rows, bytes.Repeat([]byte{byte(i)}, 1000))
		}
		sent := []message{{N: 1}, large, {N: 3}}
		for _, to := range others {
			eventually(t, "the node is connected", func() bool { return a.Heard(to.ID) })
			for _, m := range sent {
				a.Send(to.ID, m)
			}
		}
		for _, to := range others {
			eventually(t, "all arrive", func() bool { return len(to.inbox) == len(sent) })
			if got := []message{<-to.inbox, <-to.inbox, <-to.inbox}; !reflect.DeepEqual(got, sent) {
				t.Errorf("%s got other messages", to.ID)
			}
		}
	}
}

func TestSecretNeverTravelsAndTLSHidesMessages(t *testing.T) {
	for _, config := range []*tls.Config{nil, tlstest.New(t).Config(t)} {
		a, b := start(t, "a", withTLS(config)), start(t, "b", withTLS(config))
		wire := newTap(t, b.Peer)
		a.SetPeers([]placement.Node{{ID: "b", Peer: wire.addr}})
		a.Send("b", message{Body: []byte("a private row")})
		deliver(t, a, b, 1)
		if !wire.saw(fmt.Sprint("freshet-peer ", Format, " a")) || wire.saw(secret) || wire.saw("a private row") != (config == nil) {
			t.Errorf("with TLS %t, the wire shows the wrong things", config != nil)
		}
	}
}

func TestMismatchedNodesRefuseEachOther(t *testing.T) {
	config := tlstest.New(t).Config(t)
	b := start(t, "b", withTLS(config))
	for name, c := range map[string]struct {
		to     placement.NodeID
		change func(*Options[message])
	}{
		"another secret":    {"b", func(o *Options[message]) { o.Secrets = []string{"a reader's secret"} }},
		"another node":      {"c", withTLS(config)},
		"no TLS":            {"b", withTLS(nil)},
		"another authority": {"b", withTLS(tlstest.New(t).Config(t))},
	} {
		if err := start(t, "a", withTLS(config), c.change).try(t, c.to, b.Peer); !errors.Is(err, ErrRejected) || b.Heard("a") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestNodesConnectWhileTheyHaveASecretInCommon(t *testing.T) {
	a, b := start(t, "a"), start(t, "b")
	a.SetCredentials(Credentials{Secrets: []string{"new"}})
	a.SetPeers([]placement.Node{b.Node})
	eventually(t, "a is rejected", func() bool { return a.RejectedBy("b") })
	if b.KnownBy("a") {
		t.Error("a rejected node counts as connected")
	}
	b.SetCredentials(Credentials{Secrets: []string{secret, "new"}})
	deliver(t, a, b, 1)
	if a.RejectedBy("b") || !b.KnownBy("a") || a.KnownBy("b") {
		t.Error("only a has connected, and it was accepted")
	}
	b.SetPeers([]placement.Node{a.Node})
	deliver(t, b, a, 2)
}

func TestRemovingASecretCutsOffTheNodesThatHaveNoOther(t *testing.T) {
	a, updated, outdated := start(t, "a"), start(t, "updated"), start(t, "outdated")
	for _, n := range []*testNode{a, updated} {
		n.SetCredentials(Credentials{Secrets: []string{secret, "new"}})
	}
	a.SetPeers([]placement.Node{updated.Node, outdated.Node})
	for _, n := range []*testNode{updated, outdated} {
		n.SetPeers([]placement.Node{a.Node})
		deliver(t, n, a, 1)
		deliver(t, a, n, 2)
	}
	a.SetCredentials(Credentials{Secrets: []string{"new"}})
	eventually(t, "both connections are gone", func() bool { return outdated.RejectedBy("a") && a.RejectedBy("outdated") })
	deliver(t, updated, a, 3)
	deliver(t, a, updated, 4)
}

func TestDialerRefusesAnAcceptorThatEchoesItsProof(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			_, _ = readHello(conn, 0, false)
			_, _ = io.Copy(conn, conn)
		}
	}()
	if err := start(t, "a").try(t, "b", listener.Addr().String()); !errors.Is(err, ErrRejected) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyTheFirstLineOfANeighbouringReleaseIsAccepted(t *testing.T) {
	hello := func(newest, oldest int, rest string) string {
		return fmt.Sprintln(helloWord, newest, "a", oldest, rest)
	}
	for _, line := range []string{hello(Format, OldestFormat, "c0"), hello(Format+1, Format, "c0 news"), hello(OldestFormat, OldestFormat-1, "c0")} {
		if _, err := readHello(strings.NewReader(line), 0, false); err != nil {
			t.Errorf("%q: %v", line, err)
		}
	}
	for _, line := range []string{
		"\n", "GET / HTTP/1.1\r\n", "freshet-peer 1 a\n", "freshet-peer 3 a 11932960894988791367 c0\n",
		hello(Format+2, Format+1, "c0"), hello(OldestFormat-1, 1, "c0"), hello(Format, Format, "c0 tls"), hello(Format, Format, strings.Repeat("a", 1<<20)),
	} {
		if _, err := readHello(strings.NewReader(line), 0, false); !errors.Is(err, ErrRejected) {
			t.Errorf("%.30q: %v", line, err)
		}
	}
}

func TestLinkRecoversFromARestart(t *testing.T) {
	t.Parallel()
	a, b := start(t, "a"), start(t, "b")
	a.SetPeers([]placement.Node{b.Node})
	deliver(t, a, b, 1)
	b.Close()
	eventually(t, "b is silent", func() bool { return !a.Heard("b") })
	back := time.Now()
	deliver(t, a, startAt(t, "b", b.Peer), 2)
	t.Log("delivered again after", time.Since(back))
}

func TestLinkRecoversFromASilentCut(t *testing.T) {
	t.Parallel()
	a, b := start(t, "a"), start(t, "b")
	wire := newTap(t, b.Peer)
	a.SetPeers([]placement.Node{{ID: "b", Peer: wire.addr}})
	deliver(t, a, b, 1)
	wire.cut.Store(true)
	eventually(t, "the backlog expires", func() bool {
		a.Send("b", message{})
		return a.Dropped() > 0
	})
	if a.Heard("b") || b.Heard("a") {
		t.Error("a node is heard through the cut")
	}
	wire.cut.Store(false)
	healed := time.Now()
	deliver(t, a, b, 2)
	t.Log("delivered again after", time.Since(healed))
}

func TestIdleLinkStaysUp(t *testing.T) {
	t.Parallel()
	a, b := start(t, "a"), start(t, "b")
	a.SetPeers([]placement.Node{b.Node})
	deliver(t, a, b, 1)
	current := func() net.Conn {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.senders["a"].latest
	}
	first := current()
	time.Sleep(2*silenceLimit + heartbeatEvery)
	if current() != first || !a.Heard("b") || !b.Heard("a") {
		t.Error("heartbeats did not keep the connection")
	}
}

func TestStuckPeerCostsBoundedMemoryAndDelaysNoOther(t *testing.T) {
	const limit = 1 << 20
	release := make(chan struct{})
	a, c := start(t, "a", func(o *Options[message]) { o.QueueBytes = limit }), start(t, "c")
	b := start(t, "b", func(o *Options[message]) {
		receive := o.Receive
		o.Receive = func(from placement.NodeID, batch []message) { <-release; receive(from, batch) }
	})
	a.SetPeers([]placement.Node{b.Node, c.Node})
	eventually(t, "b is connected", func() bool { return a.Heard("b") })
	q, body := &(*a.links.Load())["b"].queue, make([]byte, 64<<10)
	for range 2000 {
		a.Send("b", message{Body: body})
		q.mu.Lock()
		if q.bytes > limit {
			t.Errorf("%d bytes are queued", q.bytes)
		}
		q.mu.Unlock()
	}
	if a.Dropped() == 0 {
		t.Error("nothing was dropped")
	}
	deliver(t, a, c, 1)
	close(release)
	deliver(t, a, b, 2)
}

func TestLinkFollowsAChangeOfAddress(t *testing.T) {
	a, old, moved := start(t, "a"), start(t, "b"), start(t, "b")
	a.SetPeers([]placement.Node{old.Node})
	deliver(t, a, old, 1)
	a.SetPeers([]placement.Node{moved.Node})
	deliver(t, a, moved, 2)
}

func BenchmarkRoundTrip(b *testing.B) {
	x, y := start(b, "x"), start(b, "y")
	x.SetPeers([]placement.Node{y.Node})
	y.SetPeers([]placement.Node{x.Node})
	m := message{N: 1, Body: make([]byte, 300)}
	b.ReportAllocs()
	for b.Loop() {
		x.Send("y", m)
		x.Flush()
		y.Send("x", <-y.inbox)
		y.Flush()
		<-x.inbox
	}
}

func BenchmarkBurstOf100(b *testing.B) {
	x, y := start(b, "x"), start(b, "y")
	x.SetPeers([]placement.Node{y.Node})
	m := message{N: 1, Body: make([]byte, 300)}
	b.ReportAllocs()
	for b.Loop() {
		for range 100 {
			x.Send("y", m)
		}
		x.Flush()
		for range 100 {
			<-y.inbox
		}
	}
}
