package doctor

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestASetUpThatGivesAwayRightsIsShown(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	for change, finding := range map[string]string{
		"UPDATE freshet.shard SET format = 5":                         "is from the last release",
		"GRANT TRIGGER ON freshet.shard TO freshet":                   "gives freshet more rights",
		"GRANT EXECUTE ON FUNCTION freshet.compile_buckets TO PUBLIC": "gives PUBLIC more rights",
	} {
		shard.Exec(change)
		expect(t, shard.Spec, finding)
		shard.Exec(setup.SQL(shard.Spec, 0, pgshard.TierRole))
		expect(t, shard.Spec)
	}
}

func TestALoginThatCouldAdmitNoPrimaryIsAFaultAndStopsARoll(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	shard.Exec("CREATE ROLE other LOGIN REPLICATION PASSWORD 'other' IN ROLE pg_use_reserved_connections; GRANT SELECT ON trips TO other")
	spec := with(shard, func(s *config.Shard) { s.Members[0].URL = shardtest.URLOf(t, shard.Primary(), "other") })
	login := func() Login {
		return TryLogins(t.Context(), "n0", spec, []keyspace.Shard{0}, nil)[0]
	}
	const fix = "GRANT freshet TO other"
	if report := expect(t, spec, fix); report.Count(Fault) != 1 || login().Refusal == nil {
		t.Errorf("got %+v, and %+v", report, login())
	}
	shard.Exec(fix)
	if expect(t, spec); !login().Accepted {
		t.Errorf("after the fix: %+v", login())
	}
}

func TestAnotherRolesCodeInAnIndexIsAFault(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	shard.Exec("CREATE ROLE app; CREATE FUNCTION half(bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN $1 / 2; CREATE INDEX ON trips (half(id))")
	expect(t, shard.Spec)
	shard.Exec("ALTER FUNCTION half OWNER TO app")
	expect(t, shard.Spec, "ALTER FUNCTION public.half(bigint) OWNER TO")
}
