// Package settings holds the session settings of all the tier's connections to a member. They
// override whatever the role, the database, the URL or a login trigger would set.
//
// They are made after the login. A login trigger runs after start-up parameters and would undo them,
// and one that writes, or names a table without its schema, would fail under them.
package settings

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/postgres/row"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// Patience is how long a member bears with a node that does not speak, or does not read.
const Patience = 5 * time.Second

// Untouched, as a setting's value, leaves it as the member has it.
const Untouched = ""

// Begin names the level, since a standby refuses every statement under a default of serializable.
const Begin = "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY"

// transactionTimeout is missing from PostgreSQL 16.
const transactionTimeout = "transaction_timeout"

// BarredKinds names the kinds of relation that no query may read. It is missing before PostgreSQL 16.4.
const BarredKinds = "restrict_nonsystem_relation_kind"

// Set has values by their settings' names.
type Set map[string]string

// With returns the settings that every connection has, and on top of them those of one kind of connection.
func With(own map[string]string) Set {
	all, patience := row.Settings(), Patience.String()
	maps.Copy(all, map[string]string{
		"default_transaction_read_only": "on",
		// A position read in one statement bounds the next one's snapshot at this level only.
		"default_transaction_isolation": "read committed",
		"jit":                           "off",
		// A worker has no socket, and so shows other settings than its session.
		"debug_parallel_query": "off",
		// The tier's SQL must mean what it says, and an error must leave the session.
		"standard_conforming_strings": "on",
		"array_nulls":                 "on",
		"transform_null_equals":       "off",
		"exit_on_error":               "off",
		// Another's limit would cut short a wait for a slot, or the decoding of a large commit.
		"lock_timeout":     "0",
		transactionTimeout: "0",

		// Whatever a session is doing, the member ends it within seconds of its node's freezing or dying.
		"idle_session_timeout":                patience,
		"idle_in_transaction_session_timeout": patience,
		"statement_timeout":                   patience,
		// No timeout above interrupts a backend that waits to write, with its locks and its snapshot.
		"tcp_user_timeout": patience,
		// Nor one that waits for the rest of a message, or for a lock. These find out if its peer is gone.
		"tcp_keepalives_idle":              "2",
		"tcp_keepalives_interval":          "1",
		"tcp_keepalives_count":             "3",
		"client_connection_check_interval": "500ms",
	})
	maps.Copy(all, own)
	maps.DeleteFunc(all, func(_, value string) bool { return value == Untouched })
	return all
}

// atLogin has the timers that end the session of a node which freezes before its first statement, and what the login's
// own errors and log lines need.
var atLogin = []string{"idle_session_timeout", "wal_sender_timeout", "client_encoding", "application_name"}

// AtLogin returns those that are sent as start-up parameters too.
func (s Set) AtLogin() Set {
	early := maps.Clone(s)
	maps.DeleteFunc(early, func(name, _ string) bool {
		return !strings.HasPrefix(name, "tcp_") && !slices.Contains(atLogin, name)
	})
	return early
}

// SQL returns a statement that makes the settings, for the session or for one transaction. Its row has their values as the server spells them.
func (s Set) SQL(local bool) string {
	return s.selectEach(func(name string) string {
		set := func(value string) string {
			return fmt.Sprintf("pg_catalog.set_config('%s', %s, %t)", name, sqltext.Literal(value), local)
		}
		if name == BarredKinds {
			return fmt.Sprintf("CASE WHEN pg_catalog.current_setting('%s', true) IS NOT NULL THEN %s END", name, set(s[name]))
		}
		if name != transactionTimeout {
			return set(s[name])
		}
		// Only zero stops a timer that is already running, by the role's or the database's own limit.
		return fmt.Sprintf("CASE WHEN pg_catalog.current_setting('%s', true) IS NULL THEN NULL WHEN %s IS NOT NULL THEN %s END", name, set("0"), set(s[name]))
	})
}

func (s Set) selectEach(expression func(name string) string) string {
	var columns []string
	for _, name := range slices.Sorted(maps.Keys(s)) {
		columns = append(columns, expression(name))
	}
	return "SELECT " + strings.Join(columns, ", ")
}

// Apply makes the settings for the session, and checks that the next transaction has them. It takes one round trip.
func (s Set) Apply(ctx context.Context, conn *pgconn.PgConn) error {
	read := s.selectEach(func(name string) string { return "pg_catalog.current_setting('" + name + "', true)" })
	results, err := conn.Exec(ctx, Begin+"; "+s.SQL(false)+"; COMMIT; "+read).ReadAll()
	if err != nil {
		return fmt.Errorf("make the session's settings: %w", err)
	}
	var rows [][][]byte
	for _, result := range results {
		rows = append(rows, result.Rows...)
	}
	if len(rows) != 2 || len(rows[0]) != len(s) || len(rows[1]) != len(s) {
		return errors.New("make the session's settings: the reply is not in the expected form")
	}
	for i, name := range slices.Sorted(maps.Keys(s)) {
		if made, kept := string(rows[0][i]), string(rows[1][i]); made != kept {
			return fmt.Errorf("the session does not keep its settings: %s is %q, not %q; url must lead to PostgreSQL itself, with no pooler", name, kept, made)
		}
	}
	return nil
}
