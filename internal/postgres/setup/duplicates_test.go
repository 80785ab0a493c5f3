package setup_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestTheSetUpFinishesTheRestoreOfAnEarlierFormat(t *testing.T) {
	t.Parallel()
	earlier := released.Format4.SetUp(t, 0)
	m, script := pgtest.Start(t, pgtest.Options{}).Primary(), setup.SQL(specOf(2), 0, pgshard.TierRole)
	pgtest.Exec(t, m, partitioned+"; INSERT INTO trips VALUES (2, 'dumped');"+earlier)
	psql := installation(t).Command("psql", "-Xq", m.DSN)
	psql.Stdin = bytes.NewReader(dump(t, m, "--clean", "--if-exists"))
	pgtest.Exec(t, m, script+"UPDATE trips SET status = 'later'")
	release(t, m, "{0}")

	shardtest.Must(t, psql.Run())
	pgtest.Exec(t, m, script)
	expect(t, m, owned, "0@1 2@1 4@1 6@1")
	expect(t, m, "SELECT (epoch, format, status) FROM freshet.shard, trips", fmt.Sprintf("(2,%d,dumped)", setup.Format)) // The set-up has split the buckets.
	expect(t, m, isConfined+", freshet.seal() <> 0", "(t,t)")
	expect(t, m, listedPartitions, "early")
	expect(t, m, "SELECT count(*) FROM pg_constraint WHERE connamespace = 'freshet'::regnamespace AND conname ~ '^(shard|tables|badge|ownership|released|confirmed|copies)_pkey'", "7")
	pgtest.Exec(t, m, "INSERT INTO trips VALUES (0)")
	release(t, m, "{0}")
}

func TestAnEarlierFormatIsRestoredInOneTransactionThatDropsTheSchemaFirst(t *testing.T) {
	t.Parallel()
	earlier := released.Format4.SetUp(t, 0)
	m, script := pgtest.Start(t, pgtest.Options{}).Primary(), setup.SQL(specOf(2), 0, pgshard.TierRole)
	pgtest.Exec(t, m, tripsSQL+"; INSERT INTO trips VALUES (2, 'dumped');"+earlier)
	dumped := dump(t, m, "--clean", "--if-exists")
	pgtest.Exec(t, m, script+"UPDATE trips SET status = 'later'")
	restore(t, m, []byte("BEGIN; DROP SCHEMA freshet CASCADE;\n"+string(dumped)+"COMMIT;"))
	pgtest.Exec(t, m, script)
	expect(t, m, "SELECT (format, status) FROM freshet.shard, trips", fmt.Sprintf("(%d,dumped)", setup.Format))
}
