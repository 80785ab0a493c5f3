package record

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/test/audit/history"
)

const writeTimeout = 1500 * time.Millisecond

// change is a kind of transaction.
type change string

const (
	put      change = "put"   // inserts, or rewrites the body
	touch    change = "touch" // leaves the body, which the stream then omits if it is out of line
	remove   change = "delete"
	rekey    change = "rekey"    // moves the first key's row to the second key
	twice    change = "twice"    // deletes, inserts and touches each key
	undo     change = "undo"     // touches, then rolls a rewrite back to a savepoint
	spill    change = "spill"    // the same, with a large upload under the savepoint
	abandon  change = "abandon"  // rewrites, and rolls back
	truncate change = "truncate" // of all the shard's keys
)

var changes = []change{put, put, put, put, touch, touch, touch, touch, remove, remove, rekey, twice, undo, abandon}

const (
	putSQL = `INSERT INTO trips (id, status, body, rev) SELECT id, $2::bigint::text, id || $3::text, $2 FROM unnest($1::bigint[]) id
		ON CONFLICT (id) DO UPDATE SET status = excluded.status, body = excluded.body, rev = excluded.rev`
	touchSQL  = `UPDATE trips SET status = $2::bigint::text, rev = $2 WHERE id = ANY ($1)`
	deleteSQL = `DELETE FROM trips WHERE id = ANY ($1)`
	rowsSQL   = `SELECT id, rev, md5(body) FROM trips WHERE id = ANY ($1)`
)

func (c change) queue(batch *pgx.Batch, keys []int64, rev history.Rev, body string) {
	switch c {
	case put, abandon:
		batch.Queue(putSQL, keys, rev, body)
	case touch:
		batch.Queue(touchSQL, keys, rev)
	case remove:
		batch.Queue(deleteSQL, keys)
	case rekey:
		batch.Queue(deleteSQL, keys[1:])
		batch.Queue(`UPDATE trips SET id = $2 WHERE id = $1`, keys[0], keys[len(keys)-1])
		batch.Queue(touchSQL, keys, rev)
	case twice:
		batch.Queue(deleteSQL, keys)
		batch.Queue(putSQL, keys, -rev, body)
		batch.Queue(touchSQL, keys, rev)
	case undo, spill:
		batch.Queue(touchSQL, keys, rev)
		batch.Queue("SAVEPOINT s")
		batch.Queue(putSQL, keys, -rev, body)
		if c == spill {
			batch.Queue("INSERT INTO audit_uploads VALUES (repeat('x', 9000000))")
			batch.Queue("SELECT pg_sleep(0.5)")
		}
		batch.Queue("ROLLBACK TO s")
	case truncate:
		batch.Queue("TRUNCATE trips")
	}
}

func randomBody(random *rand.Rand, load Load) string {
	size := 20 + random.IntN(400)
	if random.IntN(5) == 0 && !load.Flood {
		size = 3000 + random.IntN(9000)
	}
	if load.Large && random.IntN(4) > 0 {
		size = base64.StdEncoding.DecodedLen(int(leastLargeBytes * math.Pow(8, random.Float64())))
	}
	noise := make([]byte, size)
	for i := range noise {
		noise[i] = byte(random.Uint32())
	}
	return base64.StdEncoding.EncodeToString(noise)
}

