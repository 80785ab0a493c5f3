// Package pgtest gives a test a shard of real PostgreSQL servers, which ends with the test.
package pgtest

import (
	"maps"
	"os"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
)

// Options describe the shard. The zero value is a lone primary.
type Options = pgshard.Options

// Start returns a new shard, which commits and locks only what its test tells it to.
// Autovacuum would do both within a minute, and so only in a run that is slow by chance.
func Start(t testing.TB, opts Options) *pgshard.Shard {
	t.Helper()
	settings := map[string]string{"autovacuum": "off"}
	maps.Copy(settings, opts.Settings)
	opts.Settings = settings
	return StartWithAutovacuum(t, opts)
}

// StartWithAutovacuum is for a test of whole nodes. Without PostgreSQL the test fails, since a skip would look like a pass.
func StartWithAutovacuum(t testing.TB, opts Options) *pgshard.Shard {
	t.Helper()
	if opts.Password == "" {
		var err error
		if opts.Template, err = template(); err != nil {
			t.Fatal(err)
		}
	}
	shard, err := pgshard.Start(t.Context(), opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, m := range shard.Members {
			if t.Failed() && m.PID() == 0 {
				text, _ := os.ReadFile(m.Log)
				t.Logf("%s is down, and its log ends:\n%s", m.Name, text[max(0, len(text)-2000):])
			}
		}
		if err := shard.Close(); err != nil {
			t.Error(err)
		}
	})
	return shard
}

// Exec runs SQL on a member as the superuser. Without arguments, it may be several statements.
func Exec(t testing.TB, m *pgshard.Member, sql string, args ...any) {
	t.Helper()
	if err := m.Exec(t.Context(), sql, args...); err != nil {
		t.Fatal(err)
	}
}

// Value runs a query of one row and one column on a member as the superuser.
func Value[T any](t testing.TB, m *pgshard.Member, sql string, args ...any) T {
	t.Helper()
	value, err := pgshard.Value[T](t.Context(), m, sql, args...)
	if err != nil {
		t.Fatal(err)
	}
	return value
}

// Connect opens a connection that is closed with the test.
func Connect(t testing.TB, url string) *pgx.Conn {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.PgConn().Conn().Close() })
	return conn
}
