package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
)

// LoadOwnership reads the shard's claims from one snapshot, in the order of their buckets.
func LoadOwnership(ctx context.Context, conn *pgconn.PgConn) (*origin.Ownership, error) {
	rows, err := postgres.Query(ctx, conn, `SELECT s.id, s.epoch, o.bucket, o.epoch, o.owned, pg_catalog.to_regproc('freshet.restore_mark') IS NOT NULL, s.format >= 6
		FROM freshet.shard s LEFT JOIN freshet.ownership o ON true ORDER BY o.bucket`)
	switch {
	case NotSetUp(err):
		return nil, fmt.Errorf("read ownership: %w; %s", err, runSetup)
	case err != nil:
		return nil, fmt.Errorf("read ownership: %w", err)
	case len(rows) == 0:
		return nil, errors.New("read ownership: freshet.shard is empty; " + runSetup)
	}
	number := func(text string, bits int) uint64 {
		n, parseErr := strconv.ParseUint(text, 10, bits)
		if parseErr != nil {
			err = parseErr
		}
		return n
	}
	ownership := &origin.Ownership{Shard: keyspace.Shard(number(rows[0][0], 16)), Epoch: keyspace.Epoch(number(rows[0][1], 64))}
	for _, values := range rows {
		if values[2] == "" {
			break // The shard has never had a bucket.
		}
		ownership.Claims = append(ownership.Claims, origin.Claim{
			Bucket: keyspace.Bucket(number(values[2], 16)),
			Epoch:  keyspace.Epoch(number(values[3], 64)),
			Owned:  values[4] == "t",
		})
	}
	marksRestores := rows[0][5] == "t" // Format 5 does not.
	ownership.KeepsReceipts = rows[0][6] == "t"
	if err == nil {
		// A row that another transaction wrote was restored from a dump, or replicated. One that is older
		// than the database's own entry came with a template, or with a database that has since taken this name.
		if rows, err = postgres.Query(ctx, conn, `SELECT booted, epoch FROM freshet.confirmed c, pg_catalog.pg_database d
			WHERE c.xmin = writer AND datname = pg_catalog.current_database()
				AND pg_catalog.age(d.xmin) NOT BETWEEN 0 AND pg_catalog.age(writer)::bigint - 1`); len(rows) == 1 {
			ownership.Confirmed = origin.Confirmation{Booted: origin.ServerTime(number(rows[0][0], 63)), Epoch: keyspace.Epoch(number(rows[0][1], 64))}
		}
		if err == nil {
			// The set-up makes the table and its row in one transaction. An upgrade makes the table again, and keeps the row.
			rows, err = postgres.Query(ctx, conn, `SELECT badge, b.tableoid, b.xmin, b.xmin = t.xmin
				FROM freshet.badge b JOIN freshet.shard s ON s.id = b.shard JOIN pg_catalog.pg_type t ON t.typrelid = b.tableoid`)
		}
		if err == nil && len(rows) == 1 {
			ownership.Badge, ownership.Heritage = keyspace.Badge(number(rows[0][0], 16)), origin.Heritage(number(rows[0][1], 32)<<32|number(rows[0][2], 32))
			ownership.Native = rows[0][3] == "t"
		}
		if err == nil {
			// This is a later snapshot, so a claim may have been replaced.
			rows, err = postgres.Query(ctx, conn, `SELECT bucket, epoch, owned, owned AND digest = epoch, ((digest >> 32) & 0xFFFFFFFF) | 1
				FROM freshet.ownership JOIN freshet.released USING (bucket) WHERE digest & 0xFFFFFFFF = epoch OR NOT owned AND digest IS NOT NULL`)
			recorded := map[origin.Claim][]string{}
			for _, values := range rows {
				recorded[origin.Claim{Bucket: keyspace.Bucket(number(values[0], 16)), Epoch: keyspace.Epoch(number(values[1], 64)), Owned: values[2] == "t"}] = values
			}
			for i, claim := range ownership.Claims {
				if values := recorded[claim]; values != nil && values[3] == "t" {
					ownership.Claims[i].Seized = true
				} else if values != nil {
					ownership.Claims[i].Rows = origin.RowsDigest(number(values[4], 32))
				}
			}
		}
		if err == nil {
			rows, err = postgres.Query(ctx, conn, `SELECT ~seized.bucket, coalesce(seized.digest, 0), coalesce(taken.digest & 0xFFFFFFFF, 0), coalesce((taken.digest >> 32) & 0xFFFFFFFF, 0)
				FROM freshet.released seized LEFT JOIN freshet.released taken ON taken.bucket = seized.bucket - 65536
				WHERE seized.bucket BETWEEN -65536 AND -1 AND coalesce(seized.digest, taken.digest) IS NOT NULL`)
			past := map[keyspace.Bucket][]string{}
			for _, values := range rows {
				past[keyspace.Bucket(number(values[0], 16))] = values
			}
			for i := range ownership.Claims {
				if c := &ownership.Claims[i]; past[c.Bucket] != nil {
					values := past[c.Bucket]
					c.LastSeized, c.LastTaken, c.LastRows = keyspace.Epoch(number(values[1], 64)), keyspace.Epoch(number(values[2], 32)), origin.RowsDigest(number(values[3], 32))
				}
			}
		}
	}
	if err == nil {
		if rows, err = postgres.Query(ctx, conn, "SELECT coalesce(freshet.table_restored(), 0)"); err == nil {
			ownership.TableRestored = wal.LSN(number(rows[0][0], 63))
		}
	}
	if err == nil && marksRestores {
		if rows, err = postgres.Query(ctx, conn, "SELECT freshet.restore_mark()"); err == nil {
			ownership.RestoreMark = origin.RestoreMark(number(rows[0][0], 32))
		}
	}
	if err == nil && ownership.KeepsReceipts {
		ownership.Handovers, err = loadHandovers(ctx, conn, ownership.Epoch)
	}
	if NotSetUp(err) {
		return nil, fmt.Errorf("read ownership: %w; %s", err, runSetup)
	}
	if err != nil {
		return nil, fmt.Errorf("read ownership: %w", err)
	}
	return ownership, nil
}

// loadHandovers reads the shard's receipts up to an epoch, oldest first. Later ones are of claims that have not been read.
func loadHandovers(ctx context.Context, conn *pgconn.PgConn, through keyspace.Epoch) (all []origin.Handover, err error) {
	rows, err := postgres.Query(ctx, conn, fmt.Sprintf("SELECT pg_catalog.json_agg(h ORDER BY epoch, receipt, taken) FROM freshet.handovers() h WHERE epoch <= %d", through))
	if err == nil && rows[0][0] != "" {
		err = json.Unmarshal([]byte(rows[0][0]), &all)
	}
	return all, err
}
