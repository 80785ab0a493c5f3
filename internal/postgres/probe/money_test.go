package probe

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestMoneyIsRefusedWhereItWouldBePrintedWithOtherDecimals(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp("CREATE TABLE trips (id int PRIMARY KEY, fares money[])")
	problem := func() string { return open(t, shard, shard.Primary()).take(none).Catalog.Tables[0].Problem }
	if got := problem(); got != "" {
		t.Errorf("with two decimals: %s", got)
	}
	if err := shard.Primary().Exec(t.Context(), "CREATE ROLE tokyo; ALTER ROLE tokyo SET lc_monetary = 'ja_JP.UTF-8'"); err != nil {
		t.Skip("this machine has no locale for yen:", err)
	}
	if got := problem(); !strings.Contains(got, "some have lc_monetary=ja_JP.UTF-8") {
		t.Errorf("with one role in yen: got problem %q", got)
	}
	shard.Exec("ALTER DATABASE postgres SET lc_monetary = 'ja_JP.UTF-8'")
	if got := problem(); !strings.Contains(got, "lc_monetary gives it 0") {
		t.Errorf("with yen: got problem %q", got)
	}
}

// POSIX is the one locale besides C that every machine has. A session that kept its old currency would judge each step wrongly.
func TestTheNextProbeShowsAChangeOfARolesOrTheDatabasesCurrency(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 1, Settings: map[string]string{"lc_monetary": "C"}})
	shard.SetUp("CREATE TABLE trips (id int PRIMARY KEY, fare money); CREATE ROLE abroad")
	primary, replica := open(t, shard, shard.Primary()), open(t, shard, shard.Members[1])
	var last origin.Fingerprint
	for _, step := range []struct {
		sql     string
		refused bool
	}{
		{"SELECT", false},
		{"ALTER ROLE abroad SET lc_monetary = 'POSIX'", true},
		{"ALTER DATABASE postgres SET lc_monetary = 'POSIX'", false},
		{"ALTER DATABASE postgres RESET lc_monetary", true},
		{"DROP ROLE abroad", false},
	} {
		shard.Exec(step.sql)
		shard.Settle()
		ours, theirs := primary.take(none).Catalog, replica.take(none).Catalog
		if (ours.Tables[0].Problem != "") != step.refused || theirs.Tables[0].Problem != ours.Tables[0].Problem {
			t.Errorf("after %s: the problems are %q and %q", step.sql, ours.Tables[0].Problem, theirs.Tables[0].Problem)
		}
		if ours.Fingerprint == last || theirs.Fingerprint != ours.Fingerprint {
			t.Errorf("after %s: the fingerprint went from %d to %d, and to %d on the replica", step.sql, last, ours.Fingerprint, theirs.Fingerprint)
		}
		last = ours.Fingerprint
	}
}

func TestTheNextProbeShowsAChangeOfTheServersCurrency(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Settings: map[string]string{"lc_monetary": "C"}})
	shard.SetUp("CREATE TABLE trips (id int PRIMARY KEY, fare money); CREATE ROLE home; ALTER ROLE home SET lc_monetary = 'C'")
	running := open(t, shard, shard.Primary())
	running.take(none)
	shard.Exec("ALTER SYSTEM SET lc_monetary = 'POSIX'")
	shard.Exec("SELECT pg_reload_conf()")
	shardtest.AwaitSQL(t, shard.Primary(), "SELECT current_setting('lc_monetary') = 'POSIX'")
	problem := open(t, shard, shard.Primary()).take(none).Catalog.Tables[0].Problem
	if problem == "" {
		t.Fatal("a new prober serves the table")
	}
	shardtest.Await(t, "the running prober to refuse the table", func() bool { return running.take(none).Catalog.Tables[0].Problem == problem })
}
