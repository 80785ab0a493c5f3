package commit

import (
	"cmp"
	"context"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
)

// A statement may have been deallocated behind pgx's back, as by a pool's DISCARD ALL. Only an error shows that,
// which would end the transaction. So a batch that names statements tries them under a savepoint, before its COMMIT.
const (
	savepointSQL = "SAVEPOINT freshet_commit"
	retreatSQL   = "ROLLBACK TO " + savepointSQL
)

// commitBatch is the statements of each commitStep, and perhaps reopenSQL.
type commitBatch struct {
	conn        *pgx.Conn
	commitQuery string
	keyArray    []byte
	reopen      bool

	encoded []byte
	first   commitStep
}

func newCommitBatch(conn *pgx.Conn, commitQuery string, keys []string, reopen bool) (*commitBatch, error) {
	keyArray, err := encodeKeys(conn.TypeMap(), keys)
	if err != nil {
		return nil, err
	}
	b := &commitBatch{conn: conn, commitQuery: cmp.Or(commitQuery, "COMMIT"), keyArray: keyArray, reopen: reopen}
	names := preparedOn(conn)
	if names == nil {
		return b, b.encode("", nil)
	}
	return b, b.encode(savepointSQL, names)
}

// encode takes the SQL of stepSavepoint, if any.
func (b *commitBatch) encode(savepoint string, names statementNames) (err error) {
	b.encoded, b.first = nil, stepDeclare
	add := func(message pgproto3.FrontendMessage) {
		if err == nil {
			b.encoded, err = message.Encode(b.encoded)
		}
	}
	queue := func(sql string, parameters ...[]byte) {
		if names[sql] == "" {
			add(&pgproto3.Parse{Query: sql})
		}
		add(&pgproto3.Bind{PreparedStatement: names[sql], Parameters: parameters})
		add(&pgproto3.Execute{})
	}
	closeCursor := &pgproto3.Close{ObjectType: 'P', Name: settingsCursor}
	add(closeCursor) // in case a cancelled batch left it open
	if savepoint != "" {
		b.first = stepSavepoint
		queue(savepoint)
	}
	if names[tokenSQL] != "" {
		add(&pgproto3.Describe{ObjectType: 'S', Name: names[tokenSQL]})
	}
	queue(declareSQL)
	queue(b.commitQuery)
	add(&pgproto3.Execute{Portal: settingsCursor})
	add(closeCursor)
	queue(tokenSQL, b.keyArray)
	if b.reopen {
		queue(reopenSQL)
		queue(chainSQL)
	}
	add(&pgproto3.Sync{})
	return err
}

// send returns the reply so far, and the error of a connection that broke.
func (b *commitBatch) send(ctx context.Context) (commitReply, error) {
	reply := commitReply{step: b.first}
	if broken := exchange(ctx, b.conn, b.encoded, reply.note); broken != nil {
		reply.doubtRecord()
		return reply, broken
	}
	if reply.stumbled() && preparedOn(b.conn) != nil {
		stopPreparing(b.conn)
		if b.encode(retreatSQL, nil) == nil {
			return b.send(ctx)
		}
	}
	prepareForNext(ctx, b.conn, &reply)
	return reply, nil
}

// stumbled reports whether a batch failed before its COMMIT, though nobody asked it to stop.
func (r *commitReply) stumbled() bool {
	return r.step == stepDeclare && r.failure != nil && !strings.HasPrefix(r.failure.Code, interruptedClass)
}
