package commit

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
)

// form is what a commit's query asks the database for. If that fails before the COMMIT, a savepoint keeps the write, and the next form is sent.
type form int

const (
	// ticketOnly is the cheapest, for a connection that has been getting tickets.
	ticketOnly form = iota
	// ticketOrToken gets a token after the commit if there can be no ticket. It fails only if the set-up is old or missing.
	ticketOrToken
	tokenOnly
)

const (
	// freshet.ticket knows our queries by savepointSQL, and refuses them unless a commit with no warning will be durable.
	savepointSQL = "SAVEPOINT freshet_commit;"
	retreatSQL   = "ROLLBACK TO freshet_commit;"
	// watchSQL has COMMIT warn if a deferred trigger has made it too weak. A held cursor is all that runs after those triggers.
	watchSQL   = "DECLARE freshet_commit NO SCROLL CURSOR WITH HOLD FOR SELECT freshet.watch_commit();"
	unwatchSQL = "CLOSE freshet_commit"
	// standbysSQL runs before a commit with a ticket, and after it. To empty that list ends the commit's wait with no warning.
	// A backend loads settings only between queries, so the second time it is a query of its own, which is sent with the first.
	standbysSQL = "SHOW " + standbysColumn + ";"
	// settingsSQL reads what is gone after the commit. A cancelled wait for a replica shows only as a warning, which client_min_messages could hide.
	settingsSQL = "SELECT pg_catalog.current_setting('synchronous_commit') AS " + durabilityColumn +
		", pg_catalog.pg_current_xact_id_if_assigned() AS " + idColumn + ", pg_catalog.set_config('client_min_messages', 'warning', true)"
)

// query is one simple query that ends a transaction. A pooler cannot divide it between two servers.
type query struct {
	conn      *pgx.Conn
	commitSQL string
	arguments string
	// reopen leaves an empty transaction open, for database/sql to commit.
	reopen bool
}

func newQuery(conn *pgx.Conn, commitSQL string, keys []string, reopen bool) (query, error) {
	arguments, err := argumentsOf(keys)
	if strings.ContainsRune(commitSQL, 0) {
		err = fmt.Errorf("CommitQuery %q has a zero byte", commitSQL)
	}
	return query{conn: conn, commitSQL: cmp.Or(commitSQL, "COMMIT"), arguments: arguments, reopen: reopen}, err
}

// argumentsOf quotes keys with dollars, which mean the same under every setting and encoding.
func argumentsOf(keys []string) (string, error) {
	if len(keys) == 0 {
		return "", nil
	}
	quoted := make([]string, len(keys))
	for i, key := range keys {
		if !utf8.ValidString(key) || strings.ContainsRune(key, 0) {
			return "", fmt.Errorf("key %q is not UTF-8 text", key)
		}
		opening := "$k"
		for strings.Contains(key, opening) {
			opening += opening[1:]
		}
		quoted[i] = opening + "$" + key + opening + "$"
	}
	if len(keys) == 1 {
		return quoted[0], nil
	}
	return "VARIADIC ARRAY[" + strings.Join(quoted, ",") + "]", nil
}

// text begins with savepointSQL or retreatSQL. A line ends after the caller's commitSQL, which may end in a comment.
func (q query) text(first string, f form) string {
	ask := settingsSQL
	switch f {
	case ticketOnly:
		ask = "SELECT freshet.ticket(" + q.arguments + ")"
	case ticketOrToken:
		ask += ", freshet.try_ticket(" + q.arguments + ") AS " + ticketColumn
	case tokenOnly:
	}
	text := first + ask + ";" + q.commitSQL + "\n"
	if f != tokenOnly {
		text = first + watchSQL + standbysSQL + ask + ";" + q.commitSQL + "\n;" + unwatchSQL
	}
	if f != ticketOnly {
		text += ";SELECT freshet.token(" + q.arguments + ")"
	}
	switch {
	case q.reopen && f == ticketOnly:
		text += ";BEGIN"
	case q.reopen:
		text += ";BEGIN;COMMIT AND CHAIN" // which commits the token's record
	}
	return text
}

// send returns the reply so far, and the error of a connection that broke.
func (q query) send(ctx context.Context) (commitReply, error) {
	habit := habitOf(q.conn)
	first := savepointSQL
	for f := habit.form(); ; {
		var reply commitReply
		queries := []string{q.text(first, f), standbysSQL}
		if f == tokenOnly {
			queries = queries[:1]
		}
		messages, err := encode(queries)
		if err != nil {
			return commitReply{unsent: err}, nil
		}
		if broken := exchange(ctx, q.conn, messages, len(queries), reply.note); broken != nil {
			reply.doubtRecord()
			return reply, broken
		}
		// A query that was cancelled just after its COMMIT has left its cursor open.
		if mend := retreatSQL + unwatchSQL + ";"; reply.stumbled() && reply.failedWith(duplicateCursor) && first != mend {
			first = mend
			continue
		}
		habit.learn(f, reply.ticket != "")
		if !reply.stumbled() || f == tokenOnly {
			return reply, nil
		}
		first, f = retreatSQL, f+1
	}
}

func encode(queries []string) (messages []byte, err error) {
	for _, text := range queries {
		if messages, err = (&pgproto3.Query{String: text}).Encode(messages); err != nil {
			return nil, err
		}
	}
	return messages, nil
}

// habit is what a connection has seen of tickets.
type habit struct {
	// doubts is how many more it must get before it asks for nothing else.
	doubts int
}

// doubtsAfterRefusal keeps a mix of writes with and without tickets from often paying a second round trip, and an error in the server's log.
const doubtsAfterRefusal = 1000

func habitOf(conn *pgx.Conn) *habit {
	const key = "freshet.tickets"
	data := conn.PgConn().CustomData()
	h, known := data[key].(*habit)
	if !known {
		h = &habit{doubts: 1}
		data[key] = h
	}
	return h
}

func (h *habit) form() form {
	if h.doubts > 0 {
		return ticketOrToken
	}
	return ticketOnly
}

func (h *habit) learn(asked form, gotTicket bool) {
	if gotTicket {
		h.doubts = max(0, h.doubts-1)
	} else if asked == ticketOnly {
		h.doubts = doubtsAfterRefusal
	}
}
