package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

// Each look for a keeper takes over 1 ms of the server's processors, which the keeper's probe needs.
func TestOnlyTheFirstHeldWriterLooksOftenForAKeeper(t *testing.T) {
	t.Parallel()
	m := promoted(t, specOf(1), shardtest.Trips, "")
	later := pgtest.Connect(t, m.DSN)
	run(t, later, "SET track_functions = 'pl'; BEGIN")
	first := make(chan error, 1)
	go func() { first <- m.Exec(t.Context(), write) }()
	shardtest.AwaitSQL(t, m, "SELECT pg_sequence_last_value('freshet.held_since') IS NOT NULL")

	run(t, later, "DO $$ BEGIN INSERT INTO trips VALUES (1); RAISE 'it was not held'; EXCEPTION WHEN read_only_sql_transaction THEN END $$")
	var looks int
	shardtest.Must(t, later.QueryRow(t.Context(), "SELECT pg_stat_get_xact_function_calls('freshet.keeper_admits'::regproc)").Scan(&looks))
	if looks < 1 || looks > 10 {
		t.Errorf("the second writer looked %d times in its 2 s", looks)
	}
	if err := <-first; err == nil {
		t.Error("the first writer was not held")
	}
}
