package setup_test

import (
	"bytes"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

const updateGenerated = "UPDATE trips SET status = 'Done'"

// restoreOlderDump restores a partitioned table with a generated column in its replica identity, as a server before 18 dumps it.
func restoreOlderDump(t *testing.T, options ...string) *pgshard.Member {
	t.Helper()
	m := startWithSchema(t, specOf(2), partitioned+`; ALTER TABLE trips ADD lowered text GENERATED ALWAYS AS (lower(status)) STORED;
		ALTER TABLE trips REPLICA IDENTITY FULL; ALTER TABLE early REPLICA IDENTITY FULL; INSERT INTO trips VALUES (0, 'Live')`)
	const option = ", publish_generated_columns = stored);\n"
	script := dump(t, m, options...)
	if !bytes.Contains(script, []byte(option)) {
		if pgtest.Value[bool](t, m, "SELECT current_setting('server_version_num')::integer < 180000") {
			t.Skip("only PostgreSQL 18 and later publish generated columns")
		}
		t.Fatalf("the dump lacks %q", option)
	}
	restored := pgtest.Start(t, pgtest.Options{}).Primary()
	restore(t, restored, bytes.ReplaceAll(script, []byte(option), []byte(");\n")))
	return restored
}

func TestADumpOfAnOlderServerTakesUpdatesOfGeneratedColumns(t *testing.T) {
	t.Parallel()
	m := restoreOlderDump(t)
	pgtest.Exec(t, m, updateGenerated)
	expect(t, m, "SELECT lowered FROM trips", "done")
}

func TestASchemaOfAnOlderServerTakesUpdatesOfGeneratedColumns(t *testing.T) {
	t.Parallel()
	m := restoreOlderDump(t, "--schema-only")
	refused := m.Exec(t.Context(), updateGenerated)
	pgtest.Exec(t, m, "SELECT freshet.publish_generated();"+updateGenerated)
	knownbug.Expect(t, "O806", refused)
}
