package catalog_test

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestAMigrationDoesNotRouteATableByAnotherColumn(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf()
	spec.Routing.By, spec.Routing.Bounds = keyspace.Range, []string{"10", "20", "30"}
	conn, script := connect(t, primary), setup.SQL(spec, 0, pgshard.TierRole)
	const rekey = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY "
	for migration, refused := range map[string]bool{
		rekey + "(rev, id)":                true,
		rekey + "(rev)":                    true,
		rekey + "(id, rev)":                false,
		"ALTER TABLE t ALTER id TYPE text": true,
		"ALTER TABLE t ALTER id TYPE int":  false,
		"ALTER TABLE t RENAME id TO nr":    false,
		"CREATE TABLE next (rev int, id bigint PRIMARY KEY); DROP TABLE t; ALTER TABLE next RENAME TO t": false,
	} {
		install(t, primary, plainSQL+"; INSERT INTO t (id, rev) VALUES (2, 11)", spec)
		pgtest.Exec(t, primary, migration)
		if problem := load(t, conn, spec).Tables[0].Problem; refused != strings.Contains(problem, "route_by") || !refused && problem != "" {
			t.Errorf("after %s: the problem is %q", migration, problem)
		}
	}

	// Each of these leaves the column's name or its number. Both leave nothing, unless the set-up runs in between.
	const rename, swap = "ALTER TABLE t RENAME id TO nr;", "CREATE TABLE next (LIKE t INCLUDING ALL); DROP TABLE t; ALTER TABLE next RENAME TO t;"
	for first, second := range map[string]string{rename: swap, swap: rename} {
		for between, refused := range map[string]bool{"SELECT": true, script: false} {
			install(t, primary, plainSQL, spec)
			for _, sql := range []string{first, between, second} {
				pgtest.Exec(t, primary, sql)
			}
			problem := load(t, conn, spec).Tables[0].Problem
			if refused != (strings.Contains(problem, "cannot be shown") && strings.Contains(problem, "freshet setup")) || !refused && problem != "" {
				t.Errorf("after %s %s the problem is %q", first, second, problem)
			}
			pgtest.Exec(t, primary, script)
			if problem := load(t, conn, spec).Tables[0].Problem; problem != "" {
				t.Errorf("after %s %s and the set-up: %s", first, second, problem)
			}
		}
	}

	install(t, primary, plainSQL+"; INSERT INTO t (id, rev) VALUES (2, 11)", spec)
	pgtest.Exec(t, primary, rekey+"(rev)")
	if err := primary.Exec(t.Context(), script); err == nil || !strings.Contains(err.Error(), "on another shard") {
		t.Errorf("the set-up, with a row that the new column puts elsewhere: %v", err)
	}
	pgtest.Exec(t, primary, "UPDATE t SET rev = 2")
	pgtest.Exec(t, primary, script)
	if problem := load(t, conn, spec).Tables[0].Problem; problem != "" {
		t.Errorf("after the set-up has checked the rows: %s", problem)
	}
}

func TestAFileWithOneShardIsHeldToTheSetUpsRoutingOnceABucketHasLeft(t *testing.T) {
	t.Parallel()
	primary, spec, outdated := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(), specOf()
	outdated.Shards = outdated.Shards[:1]
	spec.Routing.InitialShards, spec.Tables[0].Routing.By, spec.Tables[0].Routing.Function = 1, keyspace.Hash, "murmur3"
	for _, key := range []string{"text", "bigint"} {
		install(t, primary, "CREATE TABLE t (id "+key+" PRIMARY KEY)", spec)
		conn := connect(t, primary)
		fingerprint := prober(t, conn, outdated)
		whole := fingerprint()
		shardtest.Release(t, primary, "{1}")
		if problem := load(t, conn, outdated).Tables[0].Problem; !strings.Contains(problem, "another routing") || fingerprint() == whole {
			t.Errorf("with a key of %s and a bucket gone, the problem is %q, and the fingerprint went from %d to %d", key, problem, whole, fingerprint())
		}
		pgtest.Exec(t, primary, "SELECT freshet.seize('{1}')")
		if problem := load(t, conn, outdated).Tables[0].Problem; problem != "" {
			t.Errorf("with every bucket back: %s", problem)
		}
	}
}

func TestAShardThatWasCheckedUnderAnotherRoutingIsNotConfined(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	install(t, primary, plainSQL, specOf())
	conn, hashed, split := connect(t, primary), specOf(), specOf()
	hashed.Routing.By, hashed.Routing.Function = keyspace.Hash, "fnv1a"
	split.Routing.Buckets++
	same, byHash, byCount := load(t, conn, specOf()).Tables[0].Confined, load(t, conn, hashed).Tables[0].Confined, load(t, conn, split).Tables[0].Confined
	if !same || byHash || byCount {
		t.Errorf("confined under the set-up's routing: %t, under another function: %t, under another number of buckets: %t", same, byHash, byCount)
	}
}
