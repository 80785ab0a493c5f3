package probe

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestOnlyOpenDDLThatLetsWritersPassUnsettlesATable(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.Spec.Tables = append(shard.Spec.Tables, config.Table{Name: "riders", Relation: "riders"})
	shard.SetUp(`CREATE TYPE mood AS ENUM ('good'); CREATE TYPE moods AS RANGE (subtype = mood); CREATE TYPE note AS (moods moods, n int);
		CREATE TABLE trips (id bigint PRIMARY KEY, notes note[]) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF trips DEFAULT;
		CREATE TABLE riders (id bigint PRIMARY KEY); CREATE TABLE next (LIKE riders INCLUDING ALL)`)
	p, other := open(t, shard, shard.Primary()), pgtest.Connect(t, shard.Primary().DSN).PgConn()
	// Beside an older transaction, a snapshot alone does not tell that a change was rolled back.
	shardtest.Must(t, pgtest.Connect(t, shard.Primary().DSN).PgConn().Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id()").Close())
	for statement, want := range map[string]string{
		"SAVEPOINT s; ALTER TYPE mood RENAME VALUE 'good' TO 'fine'; RELEASE s": "trips",
		"ALTER TYPE note DROP ATTRIBUTE n":                                      "trips",
		"ALTER PUBLICATION freshet DROP TABLE riders":                           "riders",
		"ALTER PUBLICATION freshet SET (publish = 'insert')":                    "trips riders",
		"ALTER TYPE mood ADD VALUE 'bad'":                                       "",
		"ALTER PUBLICATION freshet ADD TABLE next":                              "",
		"ALTER TABLE trips DETACH PARTITION low":                                "",
		"DROP TABLE low":                                                        "",
		"ALTER TABLE riders RENAME TO old; ALTER TABLE next RENAME TO riders":   "",
	} {
		for _, step := range []struct{ sql, want string }{{"BEGIN;" + statement, want}, {"ROLLBACK", ""}} {
			shardtest.Must(t, other.Exec(t.Context(), step.sql).Close())
			for range 2 {
				if got := strings.Join(p.take(none).Unsettled, " "); got != step.want {
					t.Errorf("%s, after %s: got %q, want %q", statement, step.sql, got, step.want)
				}
			}
		}
	}
}
