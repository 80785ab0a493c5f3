package catalog_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/fill"
)

const (
	tripsSQL = `CREATE TYPE stage AS ENUM ('new', 'riding', 'done');
CREATE TYPE pair AS (a int, b int);
CREATE TABLE t (id bigint PRIMARY KEY, rider bigint NOT NULL, driver int, stage stage, at timestamptz NOT NULL,
  kind varchar(9), code text COLLATE "C" NOT NULL, name text NOT NULL, paid boolean, tier smallint, big bigint, tag uuid, fare numeric, pair pair)`
	partedSQL = tripsSQL + ` PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100);
ALTER TABLE t REPLICA IDENTITY FULL; ALTER TABLE low REPLICA IDENTITY FULL`
)

func planOf(t *testing.T, table origin.Table) (plan fill.Plan) {
	t.Helper()
	if err := json.Unmarshal([]byte(table.Plan), &plan); err != nil {
		t.Fatalf("%s has no plan: %s", table.Name, table.Problem)
	}
	return plan
}

func TestALookUpIsDescribedAsTheStreamWillSeeIt(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	spec := shardtest.SpecOf(t, 2, `{name: t, key: [id, rider], route_by: rider, columns: [fare]}`,
		`{name: last, relation: t, by: [rider], where: {paid: true, tier: [007, null], stage: riding}, order: [at desc], limit: 20, columns: [fare]}`)
	install(t, primary, tripsSQL+`; CREATE UNIQUE INDEX wide ON t (id, rider); ALTER TABLE t REPLICA IDENTITY USING INDEX wide;
CREATE INDEX serves ON t (rider, stage, at) WHERE paid AND (tier = 7 OR tier IS NULL)`, spec)
	tables := load(t, connect(t, primary), spec).Tables
	id := fill.KeyColumn{Name: "id", Type: keyspace.Int64, Number: 1}
	want := fill.Selection{
		PrimaryKey: []fill.KeyColumn{id}, Limit: 20, Bare: true, Index: pgtest.Value[uint32](t, primary, "SELECT 'serves'::regclass::oid"),
		Where: []fill.Condition{
			{Name: "paid", Number: 9, Values: []string{"t"}},
			{Name: "stage", Number: 4, Values: []string{"riding"}, Labels: []uint32{pgtest.Value[uint32](t, primary, "SELECT oid FROM pg_enum WHERE enumlabel = 'riding'")}},
			{Name: "tier", Number: 10, Values: []string{"7"}, Null: true},
		},
		Order: []fill.SortColumn{{KeyColumn: fill.KeyColumn{Name: "at", Type: keyspace.TimestampTZ, Number: 5}, Descending: true}, {KeyColumn: id, Descending: true}},
	}
	if got := planOf(t, tables[1]).Selection; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got := tables[0].Relations[0]; fmt.Sprint(got.KeyAt, got.PrimaryKeyAt) != "[0 1] [0]" {
		t.Errorf("the keys are at %+v (%s)", got, tables[0].Problem)
	}
	for i, key := range []string{"t:4:7", "last:7"} {
		if bucket, err := tables[i].Bucket(key); bucket != 3 || !tables[i].Confined {
			t.Errorf("%s is in bucket %d (%v), confined: %t", key, bucket, err, tables[i].Confined)
		}
	}
}