// write runs a transaction on keys of one shard that the caller has locked, and reports whether it
// was acknowledged.
func (a *actor) write(kind change, keys []int64) bool {
	var linger time.Duration
	if a.running && a.load.Lingering > 0 && a.random.Float64() < a.load.Lingering {
		linger = time.Duration(a.random.Int64N(int64(time.Second)))
	}
	patience := writeTimeout + linger
	if a.scripted {
		patience = slowTimeout
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	w := history.Write{Rev: history.Rev(a.revs.Add(1)), Kind: string(kind), Outcome: history.RolledBack}
	conn, err := a.store.primary(a.store.owner(keys[0])).pool.Acquire(ctx)
	if err != nil {
		return false
	}
	defer conn.Release()
	tx, err := conn.Begin(ctx)
	if err != nil {
		return false
	}
	defer tx.Rollback(ctx) //nolint:errcheck // A failure closes the connection, which rolls back too.
	if w.Rows, err = a.apply(ctx, tx, kind, keys, w.Rev); err != nil {
		return false
	}
	time.Sleep(linger)

	hasty := a.running && a.random.Float64() < a.load.Hasty
	if hasty {
		w.Kind += ", hasty"
		if _, err := tx.Exec(ctx, "SET LOCAL synchronous_commit = off"); err != nil {
			return false
		}
	}
	named := keyNames(keys)
	if kind == truncate || a.random.IntN(8) == 0 {
		named = nil
	}
	w.Start = a.log.Now()
	var covered bool
	switch {
	case kind == abandon:
	case hasty || a.random.IntN(2) == 0: // Only the helper can tell that a commit is hasty.
		w.Outcome, w.Token, covered = a.commitWithHelper(ctx, tx, named)
	default:
		w.Outcome, w.Token = commitWithSQL(ctx, tx, named)
		covered = w.Token != ""
	}
	w.End = a.log.Now()
	if covered {
		w.Session = a.session
		a.advance(a.token+","+w.Token, w.End, keys)
	}
	a.log.Add(history.History{Writes: []history.Write{w}})
	return w.Outcome == history.Acknowledged
}

// apply makes the change, and returns the rows as the database then has them.
func (a *actor) apply(ctx context.Context, tx pgx.Tx, kind change, keys []int64, rev history.Rev) (map[int64]history.Row, error) {
	rows := map[int64]history.Row{}
	var buckets []int64
	for _, key := range keys {
		rows[key] = history.Row{}
		buckets = append(buckets, key%a.store.buckets)
	}
	slices.Sort(buckets)
	buckets = slices.Compact(buckets)

	var batch pgx.Batch
	// An earlier write whose client gave up may still be committing. Its locks put this one after it.
	batch.Queue("SELECT pg_advisory_xact_lock(id) FROM unnest($1::bigint[]) id", keys)
	// The lock makes a release wait for this commit, so writes can go on through a move.
	var owned int
	batch.Queue("SELECT count(*) FROM (SELECT FROM freshet.ownership WHERE bucket = ANY ($1::bigint[]) AND owned FOR SHARE) o", buckets).
		QueryRow(func(row pgx.Row) error { return row.Scan(&owned) })
	batch.Queue("INSERT INTO audit_journal VALUES ($1)", rev)
	kind.queue(&batch, keys, rev, randomBody(a.random, a.load))
	batch.Queue(rowsSQL, keys).Query(func(found pgx.Rows) error { return scanRows(found, rows) })
	if err := tx.SendBatch(ctx, &batch).Close(); err != nil {
		return nil, err
	}
	if owned != len(buckets) {
		return nil, fmt.Errorf("the shard owns %d of %d buckets", owned, len(buckets))
	}
	return rows, nil
}

func scanRows(found pgx.Rows, into map[int64]history.Row) error {
	var key int64
	var row history.Row
	_, err := pgx.ForEachRow(found, []any{&key, &row.Rev, &row.Body}, func() error {
		into[key] = row
		return nil
	})
	return err
}

// commitWithHelper also reports whether the helper said that its token covers the write.
func (a *actor) commitWithHelper(ctx context.Context, tx pgx.Tx, keys []string) (_ history.Outcome, token string, covered bool) {
	var err error
	commit := func(session *freshet.Session) { err = session.Commit(ctx, tx, keys...) }
	if a.web == nil {
		session := a.helper.NewSession()
		commit(session)
		token = session.Token()
	} else if next, failure := a.web.serve("", commit); failure != nil {
		return history.Unknown, "", false
	} else {
		token = next
	}
	switch {
	case err == nil, errors.Is(err, freshet.ErrNoToken):
		return history.Acknowledged, token, err == nil
	case errors.Is(err, freshet.ErrNotCommitted):
		return history.RolledBack, "", false
	default:
		return history.Unknown, "", false
	}
}

func commitWithSQL(ctx context.Context, tx pgx.Tx, keys []string) (_ history.Outcome, token string) {
	if tx.Commit(ctx) != nil {
		return history.Unknown, ""
	}
	sql, args := "SELECT freshet.token(VARIADIC $1::text[])", []any{keys}
	if keys == nil {
		sql, args = "SELECT freshet.token()", nil
	}
	_ = tx.Conn().QueryRow(ctx, sql, args...).Scan(&token) // Without a token, the write is still acknowledged.
	return history.Acknowledged, token
}
