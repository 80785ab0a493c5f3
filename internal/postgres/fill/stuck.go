package fill

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/settings"
)

// stuckSQL selects from the role's fills that have lasted longer than any node waits for one.
var stuckSQL = fmt.Sprintf(` FROM pg_stat_get_activity(NULL)
WHERE pg_get_userbyid(usesysid) = session_user AND application_name LIKE 'freshet:%%:fill' AND xact_start < clock_timestamp() - interval '%d ms'`, settings.Patience.Milliseconds())

// EndStuck ends the fills of frozen nodes, which hold their tables' locks. No timer ends a backend that waits to write
// to a Unix socket, nor on PostgreSQL 16 one that waits for the rest of a batch from a pooler. Only another session can.
func EndStuck(ctx context.Context, conn *pgconn.PgConn) error {
	// Looking comes first, or a member that does not let the role call the function would log an error each time.
	stuck, err := postgres.Query(ctx, conn, "SELECT pid"+stuckSQL)
	if len(stuck) == 0 {
		return err
	}
	const insufficientPrivilege = "42501"
	if _, err = postgres.Query(ctx, conn, "SELECT pg_terminate_backend(pid)"+stuckSQL); postgres.SQLState(err) == insufficientPrivilege {
		return nil
	}
	return err
}