// The catalog cannot ask the planner, so this does: whatever is accepted must run with no scan and no whole sort.
func TestOnlyAnIndexThatThePlannerCanUseServesALookUp(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	undivided := shardtest.SpecOf(t, 1, "t")
	undivided.Routing.Buckets = 1 // so that no look-up needs a set-up of its own
	install(t, primary, tripsSQL+"; ALTER TABLE t REPLICA IDENTITY FULL", undivided)
	conn := pgtest.Connect(t, primary.DSN).PgConn()
	run := func(sql string) string {
		t.Helper()
		rows, err := postgres.Query(t.Context(), conn, sql)
		if err != nil {
			t.Fatalf("%s: %v", sql, err)
		}
		return fmt.Sprint(rows)
	}
	const row, list, top = "key: [rider]", "by: [rider], max_rows: 4", "by: [rider], limit: 4, order: "
	for _, c := range []struct {
		lookup, index string
		serves        bool
	}{
		{row, "UNIQUE (rider)", true},
		{row, "UNIQUE (rider) INCLUDE (fare)", true},
		{row, "UNIQUE (rider) WHERE rider IS NOT NULL", true},
		{row, "(rider)", false},
		{row, "UNIQUE (rider, stage)", false},
		{row, "UNIQUE (rider, lower(name))", false},
		{row, "UNIQUE (rider) WHERE paid", false},
		{row, "(id); ALTER TABLE t ADD UNIQUE (rider) DEFERRABLE", false},
		{row, "UNIQUE (rider); UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'tried'::regclass", false},
		{row + ", where: {paid: true}", "UNIQUE (rider)", true},
		{row + ", where: {stage: new}", "UNIQUE (stage, rider)", true},
		{row + ", where: {stage: [new, done]}", "UNIQUE (rider, stage)", false},
		{row + ", where: {stage: null}", "UNIQUE (rider, stage)", false},
		{row + ", where: {stage: [new, riding]}", "UNIQUE (rider) WHERE stage IN ('riding', 'new')", true},
		{row + ", where: {stage: [new, riding]}", "UNIQUE (rider) WHERE stage <> 'done'", true},
		{row + ", where: {stage: [new, riding]}", "UNIQUE (rider) WHERE stage = 'new' OR stage = 'riding'", true},
		{row + ", where: {stage: [new, riding]}", "UNIQUE (rider) WHERE stage = 'new'", false},
		{row + ", where: {stage: [new, null]}", "UNIQUE (rider) WHERE stage <> 'done'", false},
		{row + ", where: {stage: new}", "UNIQUE (rider) WHERE stage NOT IN ('new', 'done')", false},
		{row + ", where: {stage: new}", "UNIQUE (rider) WHERE stage NOT IN ('done', NULL)", false},
		{row + ", where: {stage: new}", "UNIQUE (rider) WHERE stage > 'new'", false},
		{row + ", where: {stage: new}", "UNIQUE (rider) WHERE stage = 'new' AND paid", false},
		{row + `, where: {kind: ["é (x)", "it's"]}`, "UNIQUE (rider) WHERE kind IN ('é (x)', 'it''s', '')", true},
		{row + ", where: {kind: a}", "UNIQUE (rider) WHERE upper(kind) = 'a'", false},
		{row + ", where: {tier: -1, big: [2, 5000000000]}", "UNIQUE (rider) WHERE tier IN (-1, 1) AND big IN (2, 5000000000)", true},
		{row + ", where: {tag: A0EEBC999C0B4EF8BB6D6BB9BD380A11}", "UNIQUE (rider) WHERE tag IS NULL", false},
		{row + ", where: {paid: false, fare: not null}", "UNIQUE (rider) WHERE NOT paid AND fare IS NOT NULL", true},
		{row + ", where: {paid: [false, null]}", "UNIQUE (rider) WHERE NOT paid", false},
		{row + ", where: {paid: false}", "UNIQUE (rider) WHERE paid", false},
		{list, "(rider, at)", true},
		{list + ", order: [at]", "(rider)", true},
		{list, "(at, rider)", false},
		{list, "USING brin (rider)", false},
		{"by: [name], max_rows: 4", "(name text_pattern_ops)", true},
		{"by: [name], max_rows: 4", `(name COLLATE "POSIX")`, false},
		{"by: [rider, driver], max_rows: 4", "(rider)", false},
		{list + ", where: {stage: [new, riding]}", "(rider, stage)", true},
		{list + ", where: {stage: [new, riding]}", "(rider)", false},
		{list + ", where: {driver: null}", "(rider, driver)", true},
		{top + "[at desc]", "(rider, at)", true},
		{top + "[at desc, code]", "(rider, at, code DESC)", true},
		{top + "[at desc, code]", "(rider, at, code)", false},
		{top + "[at desc]", "(rider, at DESC NULLS LAST)", false},
		{top + "[at]", "(rider, code, at)", false},
		{top + "[at], where: {stage: done}", "(rider, stage, at)", true},
		{top + "[at], where: {stage: [new, done]}", "(rider, stage, at)", false},
	} {
		spec := shardtest.SpecOf(t, 1, "{name: t, "+c.lookup+"}")
		columns := strings.TrimPrefix(c.index, "UNIQUE")
		run("BEGIN; SET LOCAL enable_seqscan = off; SET LOCAL enable_sort = off; CREATE " + strings.TrimSuffix(c.index, columns) + " INDEX tried ON t " + columns)
		got := load(t, conn, spec).Tables[0]
		if (got.Problem == "") != c.serves {
			t.Errorf("%s with index %s has problem %q", c.lookup, c.index, got.Problem)
		}
		if _, fix, refused := strings.Cut(got.Problem, "; run "); refused {
			run(strings.NewReplacer("CONCURRENTLY", "", ", or use `by` for a list", "").Replace(fix))
			got = load(t, conn, spec).Tables[0]
		}
		explained := run("EXPLAIN " + queryOf(planOf(t, got)))
		if !strings.Contains(explained, "Index Cond") || strings.Contains(explained, "->  Sort") {
			t.Errorf("%s with index %s runs as %s", c.lookup, c.index, explained)
		}
		run("ROLLBACK")
	}
}

