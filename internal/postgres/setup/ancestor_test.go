package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestAnAncestorsKeyDoesNotRunAsAMover(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), "CREATE ROLE mover;"+ownersCode+tripsSQL+"; GRANT SELECT ON trips TO mover; CREATE TABLE top (LIKE trips) PARTITION BY RANGE ((id + note()))")
	pgtest.Exec(t, m, moversGrants(t))
	// The event triggers let that pass once the nodes' role trusts the owner.
	pgtest.Exec(t, m, "GRANT freshet TO app;"+asOwner+"ALTER TABLE top ATTACH PARTITION trips FOR VALUES FROM (0) TO (9)")
	expectOnlyTheOwnerRan(t, m, "SET SESSION AUTHORIZATION mover; SELECT freshet.contents('{0}')", couldRunCode)
}

// It could attach its table to one whose key has code, between a read's check and its plan.
func TestAnAncestorsOwnerWhomNothingVetsMustBeTrusted(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(1), "CREATE ROLE app; CREATE TABLE top (id bigint, status text) PARTITION BY LIST (id);"+
		"CREATE TABLE trips PARTITION OF top (PRIMARY KEY (id)) DEFAULT; ALTER TABLE top OWNER TO app")
	const read = "SET ROLE freshet; SELECT freshet.require_readable('trips')"
	pgtest.Exec(t, m, read)
	expectError(t, m, "DROP EVENT TRIGGER freshet;"+read, "role app owns table public.top")
}
