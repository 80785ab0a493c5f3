package peer

import (
	"errors"
	"io"
	"net"
	"runtime/pprof"
	"testing"
)

func TestSilentConnectionsTakeNoThreads(t *testing.T) {
	const silent = 400
	a, b := start(t, "a"), start(t, "b")
	threads := pprof.Lookup("threadcreate")
	before := threads.Count()
	var last net.Conn
	for range silent {
		conn, err := net.Dial("tcp", a.Peer)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		last = conn
	}
	if err := b.try(t, a.ID, a.Peer); err != nil {
		t.Errorf("a node is not let in meanwhile: %v", err)
	}
	_, _ = io.Copy(io.Discard, last) // until the node gives up on it
	if grown := threads.Count() - before; grown > silent/2 {
		t.Errorf("%d silent connections took %d threads", silent, grown)
	}
}

func TestANodeOfAnotherClusterIsRejectedThoughNamesAndSecretsAgree(t *testing.T) {
	a, b := start(t, "a"), start(t, "b")
	a.SetCluster(1)
	if err := b.try(t, a.ID, a.Peer); err != nil {
		t.Errorf("a node that has yet to join got %v", err)
	}
	b.SetCluster(2)
	if err := b.try(t, a.ID, a.Peer); !errors.Is(err, ErrRejected) {
		t.Errorf("another cluster's node got %v", err)
	}
	b.SetCluster(1)
	if err := b.try(t, a.ID, a.Peer); err != nil {
		t.Errorf("the same cluster's node got %v", err)
	}
}