func queryOf(plan fill.Plan) string {
	sql := "SELECT * FROM t WHERE true"
	for _, column := range plan.Key {
		sql += " AND " + column.Name + " = '1'"
	}
	for _, condition := range plan.Where {
		sql += " AND " + condition.SQL()
	}
	if plan.Limit == 0 {
		return sql
	}
	var order []string
	for _, column := range plan.Order {
		order = append(order, column.SQL())
	}
	return sql + " ORDER BY " + strings.Join(order, ", ") + " LIMIT 4"
}

func TestARefusedLookUpNamesItsFixAndStopsNoOtherTable(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	cases := [][2]string{
		{"key: [nope]", `has no column "nope"`},
		{"key: [fare]", "has type numeric"},
		{"key: [id], where: {fare: 1}", "only a boolean, an integer"},
		{"key: [id], where: {stage: gone}", `use one of ["new" "riding" "done"]`},
		{"key: [id], where: {paid: maybe}", "write true or false"},
		{"key: [id], where: {tier: 70000}", "not a value of type smallint"},
		{"key: [id], where: {pair: null}", "a composite"},
		{"by: [id], max_rows: 1, order: [stage]", "of type stage"},
		{"by: [id], max_rows: 1, order: [name]", `COLLATE "C"`},
		{"by: [id], max_rows: 1, order: [big]", "SET NOT NULL"},
		{"by: [rider], max_rows: 1", `("rider"); also, the replica identity of "public"."t" lacks column "rider"`},
		{"by: [driver], max_rows: 1", "REPLICA IDENTITY FULL"},
	}
	tables := []string{"t"}
	for i, c := range cases {
		tables = append(tables, fmt.Sprintf("{name: l%d, relation: t, %s}", i, c[0]))
	}
	spec := shardtest.SpecOf(t, 1, tables...)
	install(t, primary, tripsSQL+"; CREATE UNIQUE INDEX wide ON t (at, id) INCLUDE (rider); ALTER TABLE t REPLICA IDENTITY USING INDEX wide", spec)
	conn := connect(t, primary)
	got := load(t, conn, spec).Tables
	planOf(t, got[0])
	for i, c := range cases {
		if table := got[i+1]; !strings.Contains(table.Problem, c[1]) || table.Followed() {
			t.Errorf("%s has problem %q, want %q", c[0], table.Problem, c[1])
		}
	}
	if got := load(t, conn, shardtest.SpecOf(t, 1, "{name: l, relation: t, by: [at], max_rows: 1}")).Tables[0].Problem; !strings.Contains(got, "not set up for look-up l") {
		t.Errorf("a look-up across buckets, which nothing keeps from moving, has problem %q", got)
	}
	for lookup, want := range map[string]string{"key: [code]": `lacks column "id"`, "key: [code], route_by: code": `table t, which has the same rows, by "id"`} {
		spec := shardtest.SpecOf(t, 2, "{name: t, routing: {by: hash, function: crc32}}", "{name: l, relation: t, "+lookup+"}")
		if got := load(t, conn, spec).Tables[1].Problem; !strings.Contains(got, want) {
			t.Errorf("on two shards, %s has problem %q, want %q", lookup, got, want)
		}
	}
}

