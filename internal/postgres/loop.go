package postgres

import (
	"context"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// Loop is a caller's place on an event loop, where waiting for a member takes no thread.
type Loop interface {
	// Adopt makes a socket one that the loop can wait for.
	Adopt(net.Conn) (net.Conn, error)
	// Attend says whether reads of an adopted socket wait on the loop.
	Attend(conn net.Conn, on bool)
	// Leave takes the caller off the loop until its next wait, so that it may block.
	Leave()
}

// Task is a Loop whose caller can also wait there for other things than a socket.
type Task interface {
	Loop
	// Wait returns after a Wake or the timeout, and sometimes for no reason.
	Wait(timeout time.Duration)
	// Wake may be called from any goroutine.
	Wake()
}

// WrapSockets has wrap replace each socket of a connection, beneath any TLS.
func WrapSockets(cfg *pgconn.Config, wrap func(net.Conn) (net.Conn, error)) {
	dial := cfg.DialFunc
	cfg.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
		socket, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return wrap(socket)
	}
}

// Caller returns the target's Loop, or else one that leaves all waiting to the runtime.
func (t Target) Caller() Loop {
	if t.Loop == nil {
		return noLoop{}
	}
	return t.Loop
}

type noLoop struct{}

func (noLoop) Adopt(conn net.Conn) (net.Conn, error) { return conn, nil }
func (noLoop) Attend(net.Conn, bool)                 {}
func (noLoop) Leave()                                {}
