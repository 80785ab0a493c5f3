package fill_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/stream"
)

const formTypes = `CREATE TYPE mood AS ENUM ('ok', 'not, ok');
	CREATE DOMAIN positive AS int CHECK (VALUE > 0);
	CREATE DOMAIN positives AS positive[];
	CREATE TYPE nothing AS ();
	CREATE TYPE stop AS (name text, at timestamptz, tags text[], raw bytea);
	CREATE TYPE floatrange AS RANGE (subtype = float8);`

// forms is the table of JSON forms in docs/tables.md, with the awkward cases of each.
var forms = []struct{ sqlType, value, json string }{
	{"boolean", "true", `true`},
	{"smallint", "-5", `-5`},
	{"bigint", "9223372036854775807", `9223372036854775807`},
	{"numeric", "12345678901234567890.1234567890100", `"12345678901234567890.1234567890100"`},
	{"numeric", "'NaN'", `"NaN"`},
	{"real", "0.1", `0.1`},
	{"float8", "0.1::float8 + 0.2", `0.30000000000000004`},
	{"float8[]", "'{NaN,Infinity,-Infinity,-0,1e100}'", `["NaN","Infinity","-Infinity",-0,1e+100]`},
	{"money", "1234.5", `"$1,234.50"`},
	{"text", `E'"\\\n\t\x01<é😀'`, `"\"\\\n\t\u0001<é😀"`},
	{"text", "''", `""`},
	{"text", "NULL", `null`},
	{"char(3)", "'a'", `"a  "`},
	{"bytea", `'\x00ff22'`, `"AP8i"`},
	{"bytea", `''`, `""`},
	{"uuid", "'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'", `"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"`},
	{"timestamptz", "'2024-02-29 12:00:00.25+02'", `"2024-02-29T10:00:00.25Z"`},
	{"timestamptz[]", `'{infinity,"0044-03-15 12:00+00 BC"}'`, `["infinity","0044-03-15T12:00:00Z BC"]`},
	{"timestamp", "'2024-02-29 12:00'", `"2024-02-29T12:00:00"`},
	{"date", "'2024-02-29'", `"2024-02-29"`},
	{"time", "'12:00'", `"12:00:00"`},
	{"interval", "'1 year 2 days 90 minutes'", `"P1Y2DT1H30M"`},
	{"json", `'{"b":1,  "a":[1.0]}'`, `{"b":1,  "a":[1.0]}`},
	{"jsonb", `'{"b":1,"a":"é"}'`, `{"a": "é", "b": 1}`},
	{"jsonb[]", `ARRAY['{"a":"\""}', 'null', '[]']::jsonb[]`, `[{"a": "\""},null,[]]`},
	{"int[]", "'[0:1][1:2]={{1,NULL},{3,4}}'", `[[1,null],[3,4]]`},
	{"int[]", "'{}'", `[]`},
	{"text[]", `ARRAY['', 'NULL', NULL, 'a "b" \', '{,}']`, `["","NULL",null,"a \"b\" \\","{,}"]`},
	{"box[]", "'{(1,1),(0,0);(2,2),(0,0)}'", `["(1,1),(0,0)","(2,2),(0,0)"]`},
	{"int2vector", "'1 2'", `"1 2"`},
	{"mood[]", `'{ok,"not, ok"}'`, `["ok","not, ok"]`},
	{"positive", "1", `1`},
	{"positives", "'{1,2}'", `[1,2]`},
	{"information_schema.cardinal_number", "1", `1`},
	{"nothing", "'()'", `{}`},
	{"stop", "ROW('', NULL, NULL, NULL)", `{"name":"","at":null,"tags":null,"raw":null}`},
	{"stop[]", `ARRAY[ROW('a "b"\', '2024-01-01Z', ARRAY['c,d', ''], '\x01')::stop, NULL]`,
		`[{"name":"a \"b\"\\","at":"2024-01-01T00:00:00Z","tags":["c,d",""],"raw":"AQ=="},null]`},
	{"tstzrange", "'[2024-01-01Z,)'", `"[\"2024-01-01 00:00:00+00\",)"`},
	{"floatrange", "'[1.5,2)'", `"[1.5,2)"`},
	{"inet", "'10.0.0.1/8'", `"10.0.0.1/8"`},
}

// rowSink hands on the changes of a stream.
type rowSink struct {
	started chan struct{}
	changes chan origin.Change
	catalog *origin.Catalog
}

func (s rowSink) Catalog() *origin.Catalog   { return s.catalog }
func (s rowSink) Started(origin.StreamStart) { close(s.started) }
func (s rowSink) Confirmable() wal.LSN       { return wal.Never }
func (s rowSink) Progress(commits []origin.Commit, _ wal.LSN) {
	for _, commit := range commits {
		for _, change := range commit.Changes {
			s.changes <- change
		}
	}
}

func TestEveryTypeHasOneFormFromFillAndStream(t *testing.T) {
	eachRoute(t, func(t *testing.T, route func(*pgshard.Member) string) {
		columns, values, fields := []string{"id int PRIMARY KEY"}, []string{"1"}, []string{`"id":1`}
		for i, form := range forms {
			columns = append(columns, fmt.Sprintf("c%d %s", i, form.sqlType))
			values = append(values, form.value)
			fields = append(fields, fmt.Sprintf(`"c%d":%s`, i, form.json))
		}
		want := "{" + strings.Join(fields, ",") + "}"
		if !json.Valid([]byte(want)) {
			t.Fatalf("not JSON: %s", want)
		}
		f := start(t, 0, formTypes+"CREATE TABLE t ("+strings.Join(columns, ", ")+")")
		lease := f.lease(f.Primary(), "t:1")
		lease.Member = route(f.Primary())

		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		described, err := catalog.Load(ctx, pgtest.Connect(t, f.Primary().TierURL).PgConn(), f.spec)
		if err != nil {
			t.Fatal(err)
		}
		sink, ended := rowSink{make(chan struct{}), make(chan origin.Change, 1), described}, make(chan error, 1)
		go func() { ended <- stream.Run(ctx, postgres.Target{Spec: f.spec, Node: "n"}, sink) }()
		select {
		case <-sink.started:
		case err := <-ended:
			t.Fatal(err)
		}
		f.exec("INSERT INTO t VALUES (" + strings.Join(values, ", ") + ")")

		f.expectRow(lease, want)
		select {
		case change := <-sink.changes:
			if change.Key != lease.Key || change.Bucket != lease.Bucket || string(change.Row) != want {
				t.Errorf("the stream has %s:\n%s, want\n%s", change.Key, change.Row, want)
			}
		case err := <-ended:
			t.Fatal(err)
		}
	})
}
