package catalog_test

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestATablesFingerprintChangesWithItsOwnFactsOnly(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf()
	spec.Tables = append(spec.Tables, config.Table{Name: "u", Relation: "u"}, config.Table{Name: "v", Relation: "v", Columns: []string{"id"}})
	install(t, primary, richSQL+`; CREATE TYPE land AS ENUM ('nl');
		CREATE TABLE u (id int PRIMARY KEY, land land, mood mood); CREATE TABLE v (id int PRIMARY KEY, land land)`, spec)
	conn := connect(t, primary)
	for _, c := range []struct {
		ddl     string
		changes []string
	}{
		{"ALTER TYPE land ADD VALUE 'be'", []string{"u"}},
		{"ALTER TYPE mood RENAME VALUE 'bad' TO 'poor'; ALTER TYPE mood RENAME VALUE 'poor' TO 'bad'", []string{"t", "u"}},
		{"ALTER TYPE grade RENAME VALUE 'b' TO 'c'", []string{"t"}},
		{"ALTER TYPE note RENAME ATTRIBUTE text TO words", []string{"t"}},
		{"ALTER PUBLICATION freshet DROP TABLE u; SELECT freshet.publish()", []string{"u"}},
		{"CREATE TABLE next (LIKE u INCLUDING ALL); DROP TABLE u; ALTER TABLE next RENAME TO u", []string{"u"}},
		{"ALTER PUBLICATION freshet SET (publish = 'insert'); ALTER PUBLICATION freshet SET (publish = 'insert, update, delete, truncate')", []string{"t", "u", "v"}},
	} {
		before := load(t, conn, spec)
		pgtest.Exec(t, primary, c.ddl)
		after := load(t, conn, spec)
		var changed []string
		for _, table := range spec.Tables {
			if after.FingerprintOf(table.Name) != before.FingerprintOf(table.Name) {
				changed = append(changed, table.Name)
			}
		}
		if !slices.Equal(changed, c.changes) {
			t.Errorf("%s\nchanged the fingerprints of %v, want %v", c.ddl, changed, c.changes)
		}
	}
}
