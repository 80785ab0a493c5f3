package rollout

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
)

// Primary runs a statement that gives one row on a shard's primary. [On] makes one.
type Primary func(ctx context.Context, sql string, into ...any) error

// On makes a Primary of a pgx pool's QueryRow, or of a sql.DB's QueryRowContext. Any role will do.
func On[Row interface{ Scan(...any) error }](queryRow func(context.Context, string, ...any) Row) Primary {
	return func(ctx context.Context, sql string, into ...any) error { return queryRow(ctx, sql).Scan(into...) }
}

var errMisplaced = errors.New("its place in the Options leads to another server; list the shards in order, each with its primary")

// primary follows what one shard's primary shows. All the reads that wait for it share its looks.
type primary struct {
	shard int
	ask   Primary
	// together runs several statements on one connection, if the Rollout has the pool to take that from.
	together func(context.Context, func(Primary) error) error

	running   inquiry[run]
	runs      runs
	nodes     nodes
	securing  inquiry[quorum]
	flushing  inquiry[flush]
	nudging   inquiry[bool]
	lastFlush atomic.Pointer[flush]
	// split is as in token.Insides.
	split func(keyspace.Shard) bool
	// The last record was asked for at recordedAt, which only that question uses.
	recording  inquiry[token.Part]
	recordedAt time.Time
	// noQuorum is its last word on that, which stands while it is down.
	noQuorum atomic.Bool
	// The nodes have said that no failover can lose the log of settled. Settling spaces such questions.
	settled  atomic.Pointer[run]
	settling atomic.Bool

	lookout *lookout
}

func (p *primary) shows(before time.Time) bool { return p.lookout.shows(before) }

func (p *primary) await(ctx context.Context, before time.Time) error {
	for !p.shows(before) {
		if err := p.lookout.lookInTurn(ctx, p.ask, before); err != nil {
			return fmt.Errorf("wait for the primary of shard %d to show what the session saw: %w", p.shard, err)
		}
	}
	return nil
}
