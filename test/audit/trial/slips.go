package trial

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const undefinedFunction = "42883"

// slip runs SQL that an operator or a writer must not, and fails unless the shard refuses it.
func (r *run) slip(ctx context.Context, what string, shard int, sql string) error {
	err := r.recorder.Exec(ctx, shard, sql)
	if err == nil {
		time.Sleep(4 * time.Second) // for the record to show the harm
		return fmt.Errorf("shard %d accepted %s", shard, what)
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code == undefinedFunction {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}

// slipInMoves follows a move from shard 0 to shard 1. Bucket 1 has always been shard 1's.
func (r *run) slipInMoves(ctx context.Context) error {
	var moved, released, uncopied string
	if err := r.recorder.Query(ctx, 0, `SELECT array_agg(bucket)::text, freshet.release(array_agg(bucket))::text
		FROM freshet.ownership WHERE NOT owned`, &moved, &released); err != nil {
		return err
	}
	whole, err := os.ReadFile(filepath.Join(r.dir, "node0.yaml"))
	errs := []error{
		err,
		r.slip(ctx, "a token for another shard's key", 0, "SELECT freshet.token('trips:1')"),
		r.slip(ctx, "a token for a key that has moved", 0, fmt.Sprintf("SELECT freshet.token('trips:' || ('%s'::int[])[1])", moved)),
		r.slip(ctx, "a take with no release", 0, "SELECT freshet.take('{1}', 3)"),
		r.slip(ctx, "a take with the receipt of other buckets", 0, fmt.Sprintf("SELECT freshet.take('{1}', %s)", released)),
		r.slip(ctx, "a take of what it had released", 0, fmt.Sprintf("SELECT freshet.take('%s', %s)", moved, released)),
		r.slip(ctx, "a write of another shard's key", 0, "INSERT INTO trips (id, rev, status, body) VALUES (-1, 0, '', '')"),
		r.recorder.Exec(ctx, 1, "SELECT freshet.close('{3}')"),
		r.recorder.Query(ctx, 1, "SELECT freshet.release('{3}')::text", &uncopied),
		r.slip(ctx, "a take of rows that were never copied", 0, fmt.Sprintf("SELECT freshet.take('{3}', %s)", uncopied)),
		r.recorder.Exec(ctx, 1, "SELECT freshet.seize('{3}')"),
	}
	if r.freshet(ctx, "member", "out", "0", "s0m0") == nil {
		errs = append(errs, errors.New("a primary that answers was marked out"), r.freshet(ctx, "member", "in", "0", "s0m0"))
	}
	if err := r.reload(ctx, regexp.MustCompile(`  - members:\n(.*name: s1m.*\n)+`).ReplaceAll(
		bytes.Replace(whole, []byte("buckets:"), []byte("initial_shards: 2, buckets:"), 1), nil)); !errors.Is(err, errRefused) {
		errs = append(errs, errors.New("a file without a shard that owns buckets was not refused"), err)
	}
	return errors.Join(append(errs, r.reload(ctx, whole))...)
}
