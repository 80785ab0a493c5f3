package fill

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/settings"
)

// signature starts each statement of a batch. A session's name and role do not show that it is running a fill:
//
//  1. PgBouncer gives all its clients one role, and keeps a fill's application_name for a next client that sets none.
//  2. That client's transaction lasts long, and would be ended.
const signature = "/* freshet fill */ "

// StuckSQL lists the processes of the role's fills that have lasted longer than any node waits for one.
var StuckSQL = fmt.Sprintf(`SELECT pid FROM pg_stat_get_activity(NULL)
WHERE xact_start < clock_timestamp() - interval '%d ms' AND starts_with(query, '%s')
  AND application_name LIKE 'freshet:%%:fill' AND pg_get_userbyid(usesysid) = session_user`, settings.Patience.Milliseconds(), signature)

var endingSQL = "pg_terminate_backend(pid) FROM (" + StuckSQL + ") stuck"

const insufficientPrivilege = "42501"

// EndStuck ends those fills, whose nodes are frozen and which hold their tables' locks. No timer ends a backend that waits to write
// to a Unix socket, nor on PostgreSQL 16 one that waits for the rest of a batch from a pooler. Only another session can.
func EndStuck(ctx context.Context, conn *pgconn.PgConn) error {
	_, err := postgres.Query(ctx, conn, "SELECT "+endingSQL)
	if postgres.SQLState(err) == insufficientPrivilege {
		return nil // the member's owner has taken the function away, which must not fail a probe
	}
	return err
}
