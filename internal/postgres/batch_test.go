package postgres_test

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
)

func TestABatchRunsEachQueryAsATransactionInOrder(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, shardtest.Start(t, pgtest.Options{}).Primary().DSN).PgConn()
	var batch postgres.Batch
	var got []string
	note := func(rows [][]string) error {
		got = append(got, slices.Concat(rows...)...)
		return nil
	}
	batch.Add("SELECT set_config('test.mark', 'local', true)", func(rows [][]string) error {
		batch.Add("SELECT 'added'", note)
		return note(rows)
	})
	batch.Add("SELECT WHERE false", nil)
	batch.Add("SELECT 'mark:' || current_setting('test.mark'); SELECT 'second'", note)
	shardtest.Must(t, batch.Run(t.Context(), conn))
	if want := []string{"local", "mark:", "second", "added"}; !slices.Equal(got, want) {
		t.Errorf("the rows are %q, want %q", got, want)
	}
}

func TestAFailedBatchLeavesNoAnswerForTheNextQuery(t *testing.T) {
	t.Parallel()
	const divisionByZero = "22012"
	conn := pgtest.Connect(t, shardtest.Start(t, pgtest.Options{}).Primary().DSN).PgConn()
	var batch postgres.Batch
	batch.Add("SELECT 1", nil)
	batch.Add("SELECT 1 / 0", nil)
	if err := batch.Run(t.Context(), conn); postgres.SQLState(err) != divisionByZero {
		t.Fatalf("the batch gave %v", err)
	}
	if rows, err := postgres.Query(t.Context(), conn, "SELECT 2"); err != nil || rows[0][0] != "2" {
		t.Fatalf("after a failure of the last query, the next gave %q, %v", rows, err)
	}

	batch.Add("SELECT 1 / 0", nil)
	batch.Add("SELECT 3", func([][]string) error {
		t.Error("the rows behind a failure were taken")
		return nil
	})
	if err := batch.Run(t.Context(), conn); postgres.SQLState(err) != divisionByZero || !conn.IsClosed() {
		t.Errorf("with an answer still due, the batch gave %v, and the connection is closed: %t", err, conn.IsClosed())
	}
}
