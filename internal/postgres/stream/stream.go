// Package stream turns a member's logical replication stream into origin.Commit values.
//
// When a Sink is told that the stream is through some LSN, it has been given every commit
// that ends after the starting point and at or before that LSN, in order. A change that the
// decoder cannot vouch for becomes an Invalidate or a Flush: it is never dropped and never
// guessed. The member hears only the position that the Sink allows, and keeps nothing once
// the connection ends.
package stream

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/socket"
	"github.com/freshet/freshet/internal/wal"
)

// Sink receives one stream. Its methods are called one at a time, and not after Run has
// returned. If one blocks for seconds, the member gives up on the stream.
type Sink interface {
	// Started gives the position after which no commit will be left out.
	Started(at wal.LSN)
	// Progress hands over the commits, possibly none, that bring the stream through an LSN.
	Progress(commits []origin.Commit, through wal.LSN)
	// Confirmable is the most that the member may be told is safe here. While it is zero the
	// member keeps its WAL, and cannot count this stream as a synchronous replica.
	Confirmable() wal.LSN
}

func session(target postgres.Target) postgres.Session {
	return postgres.Session{
		Purpose:     postgres.Stream,
		Replication: true,
		Wrap:        pace(target.Task),
		// A frozen reader holds its slot, and the member's shutdown, for this long. The promise is 5 s.
		Settings: map[string]string{"wal_sender_timeout": "4s"},
	}
}

// Run streams from the target until ctx ends or the stream breaks, and always returns an error.
// It calls Started once the member has made a slot, which waits for the write transactions that
// are open and, on a replica, for Nudge.
func Run(ctx context.Context, target postgres.Target, sink Sink) error {
	slot := slotName()
	ctx, end := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { end(watchRetention(ctx, target, slot)) })
	err := run(ctx, target, slot, sink)
	err = cmp.Or(context.Cause(ctx), err)
	end(nil)
	watcher.Wait()
	return fmt.Errorf("stream from %s: %w", target, err)
}

func run(ctx context.Context, target postgres.Target, slot string, sink Sink) error {
	conn, err := target.Connect(ctx, session(target))
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	defer context.AfterFunc(ctx, func() { socket.Abort(conn.Conn()) })()

	start, err := createSlot(ctx, conn, slot)
	if err != nil {
		return err
	}
	source := &memberCatalog{target: target}
	defer source.close()
	if err := source.load(ctx, conn); err != nil {
		return err
	}
	link, err := startReplication(ctx, conn, slot)
	if err != nil {
		return err
	}
	sink.Started(start)
	startPacing(link.socket, target.Task, sink)
	defer target.Task.Leave()
	r := &receiver{link: link, sink: sink, decoder: newDecoder(source), through: start, delivered: start}
	return r.run(ctx)
}

// startReplication takes the socket over from conn, which must not be used again.
func startReplication(ctx context.Context, conn *pgconn.PgConn, slot string) (*link, error) {
	if err := conn.SyncConn(ctx); err != nil {
		return nil, fmt.Errorf("start replication: %w", err)
	}
	hijacked, err := conn.Hijack()
	if err != nil {
		return nil, fmt.Errorf("start replication: %w", err)
	}
	link := newLink(hijacked.Conn)
	return link, link.start("START_REPLICATION SLOT " + slot +
		" LOGICAL 0/0 (proto_version '2', streaming 'on', publication_names 'freshet')")
}
