// Package stream turns a member's logical replication stream into origin.Commit values.
//
// When a Sink is told that the stream is through some LSN, it has been given every commit
// that ends after the starting point and at or before that LSN, in order. A change that the
// decoder cannot read invalidates its key or, failing that, its table: it is never dropped and
// never guessed. The stream decodes under the catalog that the Sink gives it, and
// says which that was, so that the keeper can judge how far to trust each commit.
//
// The member hears only the position that the Sink allows, and keeps nothing once the connection ends.
package stream

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/changes"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/reactor/socket"
)

// Sink receives one stream. Its methods are called one at a time, and not after Run has
// returned. If one blocks for seconds, the member gives up on the stream.
type Sink interface {
	// Started gives the position after which no commit will be left out.
	Started(origin.StreamStart)
	// Progress hands over the commits, possibly none, that bring the stream through an LSN.
	Progress(commits []origin.Commit, through wal.LSN)
	// Catalog describes the tables, as well as is known now. It may be nil.
	Catalog() *origin.Catalog
	// Confirmable is the most that the member may be told is safe here. While it is zero the
	// member keeps its WAL, and cannot count this stream as a synchronous replica.
	Confirmable() wal.LSN
}

// RecordForcer is a Sink that has the primary run ForceRecord while the stream starts.
type RecordForcer interface {
	// AwaitsRecords says that the slot has begun a step which needs some soon, however long the start has taken.
	AwaitsRecords()
}

func connect(ctx context.Context, target postgres.Target) (*pgconn.PgConn, error) {
	return target.Connect(ctx, postgres.ConnOptions{
		Purpose:     postgres.Stream,
		Replication: true,
		Wrap:        pace(target.Caller()),
		// A frozen reader holds its slot, and the member's shutdown, for this long. The promise is 5 s.
		Settings: map[string]string{"wal_sender_timeout": "4s"},
	})
}

// Run streams from the target until ctx ends or the stream breaks, and always returns an error.
// It calls Started once the member has made a slot, which waits for the write transactions that
// are open and, on a replica, for ForceRecord. If that takes long, it copies another stream's.
func Run(ctx context.Context, target postgres.Target, sink Sink) error {
	err := run(ctx, target, slotName(), sink)
	return fmt.Errorf("stream from %s: %w", target, cmp.Or(context.Cause(ctx), err))
}

// partitionsSQL returns a row if the stream is to read the partitions' publication. Before PostgreSQL 18, it would fail for one that is missing.
const partitionsSQL = `SELECT 1 FROM pg_publication WHERE pubname = 'freshet_partitions'
  AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'freshet' AND pubviaroot)`

func run(ctx context.Context, target postgres.Target, slot string, sink Sink) error {
	conn, err := connect(ctx, target)
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	defer context.AfterFunc(ctx, func() { socket.Abort(conn.Conn()) })()

	found, err := postgres.Query(ctx, conn, partitionsSQL)
	if err != nil {
		return err
	}
	publications := setup.Publication
	if len(found) > 0 {
		publications += "," + setup.PartitionsPublication
	}
	start, err := newMaking(sink).createSoundSlot(ctx, target, conn, slot)
	if err != nil {
		return err
	}
	link, err := startReplication(ctx, conn, slot, publications)
	if err != nil {
		return err
	}
	sink.Started(start)
	startPacing(link.socket, target.Caller(), sink)
	defer target.Caller().Leave()
	r := &receiver{link: link, sink: sink, decoder: newDecoder(cmp.Or(target.Pending, new(changes.Memory))), through: start.After, delivered: start.After}
	r.lacksPartitions = len(found) == 0
	defer r.decoder.close()
	defer link.room.Release()
	return r.run()
}

// startReplication takes the socket over from conn, which must not be used again.
func startReplication(ctx context.Context, conn *pgconn.PgConn, slot, publications string) (*link, error) {
	if err := conn.SyncConn(ctx); err != nil {
		return nil, fmt.Errorf("start replication: %w", err)
	}
	hijacked, err := conn.Hijack()
	if err != nil {
		return nil, fmt.Errorf("start replication: %w", err)
	}
	link := newLink(hijacked.Conn)
	return link, link.send(&pgproto3.Query{String: "START_REPLICATION SLOT " + slot +
		" LOGICAL 0/0 (proto_version '2', streaming 'on', publication_names '" + publications + "')"})
}
