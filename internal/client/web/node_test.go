package web_test

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

const (
	onShard0 = "f1.0.1.1.a0"
	onShard1 = "f1.1.1.1.b0"
)

// script is a cache that answers each read with an empty object and the read's own token, and may then change that answer.
type script func(*cache.Read, *cache.Answer)

func (s script) Try(read *cache.Read, answer *cache.Answer) bool {
	*answer = cache.Answer{Row: []byte("{}"), Token: bytes.Clone(read.Token), FreshUntil: read.Arrived.Add(1900 * time.Millisecond)}
	if s != nil {
		s(read, answer)
	}
	return true
}

func (script) Await(clock.Instant, *cache.Read, clock.Instant, cache.Caller) {}

// connect returns a client of one real edge server, in front of a script.
func connect(t *testing.T, options freshet.Options, answers script) *freshet.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	topology := placement.New([]placement.Node{{ID: "node", Addr: listener.Addr().String(), State: placement.Active}})
	server := edge.New(edge.Options{Cache: answers, Self: "node", Topology: func() *placement.Map { return topology },
		Cluster: func() *placement.Cluster { return new(placement.Cluster) }})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	options.Addrs, options.Timeout = []string{listener.Addr().String()}, time.Minute
	client, err := freshet.Connect(t.Context(), options)
	check(t, err)
	t.Cleanup(client.Close)
	return client
}

func resume(t *testing.T, client *freshet.Client, token string) *freshet.Session {
	t.Helper()
	session, err := client.ResumeSession(token)
	if err != nil {
		t.Fatal(err)
	}
	return session
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
