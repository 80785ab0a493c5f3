package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestTheDigestOfARowDoesNotDependOnHowASessionQuotesNames(t *testing.T) {
	t.Parallel()
	primary := startMovable(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, "ALTER TABLE trips ADD source regclass DEFAULT 'trips'")
	pgtest.Exec(t, primary, "SELECT freshet.reopen('{0}')")
	pgtest.Exec(t, primary, "INSERT INTO trips (id) VALUES (0)")
	const digest = "(SELECT digest::text FROM freshet.contents('{0}'))"
	want := pgtest.Value[string](t, primary, "SELECT "+digest)
	pgtest.Exec(t, primary, "ALTER ROLE ALL SET quote_all_identifiers = on")
	expect(t, primary, digest, want)
}
