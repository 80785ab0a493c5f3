package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestATokenNamesItsDatabaseThoughItsRoleMayNotReadTheControlFile(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, start(t, specOf(1), 0).DSN)
	run(t, conn, "CREATE ROLE app; REVOKE EXECUTE ON FUNCTION pg_control_system FROM PUBLIC; SET ROLE app")
	var text string
	if err := conn.QueryRow(t.Context(), "SELECT freshet.token()").Scan(&text); err != nil || parse(t, text)[0].Database == 0 {
		t.Errorf("got %q, %v", text, err)
	}
}
