package probe

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
)

// loadNotes reads a primary's notes of its runs, if its set-up keeps any.
func loadNotes(ctx context.Context, conn *pgconn.PgConn) (notes []origin.Note, err error) {
	rows, err := postgres.Query(ctx, conn, "SELECT "+callableSQL+"'runs')")
	if err != nil || rows[0][0] != "t" {
		return nil, err
	}
	if rows, err = postgres.Query(ctx, conn, "SELECT coalesce(freshet.runs(), 'null')"); err != nil {
		return nil, err
	}
	if err := json.Unmarshal([]byte(rows[0][0]), &notes); err != nil {
		return nil, fmt.Errorf("the sequences in schema freshet have been altered (%w); run the output of freshet setup on the primary", err)
	}
	return notes, nil
}

// ruleOutReset reports whether the notes show the present run to have gone on in the last one's segment.
func ruleOutReset(notes []origin.Note, segment wal.LSN) bool {
	n := len(notes)
	return n > 1 && notes[n-1].Booted != notes[n-2].Booted && notes[n-1].Adjoins(notes[n-2], segment)
}
