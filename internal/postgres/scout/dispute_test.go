package scout

import (
	"errors"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestAFirstAuditNamesEveryWrittenKeyOrFails(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true, Settings: map[string]string{"wal_keep_size": "1GB", "autovacuum": "off"}})
	shard.Exec("CREATE TABLE other (n int)")
	segment := wal.LSN(pgtest.Value[int64](t, shard.Primary(), "SELECT pg_size_bytes(current_setting('wal_segment_size'))"))
	primary, session := replica(shard), pgtest.Connect(t, shard.Primary().DSN)
	primary.Member = 0
	run := func(statements ...string) {
		for _, sql := range statements {
			_, err := session.Exec(t.Context(), sql)
			shardtest.Must(t, err)
		}
	}
	for _, c := range []struct {
		before, after, keys []string
		want                error
	}{
		{before: []string{"INSERT INTO trips VALUES (1), (2), (3)"}, after: []string{"DELETE FROM trips WHERE id = 1", "ANALYZE trips"}, keys: []string{"trips:1"}},
		{after: []string{"UPDATE trips SET id = 4 WHERE id = 2", "BEGIN; DELETE FROM trips; ROLLBACK"}, keys: []string{"trips:2", "trips:4"}},
		{before: []string{"BEGIN; INSERT INTO trips VALUES (5)", "SELECT pg_switch_wal()", "CHECKPOINT"}, after: []string{"INSERT INTO trips VALUES (6); COMMIT"}, keys: []string{"trips:5", "trips:6"}},
		{after: []string{"INSERT INTO other VALUES (1)"}},
		{after: []string{"INSERT INTO trips SELECT generate_series(100, 1000)"}, want: ErrWritten},
		{after: []string{"ALTER TABLE trips ADD extra int DEFAULT 1"}, want: ErrWritten},
		{after: []string{"TRUNCATE trips"}, want: ErrWritten},
	} {
		run("CHECKPOINT")
		run(c.before...)
		audit := Audit{Fork: shard.Flushed(), NamesKeys: true}
		run(c.after...)
		err := audit.Extend(t.Context(), primary, &origin.Sample{History: wal.History{Timeline: 1}, Held: shard.Flushed(), Segment: segment})
		if !errors.Is(err, c.want) || err == nil && !slices.Equal(slices.Sorted(slices.Values(audit.Dispute.Keys)), c.keys) {
			t.Errorf("after %q: got %+v and %v, want %q and %v", c.after, audit.Dispute, err, c.keys, c.want)
		}
	}
}

// A twin of the timeline that the shard has left has other records below the fork too.
func TestAnAuditFindsAWriteOnAServerWhoseLogEndsBeforeTheFork(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true, Settings: map[string]string{"wal_keep_size": "1GB"}})
	primary := replica(shard)
	primary.Member = 0
	segment := wal.LSN(pgtest.Value[int64](t, shard.Primary(), "SELECT pg_size_bytes(current_setting('wal_segment_size'))"))
	audit := Audit{Fork: shard.Flushed() + segment}
	extend := func() error {
		return audit.Extend(t.Context(), primary, &origin.Sample{History: wal.History{Timeline: 1}, Held: shard.Flushed(), Segment: segment})
	}
	shardtest.Must(t, extend())
	shard.Exec("INSERT INTO trips VALUES (1)")
	if err := extend(); !errors.Is(err, ErrWritten) {
		t.Errorf("got %v", err)
	}
}
