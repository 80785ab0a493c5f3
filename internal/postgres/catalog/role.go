package catalog

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/postgres"
)

// RoleSQL returns one row of RoleColumns values, for JudgeRole. It needs HasInterlock.
const RoleSQL = `SELECT EXISTS (SELECT FROM pg_roles WHERE pg_has_role(session_user, oid, 'MEMBER') AND oid = ANY (
    ARRAY(SELECT grantee FROM pg_attribute, aclexplode(attacl) WHERE attrelid = 'freshet.tables'::regclass AND attname = 'reader' AND privilege_type = 'SELECT')
    || to_regrole(quote_ident(freshet.cache_role()))::oid)),
  quote_ident(session_user), quote_ident(freshet.cache_role());`

// RoleColumns is the length of RoleSQL's row.
const RoleColumns = 3

// StrangeRole is a login that may be able to read the cached tables, but whose admission of a new primary would not count.
type StrangeRole struct {
	// Login and Named, the role of the last set-up, are quoted for SQL.
	Login, Named string
}

// Problem is the error without its fix.
func (s StrangeRole) Problem() string {
	return fmt.Sprintf("the shard was set up for role %s, so role %s could admit no primary after a failover", s.Named, s.Login)
}

// Fix says what ends the error.
func (s StrangeRole) Fix() string {
	return fmt.Sprintf("on the primary, run the output of freshet setup for this login, or GRANT %s TO %s", s.Named, s.Login)
}

func (s StrangeRole) Error() string { return s.Problem() + "; " + s.Fix() }

// JudgeRole returns a StrangeRole if the row of RoleSQL shows one.
func JudgeRole(row []string) error {
	if row[0] == "f" {
		return StrangeRole{Login: row[1], Named: row[2]}
	}
	return nil
}

// CheckRole returns a StrangeRole if the connection has one.
func CheckRole(ctx context.Context, conn *pgconn.PgConn) error {
	if interlocked, err := HasInterlock(ctx, conn); !interlocked {
		return err
	}
	rows, err := postgres.Query(ctx, conn, RoleSQL)
	if err != nil {
		return err
	}
	return JudgeRole(rows[0])
}