func TestAMigrationOutdatesTheLookUpsThatItConcerns(t *testing.T) {
	t.Parallel()
	shard := pgtest.Start(t, pgtest.Options{Replicas: 1})
	const lookup = "{name: l, relation: t, by: [rider], where: {stage: riding}, order: [at], limit: 3, columns: [fare]}"
	primary, spec := shard.Primary(), shardtest.SpecOf(t, 1, lookup, "{name: t, columns: [fare]}")
	install(t, primary, partedSQL+"; CREATE INDEX own ON low (rider, stage, at)", spec)
	shardtest.Must(t, shard.CatchUp(t.Context()))
	conn, onPrimary := connect(t, shard.Replicas()[0]), prober(t, connect(t, primary), spec)
	probe, reader := prober(t, conn, spec), catalog.Probe(spec).NewReader()
	run := func(sql string) string {
		rows, err := postgres.Query(t.Context(), conn, sql)
		shardtest.Must(t, err)
		return fmt.Sprint(rows)
	}
	before := load(t, conn, spec).Tables[0]
	for old, edited := range map[string]string{"riding": "done", "[at]": "[at desc]", "limit: 3": "limit: 2", "limit": "max_rows"} {
		after := load(t, conn, shardtest.SpecOf(t, 1, strings.Replace(lookup, old, edited, 1))).Tables[0]
		if loss, _ := after.Outdates(&before); loss != origin.LosesEntries || after.Problem != "" {
			t.Errorf("%s in place of %s loses %d (%s)", edited, old, loss, after.Problem)
		}
	}
	for _, c := range []struct {
		change, problem string
		harmless        bool
	}{
		{change: "CREATE INDEX spare ON low (rider)", harmless: true},
		{change: "ALTER TYPE stage RENAME VALUE 'done' TO 'over'", harmless: true},
		{change: "ALTER TYPE stage RENAME VALUE 'riding' TO 'x'; ALTER TYPE stage RENAME VALUE 'x' TO 'riding'"},
		{change: "ALTER TYPE stage RENAME VALUE 'riding' TO 'x'", problem: "no such label"},
		{change: "ALTER TYPE stage RENAME VALUE 'new' TO 'riding'"},
		{change: "REINDEX INDEX own"},
		{change: "DROP INDEX CONCURRENTLY own", problem: `index of "public"."low"`},
		{change: "CREATE INDEX CONCURRENTLY ON low (rider, stage, at)"},
		{change: "CREATE TABLE high PARTITION OF t FOR VALUES FROM (100) TO (200)", problem: `index of "public"."high"`},
		{change: "CREATE INDEX ON t (rider, stage, at)"},
		{change: "ALTER TABLE high REPLICA IDENTITY DEFAULT", problem: `identity of "public"."high"`},
		{change: "ALTER TABLE high REPLICA IDENTITY FULL"},
		{change: "ALTER TABLE t ALTER at DROP NOT NULL", problem: "may be NULL"},
	} {
		reading, err := reader.Read(t.Context(), conn)
		shardtest.Must(t, err)
		run(reading.SignSQL())
		sign := run(catalog.ExecuteReplicasSign)
		pgtest.Exec(t, primary, c.change)
		shardtest.Must(t, shard.CatchUp(t.Context()))
		if run(catalog.ExecuteReplicasSign) == sign || probe() == reading.Catalog.Fingerprint || probe() != onPrimary() {
			t.Errorf("the replica's sign or fingerprint missed: %s", c.change)
		}
		run(catalog.DeallocateSign)
		after := load(t, conn, spec).Tables
		if loss, _ := after[0].Outdates(&reading.Catalog.Tables[0]); (loss == origin.LosesNothing) != c.harmless {
			t.Errorf("%s loses %d", c.change, loss)
		}
		if got := after[0].Problem; (got == "") != (c.problem == "") || !strings.Contains(got, c.problem) {
			t.Errorf("after %s: got problem %q, want %q", c.change, got, c.problem)
		}
		planOf(t, after[1])
	}
}

func TestAReaderOfManyPartitionsSeesEachChangeToALookUpsIndex(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"allow_in_place_tablespaces": "on"}}).Primary()
	spec := shardtest.SpecOf(t, 1, "{name: l, relation: t, by: [rider], max_rows: 3}", "t")
	install(t, primary, partedSQL+`; CREATE INDEX own ON low (rider); DO $$ BEGIN FOR i IN 100..200 LOOP EXECUTE format(
		'CREATE TABLE p%s PARTITION OF t FOR VALUES FROM (%1$s) TO (%1$s + 1); CREATE INDEX ON p%1$s (rider); ALTER TABLE p%1$s REPLICA IDENTITY FULL', i); END LOOP; END $$`, spec)
	conn := connect(t, primary)
	probe, reader := prober(t, conn, spec), catalog.Probe(spec).NewReader()
	for _, change := range []string{
		"CREATE TABLESPACE aside LOCATION ''", "REINDEX INDEX own", "DROP INDEX own", "CREATE INDEX own ON low (rider)", "SELECT",
		// Twice, since one group is read anew each time in any case.
		"ALTER INDEX own SET TABLESPACE aside", "ALTER INDEX own SET TABLESPACE pg_default",
	} {
		pgtest.Exec(t, primary, change)
		reading, err := reader.Read(t.Context(), conn)
		shardtest.Must(t, err)
		if !reader.Wide() || reading.Catalog.Fingerprint != probe() {
			t.Errorf("the reader missed: %s", change)
		}
	}
}
