package link

import (
	"context"
	"net"
	"time"
)

// freshDialEvery is the longest that a healed network goes untried.
const freshDialEvery = time.Second

// reach connects within patience, if that is set. The kernel repeats a lost SYN ever more rarely, so fresh
// attempts are made beside the first. That one goes on, in case the network or its DNS is only slow.
func reach(ctx context.Context, patience time.Duration, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	won, ended := make(chan net.Conn), make(chan error, 1)
	attempt := func(limit time.Duration) error {
		limited := ctx
		if limit > 0 {
			var cancel context.CancelFunc
			limited, cancel = context.WithTimeout(ctx, limit)
			defer cancel()
		}
		conn, err := dial(limited)
		if err != nil {
			return err
		}
		select {
		case won <- conn:
		case <-ctx.Done():
			_ = conn.Close()
		}
		return ctx.Err()
	}
	go func() { ended <- attempt(patience) }()
	again := time.NewTicker(freshDialEvery)
	defer again.Stop()
	for {
		select {
		case conn := <-won:
			return conn, nil
		case err := <-ended:
			return nil, err
		case <-again.C:
			go func() { _ = attempt(freshDialEvery) }()
		}
	}
}
