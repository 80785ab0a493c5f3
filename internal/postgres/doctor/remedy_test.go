package doctor

import (
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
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

func TestNoServerIsNamedForARewindOnItsTimelineAlone(t *testing.T) {
	at := func(name string, primary bool, started origin.ServerTime, history wal.History) *member {
		return &member{Member: config.Member{Name: name}, sample: &origin.Sample{History: history, Primary: primary, Started: started, Held: 900, Replayed: 900}}
	}
	old := wal.History{Timeline: 1}
	members := []*member{at("real", true, 1, old), at("witness", false, 2, old), at("mistaken", true, 3, wal.History{Timeline: 2})}
	var report Report
	for i, m := range members {
		judgePlace(report.at("shard 0"), m, leading(members), members[:i])
	}
	if report.Count(Fault) != 2 {
		t.Fatalf("got %v", report.Findings)
	}
	for _, f := range report.Findings {
		caution, _, _ := strings.Cut(f.Fix, "pg_rewind")
		named := slices.ContainsFunc(members, func(m *member) bool { return strings.Contains(f.Fix, m.Name) })
		if named || !strings.Contains(caution, "acknowledged writes") || !strings.Contains(caution, "back up") {
			t.Errorf("%s: the fix is %q", f.Problem, f.Fix)
		}
	}
}

func TestBucketsAreNotGivenBackToAShardThatHasLostTheirRows(t *testing.T) {
	t.Parallel()
	shards, spec := tripsOnTwoShards(t)
	shardtest.Release(t, shards[0].Primary(), "{2}")
	if fix := expect(t, spec, "no shard has taken").Findings[0].Fix; !strings.Contains(fix, "on the shard that has the latest rows") {
		t.Errorf("with no owner remembered, the fix is %q", fix)
	}

	// The nodes saw a take that shard 1 no longer has.
	taken := origin.Tenure{Shard: 1, Epoch: 3}
	remembered := []origin.Owner{2: {Served: taken, Latest: taken, Released: origin.Tenure{Shard: 0, Epoch: 2}}}
	examine := func() []Finding {
		return Examine(t.Context(), spec, nil, remembered...).Findings
	}
	findings := examine()
	if len(findings) != 1 || !strings.Contains(findings[0].Fix, "if shard 1 has the latest rows, there: SELECT freshet.seize(ARRAY[2], 3)") {
		t.Fatalf("got %v", findings)
	}
	_, sql, _ := strings.Cut(findings[0].Fix, ": ")
	shards[1].Exec(sql)
	if findings = examine(); len(findings) > 0 {
		t.Errorf("after the fix: %v", findings)
	}
}

func TestARevokedRightOnPostgreSQLsOwnObjectsIsNotSentToTheSetUpAlone(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	for name, right := range map[string]string{
		"pg_enum":               "SELECT ON",
		"pg_db_role_setting":    "SELECT ON",
		"pg_control_checkpoint": "EXECUTE ON FUNCTION",
	} {
		shard.SetUp("REVOKE " + right + " " + name + " FROM PUBLIC")
		if fix := expect(t, shard.Spec, name).Findings[0].Fix; !strings.Contains(fix, "GRANT "+right) {
			t.Errorf("without a right on %s, the fix is %q", name, fix)
		}
		shard.Exec("GRANT " + right + " " + name + " TO freshet")
		expect(t, shard.Spec)
	}
}
