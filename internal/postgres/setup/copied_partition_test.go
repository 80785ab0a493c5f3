package setup_test

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

const (
	moversSession = "SET freshet.mover = on;\n"
	latePartition = "CREATE TABLE late PARTITION OF trips DEFAULT;"
	// forgetLate leaves the shard as if it had never had that partition.
	forgetLate = "DROP TABLE late; TRUNCATE freshet.restorable;"
)

// dumpLate returns a mover's script that loads partition late, with the rows that some statements give it.
func dumpLate(t *testing.T, m *pgshard.Member, inserts string) []byte {
	t.Helper()
	pgtest.Exec(t, m, latePartition+inserts)
	script := append([]byte(moversSession), dump(t, m, "--table=late")...)
	pgtest.Exec(t, m, forgetLate)
	return script
}

func TestOnlyAPartitionThatCannotBeTheShardsOwnIsLoadedWithNoAlarm(t *testing.T) {
	t.Parallel()
	const (
		foreign = asMover + "INSERT INTO late VALUES (101)"
		own     = "INSERT INTO late VALUES (104);"
	)
	m := startWithSchema(t, specOf(2), partitioned)
	released := dumpLate(t, m, "INSERT INTO late VALUES (102)")
	release(t, m, "{6}")
	for _, c := range []struct {
		name   string
		script []byte
		want   string
	}{
		{"another shard's rows", dumpLate(t, m, foreign), "false"},
		{"those, at repeatable read", append([]byte("SET default_transaction_isolation = 'repeatable read';\n"), dumpLate(t, m, foreign)...), "false"},
		{"also its own", dumpLate(t, m, own+foreign), "true"},
		{"no rows", dumpLate(t, m, ""), "true"},
		{"rows that it has released", released, "true"},
	} {
		replay(t, m, c.script)
		if got := pgtest.Value[string](t, m, "SELECT ("+isRestored+")::text"); got != c.want {
			t.Errorf("%s: restored is %s", c.name, got)
		}
		pgtest.Exec(t, m, forgetLate+"COMMENT ON SEQUENCE freshet.noted IS NULL")
	}
	script := dumpLate(t, m, foreign)
	pgtest.Exec(t, m, latePartition+own)
	pgtest.Exec(t, m, "DROP TABLE late")
	replay(t, m, script)
	expect(t, m, isRestored, "true")
}

func TestABucketReturnsAsADumpOfItsPartitionWithNoAlarm(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned)
	script := dumpLate(t, m, "INSERT INTO late VALUES (102)")
	release(t, m, "{6}")
	replay(t, m, script)
	var needless error
	if pgtest.Value[bool](t, m, "SELECT "+isRestored) {
		needless = errors.New("every token is lost")
	}
	knownbug.Expect(t, "R702", needless)
}
