package pgxtx

import (
	"testing"

	"github.com/jackc/pgx/v5"
)

func parse(t testing.TB, settings string) *pgx.ConnConfig {
	parsed, err := pgx.ParseConfig("host=none.invalid " + settings)
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestNoSettingOfPgxKeepsATransactionFromBeingMarked(t *testing.T) {
	for name, value := range map[string]string{
		"PGSSLCERTMODE": "require", "PGSSLMODE": "require", "PGCHANNELBINDING": "require", "PGREQUIREAUTH": "scram-sha-256",
		"PGTARGETSESSIONATTRS": "primary", "PGMINPROTOCOLVERSION": "3.2", "PGSSLNEGOTIATION": "direct",
	} {
		t.Setenv(name, value)
	}
	parsed := parse(t, "default_query_exec_mode=simple_protocol")
	t.Setenv("PGSERVICE", "in a file that only the connection's own settings name")
	noServerSettings.Store(nil)
	tx, err := newCommitted(parsed.Copy)
	if err == nil {
		err = tx.Commit(t.Context())
	}
	if err != nil {
		t.Error(err)
	}
}

// Each Session.Commit pays this once.
func BenchmarkNewCommitted(b *testing.B) {
	parsed := parse(b, "")
	b.ReportAllocs()
	for b.Loop() {
		if _, err := newCommitted(parsed.Copy); err != nil {
			b.Fatal(err)
		}
	}
}
