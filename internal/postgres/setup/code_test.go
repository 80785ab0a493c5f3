package setup_test

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

const couldRunCode = "role app could run code"

func TestNoMigrationGivesACachedTableCodeThatItsReadersWouldRun(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(1), ownersCode+partitioned+"; CREATE TYPE city AS ENUM ('oslo'); CREATE DOMAIN town AS city; ALTER TABLE trips ADD place town")
	pgtest.Exec(t, m, "CREATE FUNCTION wrapped() RETURNS int LANGUAGE sql IMMUTABLE RETURN note(); CREATE DOMAIN noted AS int CHECK (note() = 0)")
	for _, migration := range []string{
		"CREATE INDEX ON trips (status) WHERE note() = 0",
		"CREATE INDEX ON early ((id + wrapped()))",
		"CREATE INDEX ON early (id) WHERE id > 0::noted",
		"CREATE DOMAIN own AS int; CREATE INDEX ON early (id) WHERE id > 0::own",
		"CREATE OPERATOR === (LEFTARG = bigint, RIGHTARG = bigint, FUNCTION = int8eq); CREATE INDEX ON early (id) WHERE id === 0",
		"CREATE STATISTICS ON (id + note()) FROM early",
		"ALTER TABLE early ADD EXCLUDE ((id + note()) WITH =)",
		"CREATE TABLE late (LIKE trips); CREATE INDEX ON late ((id + note())); ALTER TABLE trips ATTACH PARTITION late DEFAULT",
		"CREATE TABLE next (LIKE trips INCLUDING ALL); CREATE INDEX ON next ((id + note())); ALTER TABLE trips RENAME TO old; ALTER TABLE next RENAME TO trips",
		"CREATE FUNCTION number(city) RETURNS bigint LANGUAGE sql RETURN 0; CREATE CAST (city AS bigint) WITH FUNCTION number AS IMPLICIT",
	} {
		expectError(t, m, asOwner+migration, couldRunCode)
	}
	pgtest.Exec(t, m, asOwner+`CREATE TABLE uncached (id int); CREATE INDEX ON uncached ((id + note())); CREATE DOMAIN fare AS int CHECK (note() = 0);
		ALTER TABLE trips ADD fare fare DEFAULT note() CHECK (note() = 0), ADD city city, ADD twice bigint GENERATED ALWAYS AS (id + note()) STORED;
		CREATE INDEX ON trips (fare, lower(status)) WHERE city = 'oslo' AND fare > 0`)

	const index = asOwner + "CREATE INDEX ON trips ((id + note()))"
	_, remedy, _ := strings.Cut(strings.TrimSuffix(said(t, m, index), " (SQLSTATE 42501)"), "check it and run ")
	pgtest.Exec(t, m, remedy+";"+index)
}

func TestAnOwnersCodeDoesNotRunAsAMover(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), "CREATE ROLE mover; "+ownersCode+partitioned+
		"; GRANT SELECT ON trips TO mover; ALTER TABLE early ADD CHECK (note() = 0); CREATE INDEX noted ON early (status) WHERE note() = 0")
	pgtest.Exec(t, m, moversGrants(t))
	const contents = "SET SESSION AUTHORIZATION mover; SELECT freshet.contents('{0}')"
	expectOnlyTheOwnerRan(t, m, contents, couldRunCode)
	pgtest.Exec(t, m, "DROP INDEX noted")
	if got := said(t, m, contents); got != "" {
		t.Error(got)
	}
}

func TestAnUpgradeStopsRatherThanEndATablesReads(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, ownersCode+tripsSQL+"; CREATE INDEX ON trips (status) WHERE note() = 0")
	pgtest.Exec(t, m, released.Format4.SetUp(t, 0))
	expectError(t, m, presentSetUp(), couldRunCode)
	pgtest.Exec(t, m, "ALTER FUNCTION note OWNER TO CURRENT_USER;"+presentSetUp())
}

func TestAStrangersCodeStopsNoRead(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(1), tripsSQL+"; CREATE TYPE city AS ENUM ('oslo'); ALTER TABLE trips ADD city city; CREATE INDEX ON trips ((id || status))")
	pgtest.Exec(t, m, ownersCode+`CREATE TYPE own AS ENUM ('a'); CREATE TABLE aside (id int) PARTITION BY HASH ((id + note()));
		CREATE FUNCTION own(city) RETURNS own LANGUAGE sql RETURN 'a'::own; CREATE CAST (city AS own) WITH FUNCTION own AS IMPLICIT;
		CREATE FUNCTION spell(own) RETURNS text LANGUAGE sql RETURN ''; CREATE CAST (own AS text) WITH FUNCTION spell AS IMPLICIT`)
	pgtest.Exec(t, m, "SET ROLE freshet; SELECT freshet.require_readable('trips')")
}
