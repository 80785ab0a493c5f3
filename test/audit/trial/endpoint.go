package trial

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"regexp"
	"sync/atomic"
	"time"
)

// endpoint is one address for shard 0's primary, as a managed service gives. When it moves, the
// connections that were made before stay where they are.
type endpoint struct {
	net.Listener
	target atomic.Pointer[string]
}

func (e *endpoint) lead(dsn string) error {
	address, err := url.Parse(dsn)
	if err == nil {
		e.target.Store(&address.Host)
	}
	return err
}

func (e *endpoint) serve() {
	for {
		client, err := e.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			server, err := net.Dial("tcp", *e.target.Load())
			if err != nil {
				return
			}
			go func() {
				defer server.Close()
				_, _ = io.Copy(server, client) // Either end may close.
			}()
			_, _ = io.Copy(client, server)
		}()
	}
}

// useEndpoint starts the nodes again, as a new cluster that knows shard 0 by an endpoint alone.
func (r *run) useEndpoint(ctx context.Context) (stop func() error, err error) {
	c, err := r.cluster()
	if err != nil {
		return nil, err
	}
	r.endpoint = new(endpoint)
	if r.endpoint.Listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return nil, err
	}
	err = r.endpoint.lead(c.Shards[0].Members[0].DSN)
	go r.endpoint.serve()
	lone := fmt.Appendf(nil, "  - url: postgres://freshet@%s/postgres?sslmode=disable\n", r.endpoint.Addr())
	return r.endpoint.Close, errors.Join(err, r.restartWith(ctx, func(file []byte) []byte {
		file = regexp.MustCompile(`prefix: /freshet`).ReplaceAll(file, []byte("prefix: /endpoint"))
		return regexp.MustCompile(`  - members:\n(.*name: s0m.*\n)+`).ReplaceAll(file, lone)
	}))
}

// moveEndpoint promotes a standby that the nodes were never told of, and moves the endpoint to it.
// The old primary lives on.
func (r *run) moveEndpoint(ctx context.Context) error {
	c, err := r.cluster()
	if err != nil {
		return err
	}
	standby := c.Shards[0].Members[1]
	err = r.recorder.WithoutWrites(0, func() error {
		time.Sleep(time.Second) // for the standby to catch up
		// The old primary logs such a record every 15 s. It changes no row, so no session may hear of a loss.
		return errors.Join(execute(ctx, standby, "SELECT pg_promote()"),
			execute(ctx, c.Shards[0].Members[0], "SELECT pg_log_standby_snapshot()"), r.endpoint.lead(standby.DSN))
	})
	time.Sleep(10 * time.Second)
	return err
}
