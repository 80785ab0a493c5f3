package fill_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/stream"
)

// randomRides writes rows whose sort keys are awkward, and often equal. Table t marks the end of each commit.
type randomRides struct{ *rand.Rand }

const randomRidesSQL = `CREATE TABLE t (id int PRIMARY KEY); CREATE TYPE phase AS ENUM ('new', 'active', 'done');
	CREATE TABLE rides (id int PRIMARY KEY, rider int NOT NULL, phase phase, at timestamptz NOT NULL, city text COLLATE "C" NOT NULL,
		fare bigint NOT NULL, car uuid NOT NULL, body text STORAGE EXTERNAL);
	CREATE UNIQUE INDEX by_rider ON rides (rider, id); CREATE UNIQUE INDEX ON rides (rider) WHERE phase = 'active';
	CREATE INDEX ON rides (rider, at DESC); CREATE INDEX ON rides (rider, car);
	CREATE INDEX ON rides (rider, city DESC, fare) WHERE phase IN ('done', 'new');
	CREATE FUNCTION try(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; EXCEPTION WHEN unique_violation THEN END';
	ALTER TABLE rides REPLICA IDENTITY `

var randomRidesColumns = []struct{ name, values string }{
	{"id", "-300|-1|0|1|2|3|9|10|11|255|256|70000"},
	{"rider", "1|2"},
	{"phase", "NULL|'new'|'active'|'done'"},
	{"at", "'-infinity'|'0044-03-15 BC'|'1999-12-31 23:59:59.5Z'|'2000-01-01Z'|'2000-01-01 00:00:00.25Z'|'10000-01-01'|'infinity'"},
	{"city", "''|'a'|'a '|'B'|'é'"},
	{"fare", "-9223372036854775808|-257|-256|0|9|10|9223372036854775807"},
	{"car", "md5('a')::uuid|md5('b')::uuid|md5('c')::uuid|md5('e')::uuid"},
	{"body", `NULL|'"],['|'short'|repeat('x', 3000)`},
}

func (r randomRides) value(column int) string {
	values := strings.Split(randomRidesColumns[column].values, "|")
	return values[r.IntN(len(values))]
}

func (r randomRides) statement() string {
	switch choice := r.IntN(8); {
	case choice == 0:
		return "DELETE FROM rides WHERE id = " + r.value(0)
	case choice < 4:
		var values []string
		for column := range randomRidesColumns {
			values = append(values, r.value(column))
		}
		return "INSERT INTO rides VALUES (" + strings.Join(values, ", ") + ")"
	}
	var sets []string
	for _, column := range r.Perm(len(randomRidesColumns))[:3] {
		sets = append(sets, randomRidesColumns[column].name+" = "+r.value(column))
	}
	return "UPDATE rides SET " + strings.Join(sets, ", ") + " WHERE id = " + r.value(0)
}

// streamCommits returns a function that commits SQL and gives its changes.
func (f *fixture) streamCommits(described *origin.Catalog) func(sql string) []origin.Change {
	ctx, stop := context.WithCancel(f.t.Context())
	sink, ended := rowSink{make(chan struct{}), make(chan origin.Change, 1000), described}, make(chan error, 1)
	f.t.Cleanup(stop)
	go func() { ended <- stream.Run(ctx, postgres.Target{Spec: f.spec, Node: "n"}, sink) }()
	select {
	case <-sink.started:
	case err := <-ended:
		f.t.Fatal(err)
	}
	writer := pgtest.Connect(f.t, f.Primary().DSN)
	return func(sql string) (changes []origin.Change) {
		_, err := writer.Exec(ctx, sql+"INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1")
		shardtest.Must(f.t, err)
		for {
			select {
			case change := <-sink.changes:
				if change.Key == "t:1" {
					return changes
				}
				changes = append(changes, change)
			case err := <-ended:
				f.t.Fatal(err)
			}
		}
	}
}

// afterCommit returns what a node makes of an entry, which is nil for an absence, unless it has to remove it.
func afterCommit(table keyspace.Table, key string, entry []byte, changes []origin.Change) (_ []byte, kept bool) {
	var edits []byte
	kept = true
	for _, change := range changes {
		if change.Key == key && change.Op == origin.Edit {
			edits = append(edits, change.Row...)
		} else if change.Key == key {
			entry, kept = change.Row, change.Op != origin.Invalidate
		}
	}
	if !kept || edits == nil {
		return entry, kept
	}
	return new(list.Editor).Apply(entry, edits, list.BoundOf(&table))
}

