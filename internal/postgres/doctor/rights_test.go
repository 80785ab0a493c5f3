package doctor

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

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
		"UPDATE freshet.shard SET format = 5":                         "is from an earlier release",
		"GRANT TRIGGER ON freshet.shard TO freshet":                   "gives freshet more rights",
		"GRANT EXECUTE ON FUNCTION freshet.compile_buckets TO PUBLIC": "gives PUBLIC more rights",
	} {
		shard.Exec(change)
		expect(t, shard.Spec, finding)
		shard.Exec(setup.SQL(shard.Spec, 0, pgshard.TierRole))
		expect(t, shard.Spec)
	}
}

func TestAnotherOwnerOfTheSetUpsObjectsIsNamedWithAFixThatWorks(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	shard.Exec("CREATE ROLE app; ALTER TABLE trips OWNER TO app")
	const (
		routines  = "SELECT format('ALTER ROUTINE %s OWNER TO app', oid::regprocedure) FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace"
		relations = "SELECT format('ALTER TABLE %s OWNER TO app', oid::regclass) FROM pg_class WHERE relnamespace = 'freshet'::regnamespace AND relkind <> 'i'"
		schema    = "SELECT 'ALTER SCHEMA freshet OWNER TO app'"
	)
	script, owner := setup.SQL(shard.Spec, 0, pgshard.TierRole), pgtest.Value[string](t, shard.Primary(), "SELECT current_user::text")
	for given, advice := range map[string]string{
		routines:                         "freshet.owners_trusted=on",
		relations:                        "freshet.owners_trusted=on",
		routines + " UNION " + relations: "freshet.owners_trusted=on",
		schema:                           "ALTER SCHEMA freshet OWNER TO",
	} {
		shard.Exec(pgtest.Value[string](t, shard.Primary(), "SELECT string_agg(command, ';') FROM ("+given+") AS given(command)"))
		names := func(f Finding) bool { return strings.Contains(f.Problem, " app ") && strings.Contains(f.Fix, advice) }
		if report := Examine(t.Context(), shard.Spec, nil); !slices.ContainsFunc(report.Findings, names) {
			t.Errorf("after %s: %+v", given, report)
		}
		if refusal, ok := errors.AsType[*pgconn.PgError](shard.Primary().Exec(t.Context(), script)); !ok || !strings.Contains(refusal.Hint, advice) {
			t.Errorf("after %s the set-up gives %+v", given, refusal)
		}
		if given == schema {
			shard.Exec("ALTER SCHEMA freshet OWNER TO " + owner)
		} else {
			shard.Exec("SET freshet.owners_trusted = on;" + script)
		}
		expect(t, shard.Spec)
		shard.Exec("SET ROLE app; INSERT INTO trips VALUES (1); TRUNCATE trips; ALTER TABLE trips ADD tip int; ALTER TABLE trips DROP tip")
	}
}

func TestTheRightToLeaveASlotIsChecked(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	const fix = "GRANT EXECUTE ON FUNCTION pg_create_physical_replication_slot TO " + pgshard.TierRole
	shard.Exec("REVOKE EXECUTE ON FUNCTION pg_create_physical_replication_slot FROM PUBLIC")
	expect(t, shard.Spec, fix)
	shard.Exec(fix)
	expect(t, shard.Spec)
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
