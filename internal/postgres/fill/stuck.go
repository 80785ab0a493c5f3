package fill

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/settings"
)

// StuckSQL lists the processes of the role's fills that have lasted longer than any node waits for one.
var StuckSQL = fmt.Sprintf(`SELECT pid FROM pg_stat_get_activity(NULL)
WHERE xact_start < clock_timestamp() - interval '%d ms' AND application_name LIKE 'freshet:%%:fill' AND pg_get_userbyid(usesysid) = session_user`,
	settings.Patience.Milliseconds())

// EndStuck ends those fills, whose nodes are frozen and which hold their tables' locks. No timer ends a backend that waits to write
// to a Unix socket, nor on PostgreSQL 16 one that waits for the rest of a batch from a pooler. Only another session can.
func EndStuck(ctx context.Context, conn *pgconn.PgConn) error {
	const insufficientPrivilege = "42501"
	_, err := postgres.Query(ctx, conn, "SELECT pg_terminate_backend(pid) FROM ("+StuckSQL+") stuck")
	if postgres.SQLState(err) == insufficientPrivilege {
		return nil // the member's owner has taken the function away, which must not fail a probe
	}
	return err
}
