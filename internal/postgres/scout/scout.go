// Package scout finds which keys each commit changes by reading a member's physical WAL. That costs the member far less than
// logical decoding, and needs no slot. So it is on time when decoding is late, and can read a stretch for which no stream ran.
//
// When a Sink is told that the scout is through some LSN, it has been given every commit that
// ends after the starting point and at or before that LSN, with at least the keys that it changed.
// Where it cannot read a key it names the table: nothing is skipped or guessed. It reads under one catalog and one
// timeline, and cannot see them change, so the keeper uses its findings only as far as a probe has confirmed both.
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

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/changes"
	"github.com/freshet/freshet/internal/reactor/socket"
)

// Sink receives what one scout finds. Its methods are called one at a time, and not after Run has returned.
type Sink interface {
	Started(origin.ScoutStart)
	// Progress hands over the commits, possibly none, that bring the scout through an LSN.
	// Each of their changes is an Invalidate.
	Progress(commits []origin.Commit, through wal.LSN)
	// Inside says that the log so far ends inside a record: none ends after from and at or before to.
	Inside(from, to wal.LSN)
}

// heartbeatInterval is well under half of wal_sender_timeout, so that only a member that is
// shutting down asks for a reply.
const heartbeatInterval = 500 * time.Millisecond

var errShutdown = errors.New("the member is shutting down or has left the timeline")

// Connect opens a physical replication connection, which pg_hba.conf must allow on a line of its own.
func Connect(ctx context.Context, target postgres.Target, purpose postgres.Purpose) (*pgconn.PgConn, error) {
	return target.Connect(ctx, postgres.ConnOptions{
		Purpose: purpose, Physical: true,
		// A frozen reader holds up the member's shutdown for this long. The promise is 5 s.
		Settings: map[string]string{"wal_sender_timeout": "4s"},
	})
}

// Run scouts on a member until ctx ends or it can go no further, and always returns an error.
func Run(ctx context.Context, target postgres.Target, request origin.ScoutRequest, sink Sink) error {
	var statistics []storage
	if request.SameCatalog {
		var err error
		if statistics, err = describeStatistics(ctx, target); err != nil {
			return fmt.Errorf("scout on %s: %w", target, err)
		}
	}
	sender, p, err := prepare(ctx, target, request)
	if err == nil {
		d := newDecoder(p.tables, p.ScoutStart, cmp.Or(target.Pending, new(changes.Memory)))
		d.sameCatalog, d.statistics = request.SameCatalog, statistics
		defer d.close()
		err = follow(ctx, sender, p, d, sink)
	}
	return fmt.Errorf("scout on %s: %w", target, cmp.Or(context.Cause(ctx), err))
}

// follow reads the log that a plan names, and passes on what the decoder finds.
func follow(ctx context.Context, sender *pgconn.PgConn, p plan, d *decoder, sink Sink) error {
	sink.Started(p.ScoutStart)
	log := newLogReader(p.from, p.segmentBytes)
	return readLog(ctx, sender, wal.History{Timeline: p.Timeline, Forks: p.forks}, log, func(data []byte) error {
		if err := log.read(data, d.decode); err != nil {
			return fmt.Errorf("at %s: %w", log.at, err)
		}
		if through := max(log.through, d.Described); log.at >= d.Described && through > d.After {
			sink.Progress(d.take(), through)
		}
		if log.at >= d.Described && log.at > log.through && log.through != 0 {
			sink.Inside(log.through, log.at)
		}
		return nil
	})
}

// readLog takes the sender's connection over. Each piece of the history's log goes to take, which must have log read it.
func readLog(ctx context.Context, sender *pgconn.PgConn, history wal.History, log *logReader, take func([]byte) error) error {
	defer socket.Abort(sender.Conn())
	// SyncConn may send SQL, which a physical sender refuses. Without it pgconn may still have a read
	// under way, so all reading must go through the frontend.
	link, err := sender.Hijack()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { socket.Abort(link.Conn) })()

	from := log.next
	group.Go(func() error { return beat(ctx, link.Conn) })
	group.Go(func() error {
		defer log.forget()
		for _, fork := range history.Forks {
			if fork.LSN > max(from, log.at) {
				if err := receive(link.Frontend, fork, log, take); err != nil {
					return err
				}
			}
		}
		return receive(link.Frontend, wal.Position{Timeline: history.Timeline, LSN: wal.Never}, log, take)
	})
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
			message, _ := postgres.StatusUpdate(0, 0, false).Encode(nil) // only a gigabyte is too large
			if _, err := link.Write(message); err != nil {
				return err
			}
		}
	}
}

// receive reads one timeline, and returns nil once it has got to the end that it was given.
func receive(link *pgproto3.Frontend, end wal.Position, log *logReader, take func([]byte) error) error {
	const dataHeaderBytes, keepaliveBytes = 25, 18
	link.Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION PHYSICAL %s TIMELINE %d", log.at, end.Timeline)})
	if err := link.Flush(); err != nil {
		return err
	}
	for {
		message, err := link.Receive()
		if err != nil {
			return err
		}
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(m)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			if log.at != end.LSN {
				return errShutdown
			} else if done, copying := m.(*pgproto3.CopyDone); copying {
				link.Send(done)
				if err := link.Flush(); err != nil {
					return err
				}
			}
		case *pgproto3.ReadyForQuery:
			return nil
		case *pgproto3.CopyData:
			switch data := m.Data; {
			case len(data) == keepaliveBytes && data[0] == 'k':
				if asksForReply := data[keepaliveBytes-1] != 0; asksForReply {
					return errShutdown
				}
			case len(data) < dataHeaderBytes || data[0] != 'w' || wal.LSN(binary.BigEndian.Uint64(data[1:])) != log.at:
				return errMalformed
			default:
				if err := take(data[dataHeaderBytes:]); err != nil {
					return err
				}
			}
		}
	}
}
