package traffic

import "context"

// intake keeps a pool from opening all its connections at once.
//
// Left alone, a pool opens one for every writer that finds none idle. Each is a new server process,
// with cold caches. On a small machine they slow the writes in flight, so that more are opened,
// until the generator itself gets no processor. Here a few writers at a time may open one, and the
// others take the first that falls idle.
type intake struct {
	// idle has a token for each connection that is thought to be open and unused.
	idle    chan struct{}
	opening chan struct{}
}

func newIntake(connections, atOnce int) *intake {
	return &intake{idle: make(chan struct{}, connections), opening: make(chan struct{}, atOnce)}
}

// enter waits for its turn to call take, which takes a connection from the pool. Unless it fails,
// the caller must leave once the connection is back.
func (in *intake) enter(ctx context.Context, take func() error) error {
	select {
	case <-in.idle:
		return take()
	default:
	}
	select {
	case <-in.idle:
	case in.opening <- struct{}{}:
		defer func() { <-in.opening }()
	case <-ctx.Done():
		return ctx.Err()
	}
	return take()
}

func (in *intake) leave() {
	select {
	case in.idle <- struct{}{}:
	default:
	}
}
