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

const (
	claimsSQL = `SELECT s.id, s.epoch, o.bucket, o.epoch, o.owned, pg_catalog.to_regproc('freshet.restore_mark') IS NOT NULL, s.format >= 6, s.format >= 7
		FROM freshet.shard s LEFT JOIN freshet.ownership o ON true ORDER BY o.bucket`
	// A row that another transaction wrote was restored from a dump, or replicated. One that is older
	// than the database's own entry came with a template, or with a database that has since taken this name.
	confirmedSQL = `SELECT booted, epoch FROM freshet.confirmed c, pg_catalog.pg_database d
		WHERE c.xmin = writer AND datname = pg_catalog.current_database()
			AND pg_catalog.age(d.xmin) NOT BETWEEN 0 AND pg_catalog.age(writer)::bigint - 1`
	// The set-up makes the table and its row in one transaction. An upgrade makes the table again, and keeps the row.
	badgeSQL = `SELECT badge, b.tableoid, b.xmin, b.xmin = t.xmin
		FROM freshet.badge b JOIN freshet.shard s ON s.id = b.shard JOIN pg_catalog.pg_type t ON t.typrelid = b.tableoid`
	digestsSQL = `SELECT bucket, epoch, owned, owned AND digest = epoch, ((digest >> 32) & 0xFFFFFFFF) | 1
		FROM freshet.ownership JOIN freshet.released USING (bucket) WHERE digest & 0xFFFFFFFF = epoch OR NOT owned AND digest IS NOT NULL`
	pastSQL = `SELECT ~seized.bucket, coalesce(seized.digest, 0), coalesce(taken.digest & 0xFFFFFFFF, 0), coalesce((taken.digest >> 32) & 0xFFFFFFFF, 0)
		FROM freshet.released seized LEFT JOIN freshet.released taken ON taken.bucket = seized.bucket - 65536
		WHERE seized.bucket BETWEEN -65536 AND -1 AND coalesce(seized.digest, taken.digest) IS NOT NULL`
	// Receipts past the claims' epoch are of claims that have not been read.
	handoversSQL = "SELECT pg_catalog.json_agg(h ORDER BY epoch, receipt, taken) FROM freshet.handovers() h WHERE epoch <= %d"
)

// LoadOwnership reads the shard's claims from one snapshot, in the order of their buckets.
func LoadOwnership(ctx context.Context, conn *pgconn.PgConn) (*origin.Ownership, error) {
	var batch postgres.Batch
	ownership := AskOwnership(&batch)
	if err := batch.Run(ctx, conn); err != nil {
		return nil, fmt.Errorf("read ownership: %w", WithSetUpHint(err))
	}
	return ownership, nil
}

// WithSetUpHint adds the fix to an error of which NotSetUp holds.
func WithSetUpHint(err error) error {
	if NotSetUp(err) {
		return fmt.Errorf("%w; %s", err, runSetup)
	}
	return err
}

// AskOwnership is LoadOwnership as part of a batch, of which it takes two round trips. The result is whole once that has run without an error.
func AskOwnership(batch *postgres.Batch) *origin.Ownership {
	r := &ownershipReader{batch: batch}
	r.ask(claimsSQL, r.takeClaims) // All the rest must be read after these.
	r.ask(confirmedSQL, r.takeConfirmed)
	r.ask(badgeSQL, r.takeBadge)
	r.ask(digestsSQL, r.takeDigests)
	r.ask(pastSQL, r.takePast)
	r.ask("SELECT coalesce(freshet.table_restored(), 0)", func(rows [][]string) { r.TableRestored = wal.LSN(r.number(rows[0][0], 63)) })
	return &r.Ownership
}

// ownershipReader fills in an Ownership from the answers to a batch.
type ownershipReader struct {
	origin.Ownership
	batch *postgres.Batch
	// err is a flaw in an answer.
	err error
}

func (r *ownershipReader) ask(sql string, take func(rows [][]string)) {
	r.batch.Add(sql, func(rows [][]string) error {
		take(rows)
		return r.err
	})
}

func (r *ownershipReader) number(text string, bits int) uint64 {
	n, err := strconv.ParseUint(text, 10, bits)
	if err != nil {
		r.err = err
	}
	return n
}

func (r *ownershipReader) claim(values []string) origin.Claim {
	return origin.Claim{Bucket: keyspace.Bucket(r.number(values[0], 16)), Epoch: keyspace.Epoch(r.number(values[1], 64)), Owned: values[2] == "t"}
}

// takeClaims also asks for what only some formats of the set-up have.
func (r *ownershipReader) takeClaims(rows [][]string) {
	if len(rows) == 0 {
		r.err = errors.New("freshet.shard is empty; " + runSetup)
		return
	}
	r.Shard, r.Epoch = keyspace.Shard(r.number(rows[0][0], 16)), keyspace.Epoch(r.number(rows[0][1], 64))
	for _, values := range rows {
		if values[2] == "" {
			break // The shard has never had a bucket.
		}
		r.Claims = append(r.Claims, r.claim(values[2:]))
	}
	if marksRestores := rows[0][5] == "t"; marksRestores {
		r.ask("SELECT freshet.restore_mark()", func(rows [][]string) { r.RestoreMark = origin.RestoreMark(r.number(rows[0][0], 32)) })
	}
	r.KeepsReceipts, r.RenewsMark = rows[0][6] == "t", rows[0][7] == "t"
	if r.KeepsReceipts {
		r.ask(fmt.Sprintf(handoversSQL, r.Epoch), r.takeHandovers)
	}
}

func (r *ownershipReader) takeConfirmed(rows [][]string) {
	if len(rows) == 1 {
		r.Confirmed = origin.Confirmation{Booted: origin.ServerTime(r.number(rows[0][0], 63)), Epoch: keyspace.Epoch(r.number(rows[0][1], 64))}
	}
}

func (r *ownershipReader) takeBadge(rows [][]string) {
	if len(rows) == 1 {
		r.Badge, r.Native = keyspace.Badge(r.number(rows[0][0], 16)), rows[0][3] == "t"
		r.Heritage = origin.Heritage(r.number(rows[0][1], 32)<<32 | r.number(rows[0][2], 32))
	}
}

// takeDigests has a later snapshot than the claims, so a claim may have been replaced.
func (r *ownershipReader) takeDigests(rows [][]string) {
	recorded := map[origin.Claim][]string{}
	for _, values := range rows {
		recorded[r.claim(values)] = values
	}
	for i, claim := range r.Claims {
		if values := recorded[claim]; values != nil && values[3] == "t" {
			r.Claims[i].Seized = true
		} else if values != nil {
			r.Claims[i].Rows = origin.RowsDigest(r.number(values[4], 32))
		}
	}
}

func (r *ownershipReader) takePast(rows [][]string) {
	past := map[keyspace.Bucket][]string{}
	for _, values := range rows {
		past[keyspace.Bucket(r.number(values[0], 16))] = values
	}
	for i := range r.Claims {
		if c := &r.Claims[i]; past[c.Bucket] != nil {
			values := past[c.Bucket]
			c.LastSeized, c.LastTaken = keyspace.Epoch(r.number(values[1], 64)), keyspace.Epoch(r.number(values[2], 32))
			c.LastRows = origin.RowsDigest(r.number(values[3], 32))
		}
	}
}

func (r *ownershipReader) takeHandovers(rows [][]string) {
	if rows[0][0] != "" {
		r.err = json.Unmarshal([]byte(rows[0][0]), &r.Handovers)
	}
}
