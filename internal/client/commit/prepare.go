package commit

import (
	"context"
	"math"
	"strconv"

	"github.com/jackc/pgx/v5"
)

// statementNames name the statements of a commit's batch that a connection has prepared. The others are parsed each time.
type statementNames map[string]string

var preparedNames = statementNames{declareSQL: "freshet_declare", tokenSQL: "freshet_token"}

const (
	// prepareAfter spares a connection that makes only a few commits the two round trips.
	prepareAfter = 8
	// commitsKey is where a connection's custom data count its commits since one may have lacked its statements.
	commitsKey = "freshet.commits"
)

func commitsOn(conn *pgx.Conn) int {
	commits, _ := conn.PgConn().CustomData()[commitsKey].(int)
	return commits
}

// preparedOn sends nothing. It asks pgx, which knows of a DeallocateAll.
func preparedOn(conn *pgx.Conn) statementNames {
	if commitsOn(conn) < prepareAfter {
		return nil
	}
	if prepare(spent, conn) != nil {
		delete(conn.PgConn().CustomData(), commitsKey)
		return nil
	}
	return preparedNames
}

func prepare(ctx context.Context, conn *pgx.Conn) error {
	for sql, name := range preparedNames {
		if _, err := conn.Prepare(ctx, name, sql); err != nil {
			return err
		}
	}
	return nil
}

// stopPreparing is for a connection that has lost a statement, and may again.
func stopPreparing(conn *pgx.Conn) { conn.PgConn().CustomData()[commitsKey] = math.MinInt }

// prepareForNext runs after a commit, when its failure can undo nothing.
func prepareForNext(ctx context.Context, conn *pgx.Conn, reply *commitReply) {
	if reply.token == "" || commitsOn(conn) >= prepareAfter || !keepsStatements(conn, reply) {
		return
	}
	conn.PgConn().CustomData()[commitsKey] = commitsOn(conn) + 1
	if commitsOn(conn) == prepareAfter {
		_ = prepare(ctx, conn)
	}
}

// keepsStatements reports whether the application has pgx prepare its own, and the connection leads straight to its backend.
// A pooler, whose next transaction may run on another, makes up the process id that it gives a client.
func keepsStatements(conn *pgx.Conn, reply *commitReply) bool {
	direct := reply.backend == strconv.FormatUint(uint64(conn.PgConn().PID()), 10)
	return direct && conn.Config().DefaultQueryExecMode == pgx.QueryExecModeCacheStatement
}
