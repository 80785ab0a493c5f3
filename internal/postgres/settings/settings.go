// Package settings holds the session settings of all the tier's connections to a member. They
// override whatever the role, the database or the URL would set.
package settings

import (
	"maps"
	"time"

	"github.com/freshet/freshet/internal/postgres/row"
)

// Patience is how long a member bears with a node that does not speak, or does not read.
const Patience = 5 * time.Second

// Untouched, as a setting's value, leaves it as the member has it.
const Untouched = ""

// With returns the settings that every connection has, and on top of them those of one kind of connection.
func With(own map[string]string) map[string]string {
	all, patience := row.Settings(), Patience.String()
	maps.Copy(all, map[string]string{
		"default_transaction_read_only": "on",
		// A position read in one statement bounds the next one's snapshot at this level only.
		"default_transaction_isolation": "read committed",
		"jit":                           "off",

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
