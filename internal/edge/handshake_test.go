package edge

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func (t *turns) takeAll() (count int) {
	for t.take(0) {
		count++
	}
	return count
}

func (t *turns) queued() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.waiting)
}

func TestTheNewestHandshakeGoesFirstAndSomeProcessorsStayFree(t *testing.T) {
	h, all, order := newHarness(t, Options{}), new(turns), make(chan int)
	if taken := all.takeAll(); taken > runtime.GOMAXPROCS(0)/2+1 {
		t.Errorf("%d handshakes compute at once", taken)
	}
	for i := range 3 {
		go func() {
			all.take(patience)
			order <- i
		}()
		h.eventually("it wait", func(Stats) bool {
			all.mu.Lock()
			defer all.mu.Unlock()
			return len(all.waiting) == i+1 && !all.waiting[i].settled.Load()
		})
	}
	for want := 2; want >= 0; want-- {
		if all.pass(); receive(t, order) != want {
			t.Fatalf("handshake %d was passed over", want)
		}
	}
}

func TestNoSignatureIsSpentOnAClientThatGaveUp(t *testing.T) {
	var signed atomic.Int32
	config, trust := selfSigned(t)
	all, certificate := new(turns), config.Certificates[0]
	config.Certificates, config.GetCertificate = nil, func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		signed.Add(1)
		return &certificate, nil
	}
	h := newHarness(t, Options{})
	h.options.TLS, h.trust = all.inTurns(config), trust
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	h.addr = listener.Addr().String()
	go func() { _ = h.Serve(listener) }()

	all.takeAll()
	all.waiting = nil
	impatient := h.dialPlain()
	go func() { _ = tls.Client(impatient.Conn, trust).Handshake() }()
	h.eventually("its hello", func(Stats) bool { return all.queued() == 1 })
	_ = impatient.Close()
	time.Sleep(housekeepingInterval) // for the close to arrive
	all.pass()
	h.eventually("it dropped", func(s Stats) bool { return s.Connections == 0 })
	if h.dial().check("PING", "+PONG"); signed.Load() != 1 {
		t.Errorf("%d signatures for one client that stayed", signed.Load())
	}
}
