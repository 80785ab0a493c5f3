package setup_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// A ticket has a quick check of its own for a single key.
func TestATicketTakesEachKeyAsATokenDoes(t *testing.T) {
	t.Parallel()
	m, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(2)
	hashed := config.TableRouting{By: keyspace.Hash, Function: "crc32"}
	spec.Tables = nil
	for name, table := range map[string]struct {
		columns string
		config.Table
	}{
		"t":     {"a bigint PRIMARY KEY", config.Table{}},
		"t0":    {"a text PRIMARY KEY", config.Table{Routing: hashed}},
		"t_":    {"a uuid PRIMARY KEY", config.Table{Routing: hashed}},
		"bytes": {"a bytea PRIMARY KEY", config.Table{Routing: hashed}},
		"pair":  {"a int, b text, PRIMARY KEY (a, b)", config.Table{RouteBy: "a"}},
		"riap":  {"a text, b int, PRIMARY KEY (a, b)", config.Table{RouteBy: "b"}},
	} {
		pgtest.Exec(t, m, fmt.Sprintf("CREATE TABLE %s (%s)", name, table.columns))
		table.Name = name
		spec.Tables = append(spec.Tables, table.Table)
	}
	pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
	conn := pgtest.Connect(t, m.DSN)
	outcome := func(function, key string, fields int) string {
		var text string
		if err := conn.QueryRow(t.Context(), "SELECT freshet."+function+"($1)", key).Scan(&text); err != nil {
			if !strings.Contains(err.Error(), "does not own") {
				t.Errorf("%s: %v", key, err)
			}
			return "refused"
		} else if first, _, _ := strings.Cut(text, ","); strings.Count(first, ".") < fields {
			return "widened"
		}
		return "named"
	}
	values := []string{"", ":", ":0", ":1", ":-2", ":02", ":+2", ": 2", ":99999999999999999999", ":a", ":d", ":ab", ":AB", ":0a", ":%3A", ":%", ":" + strings.Repeat("ab", 60)}
	for i := range 4 {
		values = append(values, fmt.Sprintf(":0000000a-0000-0000-0000-00000000000%d", 3*i), fmt.Sprintf(":0000000A-0000-0000-0000-00000000000%d", 3*i))
	}
	compare := func(prefix string) {
		seen, quick := map[string]bool{}, 0
		for _, first := range values {
			for _, second := range []string{"", ":2", ":3", ":x%25", ":2:2"} {
				key := prefix + first + second
				got, want := outcome("ticket", key, 10), outcome("token", key, 5)
				if seen[got] = true; got != want {
					t.Errorf("%q is %s by a ticket, and %s by a token", key, got, want)
				}
				if ask[bool](t, conn, fmt.Sprintf("SELECT freshet.spells_%s(key, freshet.open_buckets()) IS TRUE FROM unnest('{\"%s\"}'::text[]) key", prefix, key)) {
					quick++
				}
			}
		}
		if len(seen) < 3 || quick == 0 {
			t.Errorf("the keys of %s are only %v, and %d pass the quick check", prefix, seen, quick)
		}
	}
	for _, table := range spec.Tables {
		compare(table.Name)
	}
	pgtest.Exec(t, m, "ALTER TABLE t0 ALTER a TYPE uuid USING a::uuid")
	compare("t0")
}
