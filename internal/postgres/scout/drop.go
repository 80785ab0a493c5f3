package scout

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/sqltext"
	"github.com/freshet/freshet/internal/postgres/stream"
)

// A node without etcd keeps its drops in the shard's log, since its disk may be put back to before one. Saved rows are
// loaded only once a scout has read the log since they were saved, and that scout then names the table.
//
// The mark is a logical message with the table's name. It is of no transaction, since nodes take no transaction id.
const dropPrefix = "freshet drop"

// MarkDrop returns once a primary has flushed the marks for some tables.
func MarkDrop(ctx context.Context, primary postgres.Target, tables []string) error {
	conn, err := primary.Connect(ctx, postgres.ConnOptions{Purpose: postgres.ForceRecord})
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	end := "0/0"
	for _, table := range tables {
		rows, err := postgres.Query(ctx, conn, fmt.Sprintf("SELECT pg_catalog.pg_logical_emit_message(false, '%s', %s::text)", dropPrefix, sqltext.Literal(table)))
		if err != nil {
			return err
		}
		end = rows[0][0]
	}
	// PostgreSQL 16 cannot flush a message.
	if err := stream.ForceRecord(ctx, primary); err != nil {
		return err
	}
	rows, err := postgres.Query(ctx, conn, "SELECT pg_catalog.pg_current_wal_flush_lsn() >= "+sqltext.Literal(end))
	if err == nil && rows[0][0] != "t" {
		return errors.New("its log was not flushed")
	}
	return err
}

// message takes a record of pg_logical_emit_message, whose fields are those of replication/message.h.
func (d *decoder) message(r record, p payload) error {
	database := p.main.uint32()
	p.main.Take(20) // whether it is transactional, and the sizes of its prefix and its text
	table, isMark := bytes.CutPrefix(p.main.Rest, []byte(dropPrefix+"\x00"))
	if isMark && d.tables.serves(database, string(table)) {
		dropped := d.memory.NewSet()
		dropped.AddTable(origin.TableChange{Table: string(table), Why: "its entries were dropped"})
		d.found(&dropped, r.end, 0)
	}
	return p.main.err()
}

func (ts *tables) serves(database uint32, table string) bool {
	return slices.Contains(ts.relations[relation{database, catalogOIDs[0]}], table)
}
