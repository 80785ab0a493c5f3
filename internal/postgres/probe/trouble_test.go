package probe

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestATableWhoseDefaultCannotBePrintedStopsNoProbe(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ column, open string }{
		"its type is locked": {"CREATE TYPE odd AS (n int); ALTER TABLE other ADD odd odd DEFAULT '(1)'", "ALTER TYPE odd ADD ATTRIBUTE m int"},
		"its type's code fails": {`CREATE TYPE odd;
			CREATE FUNCTION odd_in(cstring) RETURNS odd LANGUAGE internal IMMUTABLE STRICT AS 'int4in';
			CREATE FUNCTION odd_out(odd) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'enum_out';
			CREATE TYPE odd (INPUT = odd_in, OUTPUT = odd_out, LIKE = int); ALTER TABLE other ADD odd odd DEFAULT '1'`, "SELECT"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := shardtest.Start(t, pgtest.Options{})
			shard.Spec.Tables = []config.Table{{Name: "trips"}, {Name: "other"}}
			shard.SetUp("CREATE TABLE trips (id bigint PRIMARY KEY); CREATE TABLE other (id bigint PRIMARY KEY)")
			shard.Exec("ALTER TABLE trips ADD n int DEFAULT 7;" + c.column)
			shardtest.Must(t, pgtest.Connect(t, shard.Primary().DSN).PgConn().Exec(t.Context(), "BEGIN;"+c.open).Close())
			tables := open(t, shard, shard.Primary()).take(none).Catalog.Tables
			if trips := tables[0]; trips.Problem != "" || trips.Version.Columns[1].Initial != `,"n":7` {
				t.Errorf("trips is %+v", trips)
			}
			if initial := tables[1].Version.Columns[1].Initial; initial != "" {
				t.Errorf("old rows of the other table would be given %s", initial)
			}
		})
	}
}
