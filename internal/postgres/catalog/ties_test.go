package catalog_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestAListIsRefusedIfANodeCouldBreakItsTiesInAnotherWay(t *testing.T) {
	t.Parallel()
	const worded, whole, top = "text COLLATE worded", "max_rows: 4", "order: [day desc], limit: 2"
	cases := []struct {
		kind, list, unique string
		served             bool
	}{
		{"leg", whole, "", false},
		{"leg", top, "", false},
		{worded, whole, "", false},
		{worded, top, "", false},
		{worded, top, "(trip, day) WHERE day > 0", false},
		{worded, top, "(trip, day)", true},
		{worded, whole, "(trip, day)", false},
		{"leg", whole + ", where: {k: pickup}", "", true},
		{"letter", top, "", true},
		{`text COLLATE "POSIX"`, top, "", true},
		{"varchar(9)", top, "", true}, // the database's collation is C
	}
	schema := "CREATE TYPE leg AS ENUM ('pickup', 'dropoff'); CREATE TYPE letter AS ENUM ('a', 'b');"
	// Not every server has ICU, and not every system a language's locale.
	schema += `DO $$ BEGIN EXECUTE format('CREATE COLLATION worded FROM %I', (SELECT collname FROM pg_collation WHERE collencoding IN (-1, pg_char_to_encoding('UTF8'))
		AND (collname = 'und-x-icu' OR collprovider = 'c' AND collcollate NOT IN ('C', 'POSIX')) LIMIT 1)); END $$;`
	var tables []string
	for i, c := range cases {
		schema += fmt.Sprintf("CREATE TABLE t%d (trip int, k %s, day int NOT NULL, PRIMARY KEY (trip, k)); CREATE INDEX ON t%[1]d (trip, day);", i, c.kind)
		if c.unique != "" {
			schema += fmt.Sprintf("CREATE UNIQUE INDEX ON t%d %s;", i, c.unique)
		}
		tables = append(tables, fmt.Sprintf("{name: t%d, by: [trip], %s}", i, c.list))
	}
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), shardtest.SpecOf(t, 1, tables...)
	install(t, primary, schema, spec)
	conn := connect(t, primary)
	for i, table := range load(t, conn, spec).Tables {
		if (table.Problem == "") != cases[i].served || !table.Followed() {
			t.Errorf("%+v has problem %q", cases[i], table.Problem)
		}
		if _, fix, refused := strings.Cut(table.Problem, "or run "); refused {
			pgtest.Exec(t, primary, strings.TrimSuffix(fix, ", which locks the table"))
			if problem := load(t, conn, spec).Tables[i].Problem; problem != "" {
				t.Errorf("after %s: %s", fix, problem)
			}
		}
	}
}
