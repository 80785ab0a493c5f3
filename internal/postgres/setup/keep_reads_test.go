package setup_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// keepingReads returns a shard with a list and two look-ups, on which every session has freshet.keep_reads.
func keepingReads(t *testing.T) (m *pgshard.Member, problems func() []string) {
	m, problems = withTables(t, `CREATE TYPE stage AS ENUM ('live', 'done');
CREATE TABLE rides (id int PRIMARY KEY, rider int NOT NULL, at int NOT NULL, code int NOT NULL, stage stage NOT NULL);
CREATE UNIQUE INDEX wide ON rides (rider, code, id); ALTER TABLE rides REPLICA IDENTITY USING INDEX wide;
CREATE INDEX newest ON rides (rider, at); CREATE UNIQUE INDEX one_code ON rides (code); CREATE UNIQUE INDEX one_live ON rides (rider) WHERE stage = 'live'`,
		"rides", "{name: last, relation: rides, by: [rider], order: [at desc], limit: 4}",
		"{name: by_code, relation: rides, key: [code]}", "{name: live, relation: rides, key: [rider], where: {stage: live}}")
	if left := problems(); len(left) > 0 {
		t.Fatalf("before any migration: %q", left)
	}
	pgtest.Exec(t, m, "ALTER ROLE CURRENT_USER SET freshet.keep_reads = on")
	if told := said(t, m, "DROP INDEX one_code"); !strings.Contains(told, "freshet.keep_reads is on") {
		t.Fatalf("the setting is not in force: %q", told)
	}
	return m, problems
}

func TestKeepReadsKeepsTheUniqueIndexOfAConcurrentDrop(t *testing.T) {
	t.Parallel()
	m, _ := keepingReads(t)
	told := said(t, m, "DROP INDEX CONCURRENTLY one_code")
	if !strings.Contains(told, "freshet.keep_reads is on") {
		t.Fatalf("the drop gave %q", told)
	}
	var broken error
	if err := m.Exec(t.Context(), "INSERT INTO rides VALUES (1, 1, 1, 555, 'done'), (2, 2, 2, 555, 'done')"); err == nil {
		broken = fmt.Errorf("the table took a duplicate after %q", told)
	} else if !strings.Contains(err.Error(), "one_code") {
		t.Fatal(err)
	}
	knownbug.Expect(t, "F161", broken)
}

// stoppedReads runs each migration, and returns those that stopped reads. One that passes is undone by the statement beside it.
func stoppedReads(t *testing.T, migrations map[string]string) (broken error) {
	m, problems := keepingReads(t)
	for _, migration := range slices.Sorted(maps.Keys(migrations)) {
		told, undo := said(t, m, migration), migrations[migration]
		if left := problems(); len(left) > 0 {
			broken = errors.Join(broken, fmt.Errorf("%s gave %q, and left %q", migration, told, left[0]))
			pgtest.Exec(t, m, undo)
		} else if !strings.Contains(told, "freshet.keep_reads is on") {
			t.Fatalf("%s gave %q, and stopped no read", migration, told)
		}
		if left := problems(); len(left) > 0 {
			t.Fatalf("%s leaves %q", undo, left)
		}
	}
	return broken
}

func TestKeepReadsKeepsTheIndexOfAList(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "F160", stoppedReads(t, map[string]string{"DROP INDEX newest": "CREATE INDEX newest ON rides (rider, at)"}))
}

func TestKeepReadsFailsWhateverElseTheNodesWouldRefuse(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "F162", stoppedReads(t, map[string]string{
		"ALTER TABLE rides ALTER at DROP NOT NULL":         "ALTER TABLE rides ALTER at SET NOT NULL",
		"ALTER TABLE rides ALTER at TYPE numeric":          "ALTER TABLE rides ALTER at TYPE int",
		"ALTER TYPE stage RENAME VALUE 'live' TO 'active'": "ALTER TYPE stage RENAME VALUE 'active' TO 'live'",
		"ALTER TABLE rides RENAME TO journeys":             "ALTER TABLE journeys RENAME TO rides",
		"ALTER TABLE rides ENABLE ROW LEVEL SECURITY":      "ALTER TABLE rides DISABLE ROW LEVEL SECURITY",
	}))
}
