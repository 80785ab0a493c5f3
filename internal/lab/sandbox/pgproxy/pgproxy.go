// Package pgproxy stands in front of a PostgreSQL server, to disturb and to audit its traffic.
//
// It tells callers apart by their startup message. For the tier's connections it follows the
// protocol, and counts every row read from the cached table. It shares no code with the tier,
// so the count does not depend on the tier's honesty. It refuses TLS, since it must see the bytes.
package pgproxy

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

// Caller is who opened a connection.
type Caller struct {
	// Tier is set for cache nodes and for clients that fill, but not for writers or replicas.
	Tier bool
	// Node and Purpose come from an application_name of the form freshet:NODE:PURPOSE.
	Node, Purpose string
}

// Options describe a proxy.
type Options struct {
	// Listen is the proxy's address, and Upstream the server's.
	Listen, Upstream string
	// TierRole is the role that the tier connects as.
	TierRole string
	// Audit records what the tier reads and writes. The members of a shard share one.
	Audit *Audit
	// Streams, if set, can delay and cut the change streams.
	Streams *Streams
	// Path, if set, returns the valves that a caller's traffic passes through.
	Path func(Caller) relay.Path
	// RoundTrip is added to the tier's connections.
	RoundTrip time.Duration
}

// Listen starts a proxy.
func Listen(opts Options) (*relay.Relay, error) { return relay.Listen(opts.Listen, opts.route) }

func (o Options) route(ctx context.Context, client net.Conn, hangUp func()) (relay.Route, error) {
	greeting, err := readStartup(client)
	if err != nil {
		return relay.Route{}, err
	}
	route := relay.Route{Upstream: o.Upstream, Greeting: greeting}
	caller := o.identify(greeting)
	if o.Path != nil {
		route.Path = o.Path(caller)
	}
	if !caller.Tier {
		return route, nil
	}

	session := newSession(o.Audit)
	route.Up, route.Down = observed(session.request), observed(session.reply)
	if (caller.Purpose == "stream" || caller.Purpose == "scout") && o.Streams != nil {
		if err := o.Streams.admit(ctx, hangUp); err != nil {
			return relay.Route{}, err
		}
		s := &stream{streams: o.Streams, session: session, hangUp: hangUp}
		route.Up, route.Down = s.up, s.down
	}
	if o.RoundTrip > 0 {
		route.Down = distant(route.Down, o.RoundTrip)
	}
	return route, nil
}

func (o Options) identify(startup []byte) Caller {
	var message pgproto3.StartupMessage
	if message.Decode(startup[4:]) != nil {
		return Caller{} // a cancel request, or something for the server to refuse
	}
	name, named := strings.CutPrefix(message.Parameters["application_name"], "freshet:")
	caller := Caller{Tier: named || message.Parameters["user"] == o.TierRole}
	if named {
		caller.Node, caller.Purpose, _ = strings.Cut(name, ":")
	}
	return caller
}

// readStartup returns the first packet that is not a request for encryption.
func readStartup(client io.ReadWriter) ([]byte, error) {
	const (
		sslRequest = 80877103
		gssRequest = 80877104
		mostBytes  = 10000 // the server's own limit
	)
	for {
		header := make([]byte, 8)
		if _, err := io.ReadFull(client, header); err != nil {
			return nil, err
		}
		size, code := binary.BigEndian.Uint32(header), binary.BigEndian.Uint32(header[4:])
		if size < 8 || size > mostBytes {
			return nil, errors.New("not a PostgreSQL startup packet")
		}
		packet := append(header, make([]byte, size-8)...)
		if _, err := io.ReadFull(client, packet[8:]); err != nil {
			return nil, err
		}
		if code != sslRequest && code != gssRequest {
			return packet, nil
		}
		if _, err := client.Write([]byte{'N'}); err != nil {
			return nil, err
		}
	}
}

// observed returns a pump that shows each batch of messages to observe before passing it on.
func observed(observe func(batch)) relay.Pump {
	return func(_ context.Context, to io.Writer, from io.Reader) {
		for messages := range batches(from) {
			observe(messages)
			if _, err := to.Write(messages); err != nil {
				return
			}
		}
	}
}

// distant puts a long wire ahead of a pump.
func distant(pump relay.Pump, delay time.Duration) relay.Pump {
	return func(ctx context.Context, to io.Writer, from io.Reader) {
		late, wire := io.Pipe()
		defer late.Close()
		go func() {
			defer wire.Close()
			relay.Delay(delay)(ctx, wire, from)
		}()
		pump(ctx, to, late)
	}
}
