package setup_test

import (
	"bytes"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestOnlyARestoreDrawsANewNumber(t *testing.T) {
	t.Parallel()
	installation, err := pgbin.Find()
	shardtest.Must(t, err)
	original, restored := start(t, specOf(1), 0), pgtest.Start(t, pgtest.Options{}).Primary()
	script, err := installation.Command("pg_dump", "--no-privileges", original.DSN).Output()
	shardtest.Must(t, err)
	restore := installation.Command("psql", "--set=ON_ERROR_STOP=1", restored.DSN)
	restore.Stdin = bytes.NewReader(script)
	shardtest.Must(t, restore.Run())

	const number = "SELECT freshet.restore_number()"
	drawn := pgtest.Value[int64](t, restored, number)
	if drawn == pgtest.Value[int64](t, original, number) {
		t.Error("the restore kept the number")
	}
	for _, how := range []string{"", "CONCURRENTLY"} {
		pgtest.Exec(t, restored, "REFRESH MATERIALIZED VIEW "+how+" freshet.restored")
		if pgtest.Value[int64](t, restored, number) != drawn {
			t.Errorf("REFRESH %s counts as a restore", how)
		}
	}
}