func TestALookupThatTheStreamKeepsCurrentIsWhatAFillGives(t *testing.T) {
	t.Parallel()
	for seed, identity := range []string{"FULL", "USING INDEX by_rider"} {
		t.Run(identity, func(t *testing.T) {
			t.Parallel()
			f, rider := start(t, 0, randomRidesSQL+identity), []string{"rider"}
			f.spec.Tables = append(f.spec.Tables, []config.Table{
				{Name: "every", Relation: "rides", By: rider, MaxRows: 12},
				{Name: "latest", Relation: "rides", By: rider, Order: []config.SortKey{"at desc"}, Limit: 3, Columns: []string{"id", "at", "fare", "car"}},
				{Name: "by_car", Relation: "rides", By: rider, Order: []config.SortKey{"car"}, Limit: 2, Columns: []string{"id", "car"}},
				{Name: "by_city", Relation: "rides", By: rider, Order: []config.SortKey{"city desc", "fare"}, Limit: 2, Columns: []string{"id", "city", "fare"},
					Where: config.Where{"phase": {Values: []string{"done", "new"}}}},
				{Name: "current", Relation: "rides", Key: rider, Where: config.Where{"phase": {Values: []string{"active"}}}},
			}...)
			for i, columns := range [][]string{{"fare", "car"}, {"id"}, {"id"}} {
				narrow := f.spec.Tables[2+i]
				narrow.Name, narrow.Columns = "narrow_"+narrow.Name, columns
				f.spec.Tables = append(f.spec.Tables, narrow)
			}
			f.replan()
			described, err := catalog.Load(t.Context(), pgtest.Connect(t, f.Primary().TierURL).PgConn(), f.spec)
			shardtest.Must(t, err)
			commit, random := f.streamCommits(described), randomRides{rand.New(rand.NewPCG(uint64(seed), 0))}

			entries, followed := map[string][]byte{}, map[string]int{}
			for range 400 {
				var sql string
				for range 1 + random.IntN(4) {
					sql += "SELECT try($$" + random.statement() + "$$);\n"
				}
				changes := commit(sql)
				for _, f.table = range described.Tables[1:] {
					for _, key := range []string{f.table.Name + ":1", f.table.Name + ":2"} {
						before, cached := entries[key]
						filled := f.fill(f.lease(f.Primary(), key))
						got, kept := afterCommit(f.table.Table, key, before, changes)
						if filled.Error != "" || cached && kept && !bytes.Equal(got, filled.Row) {
							t.Fatalf("%s%s is\n%.900q, and its fill\n%.900q %s", sql, key, got, filled.Row, filled.Error)
						}
						if cached && kept && !bytes.Equal(got, before) {
							followed[f.table.Name]++
						}
						entries[key] = filled.Row
					}
				}
			}
			for _, table := range described.Tables[1:] {
				bare := strings.HasPrefix(table.Name, "narrow_")
				if followed[table.Name] < 20 && !bare {
					t.Errorf("too few changes of %s needed no fill: %v", table.Name, followed)
				}
			}
		})
	}
}

func TestNoEntryHasAColumnThatIsNotCached(t *testing.T) {
	t.Parallel()
	f, team, shown := start(t, 0, `CREATE TABLE t (id int PRIMARY KEY);
		CREATE TABLE people (email text PRIMARY KEY, team int NOT NULL, surname text COLLATE "C" NOT NULL, leads boolean, age int);
		CREATE INDEX ON people (team); CREATE UNIQUE INDEX ON people (team) WHERE leads; ALTER TABLE people REPLICA IDENTITY FULL`), []string{"team"}, []string{"age"}
	f.spec.Tables = append(f.spec.Tables, []config.Table{
		{Name: "sorted", Relation: "people", By: team, Order: []config.SortKey{"surname"}, MaxRows: 4, Columns: []string{"email"}},
		{Name: "ages", Relation: "people", By: team, MaxRows: 4, Columns: shown},
		{Name: "leader", Relation: "people", Key: team, Where: config.Where{"leads": {Values: []string{"true"}}}, Columns: shown},
	}...)
	f.replan()
	described, err := catalog.Load(t.Context(), pgtest.Connect(t, f.Primary().TierURL).PgConn(), f.spec)
	shardtest.Must(t, err)
	changes := f.streamCommits(described)("INSERT INTO people VALUES ('a@x', 7, 'Young', true, 50), ('b@x', 7, 'Abel', false, 40);")
	for i, want := range []string{`[{"email":"b@x"},{"email":"a@x"}]`, `[{"age":50},{"age":40}]`, `{"age":50}`} {
		f.table = described.Tables[i+1]
		key := f.table.Name + ":7"
		if got := f.fill(f.lease(f.Primary(), key)); got.Error != "" || string(got.Row[list.HeaderBytes:]) != want {
			t.Errorf("%s is stored as %q %s", key, got.Row, got.Error)
		}
		if !slices.ContainsFunc(changes, func(c origin.Change) bool { return c.Key == key }) {
			t.Errorf("the write leaves %s alone", key)
		}
	}
	if slices.ContainsFunc(changes, func(c origin.Change) bool { return c.Op != origin.Invalidate || c.Row != nil }) {
		t.Errorf("the write gives %+v", changes)
	}
}
