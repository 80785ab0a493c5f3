package peer

import (
	"net"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/placement"
)

// timingListener tells when it accepts each connection.
type timingListener struct {
	net.Listener
	accepted chan time.Time
}

func (l timingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.accepted <- time.Now()
	return conn, err
}

func TestANodeThatKeepsRefusingIsDialledLessOften(t *testing.T) {
	t.Parallel()
	a := start(t, "a")
	b := start(t, "b", func(o *Options[message]) { o.Secrets = []string{"another secret"} })
	door := timingListener{listen(t, "127.0.0.1:0"), make(chan time.Time, 1000)}
	go func() { _ = b.Serve(door) }()
	a.SetPeers([]placement.Node{{ID: b.ID, Peer: door.Addr().String()}})
	const dials = 18
	first, last := <-door.accepted, time.Time{}
	for range dials {
		last = <-door.accepted
	}
	if took := last.Sub(first); took < dials*redialEvery*3/2 {
		t.Errorf("%d dials took only %s", dials, took)
	}
}
