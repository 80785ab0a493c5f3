package doctor

import (
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestTheSetUpIsAdvisedOnlyWhereItHelps(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	shard.SetUp("CREATE TABLE stops (id int PRIMARY KEY) PARTITION BY HASH (id)")
	shard.Spec.Tables = append(shard.Spec.Tables, config.Table{Name: "stops"})
	for damage, want := range map[string]string{
		"ALTER TABLE freshet.shard ENABLE ROW LEVEL SECURITY":               "row security hides freshet.shard",
		"ALTER TABLE freshet.ownership ENABLE ROW LEVEL SECURITY":           "row security hides freshet.ownership",
		"ALTER PUBLICATION freshet SET (publish_via_partition_root = true)": "publish_via_partition_root on",
	} {
		shard.SetUp("SELECT")
		expect(t, shard.Spec)
		shard.Exec(damage)
		if fix := expect(t, shard.Spec, want).Findings[0].Fix; !strings.Contains(fix, "freshet setup") {
			t.Errorf("after %s, the fix is %q", damage, fix)
		}
	}
	shard.SetUp("SELECT")
	expect(t, shard.Spec)

	astray := shard.Spec
	astray.Tables = slices.Clone(astray.Tables)
	astray.Tables[0].RouteBy = "body"
	expect(t, astray, "name a key column")
}

func TestUpdatesThatThePublicationBreaksAreNamed(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	if pgtest.Value[int](t, shard.Primary(), "SELECT current_setting('server_version_num')::integer") < 18_0000 {
		t.Skip("this release does not mind generated columns")
	}
	shard.Spec.Tables[0].Columns = []string{"body"}
	shard.SetUp(shardtest.Trips)
	shard.Exec("DROP EVENT TRIGGER freshet; ALTER TABLE trips REPLICA IDENTITY FULL, ADD twice bigint GENERATED ALWAYS AS (id * 2) STORED")
	expect(t, shard.Spec)
	shard.Exec("ALTER TABLE trips ADD thrice bigint GENERATED ALWAYS AS (id * 3) VIRTUAL")
	if shard.Primary().Exec(t.Context(), "UPDATE trips SET body = ''") == nil {
		t.Fatal("the update works, so this shows nothing")
	}
	shard.Exec(strings.TrimPrefix(expect(t, shard.Spec, "PostgreSQL rejects updates").Findings[0].Fix, "run ") + "; UPDATE trips SET body = ''")
	expect(t, shard.Spec)
}

// It only parses the URLs.
func TestAServerOffThisMachineMustBeVerified(t *testing.T) {
	for url, want := range map[string]bool{
		"db.example/app":                     true,
		"db.example/app?sslmode=prefer":      true,
		"db.example/app?sslmode=require":     true,
		"db.example/app?sslmode=disable":     true,
		"db.example/app?sslmode=verify-ca":   false,
		"db.example/app?sslmode=verify-full": false,
		"localhost/app":                      false,
		"[::1]/app":                          false,
		"/app?host=/run/postgresql":          false,
	} {
		var report Report
		judgeTransport(report.at("store"), config.Spec{Shards: []config.Shard{{Members: []config.Member{{URL: "postgres://freshet@" + url}}}}})
		if got := report.Count(Warning) == 1; got != want {
			t.Errorf("%s: got %v", url, report.Findings)
		}
	}
}
