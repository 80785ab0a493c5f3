package scout

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestASurveyFindsTheStampThatTheStreamGave(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true,
		Settings: map[string]string{"wal_keep_size": "1GB", "max_prepared_transactions": "1", "autovacuum": "off", "logical_decoding_work_mem": "64kB"}})
	logical := startStream(t, shard)
	segment := wal.LSN(pgtest.Value[int64](t, shard.Primary(), "SELECT pg_size_bytes(current_setting('wal_segment_size'))"))
	history := wal.History{Timeline: 1}
	surveyAlone := func(through wal.LSN) origin.Surveyed {
		logical.reach(through)
		found, _, err := Survey(t.Context(), replica(shard), origin.SurveyRequest{Through: through, History: history, Segment: segment})
		shardtest.Must(t, err)
		return found
	}
	survey := func(through wal.LSN) origin.Stamp { return surveyAlone(through).Stamp }
	const padding = "SELECT pg_logical_emit_message(false, '', repeat('x', 200000)), pg_switch_wal()"
	var last origin.Commit
	var positions []wal.LSN
	for _, statements := range [][]string{
		{"INSERT INTO trips VALUES (1)"},
		{"INSERT INTO trips SELECT generate_series(10, 10000)"},
		{"BEGIN; INSERT INTO trips VALUES (2); PREPARE TRANSACTION 'a'", "COMMIT PREPARED 'a'"},
		{"SELECT pg_replication_origin_create('o')", `SELECT pg_replication_origin_session_setup('o');
			SELECT pg_replication_origin_xact_setup('1/1', '2020-01-01'); INSERT INTO trips VALUES (3)`},
	} {
		for _, sql := range statements {
			shard.Exec(sql)
		}
		shard.Exec(padding)
		atFileEnd := survey(shard.Flushed())
		logical.mu.Lock()
		last = logical.commits[len(logical.commits)-1]
		logical.mu.Unlock()
		if atFileEnd != last.Stamp || survey(last.End) != last.Stamp || survey(last.End+100_000) != last.Stamp {
			t.Errorf("%q: a survey does not find the commit's stamp", statements)
		}
		if survey(last.End-1) == last.Stamp {
			t.Errorf("%q: a survey finds a commit that ends later", statements)
		}
		positions = append(positions, last.End-1, last.End, last.End+100_000)
	}
	first, also, err := Survey(t.Context(), replica(shard), origin.SurveyRequest{Through: positions[0], Also: positions[1:], History: history, Segment: segment})
	shardtest.Must(t, err)
	var alone []origin.Surveyed
	for _, through := range positions {
		alone = append(alone, surveyAlone(through))
	}
	if together := slices.Insert(also, 0, first); !slices.Equal(together, alone) {
		t.Errorf("one survey finds %v, and one for each position %v", together, alone)
	}
	shard.Exec("CHECKPOINT")
	if survey(shard.Flushed()) == last.Stamp {
		t.Error("a checkpoint has no stamp, so a quiet log would soon have none")
	}
}
