// Package scout reads the keys that commits change from a replica's physical log, which costs
// the replica far less than logical decoding and so is on time when that is not.
//
// When a Sink is told that the scout is through some LSN, it has been given every commit that
// ends after the starting point and at or before that LSN, with at least the keys that it changed.
// Whatever the scout cannot read ends it: nothing is skipped or guessed. It runs ahead of replay
// and knows one catalog and one timeline, so its word counts only as far as a probe confirms those.
// It holds no slot and confirms nothing.
package scout

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/socket"
	"github.com/freshet/freshet/internal/wal"
)

// Sink receives what one scout finds. Its methods are called one at a time, and not after Run has returned.
type Sink interface {
	Started(origin.ScoutStart)
	// Progress hands over the commits, possibly none, that bring the scout through an LSN.
	// Each of their changes is an Invalidate.
	Progress(commits []origin.Commit, through wal.LSN)
}

// heartbeatInterval is well under half of wal_sender_timeout, so that only a member that is
// shutting down asks for a reply.
const heartbeatInterval = 500 * time.Millisecond

var errShutdown = errors.New("the member is shutting down or has left the timeline")

// Connect opens a physical replication connection, which pg_hba.conf must allow on a line of its own.
func Connect(ctx context.Context, target postgres.Target, purpose postgres.Purpose) (*pgconn.PgConn, error) {
	return target.Connect(ctx, postgres.Session{
		Purpose: purpose, Physical: true,
		// A frozen reader holds up the member's shutdown for this long. The promise is 5 s.
		Settings: map[string]string{"wal_sender_timeout": "4s"},
	})
}

// Run scouts on a replica that the tier streams from, until ctx ends or it can go no further, and
// always returns an error. It starts at the given position, or at a later one that a stream has confirmed.
func Run(ctx context.Context, target postgres.Target, after wal.LSN, sink Sink) error {
	err := run(ctx, target, after, sink)
	return fmt.Errorf("scout on %s: %w", target, cmp.Or(context.Cause(ctx), err))
}

func run(ctx context.Context, target postgres.Target, after wal.LSN, sink Sink) error {
	sender, p, err := prepare(ctx, target, after)
	if err != nil {
		return err
	}
	return follow(ctx, sender, p, sink)
}

// follow takes the sender's connection over, and reads the log.
func follow(ctx context.Context, sender *pgconn.PgConn, p plan, sink Sink) error {
	defer socket.Abort(sender.Conn())
	// SyncConn may send SQL, which a physical sender refuses. Without it pgconn may still have a read
	// under way, so all reading must go through the frontend.
	link, err := sender.Hijack()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { socket.Abort(link.Conn) })()

	log := newLogReader(p.from, p.segmentBytes)
	link.Frontend.Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION PHYSICAL %s TIMELINE %d", log.at, p.Timeline)})
	if err := link.Frontend.Flush(); err != nil {
		return err
	}
	sink.Started(p.ScoutStart)
	group.Go(func() error { return beat(ctx, link.Conn) })
	group.Go(func() error { return receive(link.Frontend, log, p, sink) })
	return group.Wait()
}

// beat keeps the connection alive with status updates that name no position. A sender that has
// heard of no flush cannot count as a synchronous replica, should its member be promoted.
func beat(ctx context.Context, link net.Conn) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(heartbeatInterval):
			message, _ := postgres.StatusUpdate(0, false).Encode(nil) // only a gigabyte is too large
			if _, err := link.Write(message); err != nil {
				return err
			}
		}
	}
}

func receive(link *pgproto3.Frontend, log *logReader, p plan, sink Sink) error {
	const dataHeaderBytes, keepaliveBytes = 25, 18
	d := newDecoder(p.tables, p.After)
	for {
		message, err := link.Receive()
		if err != nil {
			return err
		}
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(m)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return errShutdown
		case *pgproto3.CopyData:
			switch data := m.Data; {
			case len(data) == keepaliveBytes && data[0] == 'k':
				if asksForReply := data[keepaliveBytes-1] != 0; asksForReply {
					return errShutdown
				}
			case len(data) < dataHeaderBytes || data[0] != 'w' || wal.LSN(binary.BigEndian.Uint64(data[1:])) != log.at:
				return errMalformed
			default:
				if err := log.read(data[dataHeaderBytes:], d.decode); err != nil {
					return fmt.Errorf("at %s: %w", log.at, err)
				}
				if log.at >= p.describedAt && log.through > p.After {
					sink.Progress(d.take(), log.through)
				}
			}
		}
	}
}
