package scout

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestAnAuditTellsWritesFromHousekeeping(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true,
		Settings: map[string]string{"wal_keep_size": "1GB", "max_prepared_transactions": "1", "autovacuum": "off"}})
	shard.Exec("INSERT INTO trips SELECT generate_series(100, 5000); CREATE TABLE other (n int, tags int[]); CREATE INDEX ON other USING gin (tags)")
	segment := wal.LSN(pgtest.Value[int64](t, shard.Primary(), "SELECT pg_size_bytes(current_setting('wal_segment_size'))"))
	primary, session := replica(shard), pgtest.Connect(t, shard.Primary().DSN)
	primary.Member = 0
	const nextFile = "SELECT pg_switch_wal()"
	for _, c := range []struct {
		before, after []string
		want          error
	}{
		{after: []string{"ANALYZE", "CHECKPOINT", nextFile, "VACUUM ANALYZE trips"}},
		{before: []string{"INSERT INTO trips VALUES (1)"}, after: []string{"BEGIN; DELETE FROM trips; ROLLBACK", "CHECKPOINT"}},
		{before: []string{"BEGIN; INSERT INTO other VALUES (1); ROLLBACK"}, after: []string{"VACUUM other", "CHECKPOINT"}},
		{before: []string{"BEGIN; ANALYZE trips", nextFile, "CHECKPOINT"}, after: []string{"COMMIT"}},
		{after: []string{"ANALYZE trips", nextFile, "INSERT INTO trips VALUES (2)"}, want: ErrWritten},
		{after: []string{"BEGIN; SAVEPOINT s; INSERT INTO other VALUES (1); RELEASE s; CHECKPOINT", "COMMIT"}, want: ErrWritten},
		{before: []string{"BEGIN; INSERT INTO trips VALUES (3)", nextFile, "CHECKPOINT"}, after: []string{"COMMIT"}, want: ErrWritten},
		{before: []string{"BEGIN; INSERT INTO trips VALUES (4); PREPARE TRANSACTION 'a'", nextFile, "CHECKPOINT"}, after: []string{"COMMIT PREPARED 'a'"}, want: ErrWritten},
		{before: []string{"INSERT INTO other VALUES (1, '{1}')"}, after: []string{"BEGIN; ANALYZE other; SELECT gin_clean_pending_list('other_tags_idx'); COMMIT"}},
		{before: []string{"VACUUM FULL"}, after: []string{"ANALYZE"}},
		{after: []string{"VACUUM FULL pg_statistic"}, want: ErrWritten},
		{after: []string{"TRUNCATE trips"}, want: ErrWritten},
	} {
		for _, sql := range append([]string{"CHECKPOINT"}, c.before...) {
			_, err := session.Exec(t.Context(), sql)
			shardtest.Must(t, err)
		}
		audit := Audit{Fork: shard.Flushed()}
		for i, sql := range c.after {
			_, err := session.Exec(t.Context(), sql)
			shardtest.Must(t, err)
			var want error
			if i == len(c.after)-1 {
				want = c.want
			}
			sample := &origin.Sample{History: wal.History{Timeline: 1}, Held: shard.Flushed(), Segment: segment}
			if err := audit.Extend(t.Context(), primary, sample); !errors.Is(err, want) {
				t.Errorf("with %q before the fork and %q after it: got %v, want %v", c.before, c.after[:i+1], err, want)
			}
		}
	}
}
