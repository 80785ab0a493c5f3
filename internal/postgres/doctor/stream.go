package doctor

import (
	"context"
	"fmt"
	"strings"

	"github.com/freshet/freshet/internal/postgres"
)

// tryPluginSQL makes a slot that goes with its session. The server checks the plugin before it waits for any transaction.
const tryPluginSQL = `SET LOCAL statement_timeout = 100;
SELECT pg_create_logical_replication_slot('freshetdoctor_%d', 'pgoutput', true)
WHERE pg_settings_get_flags('output_plugin_libraries') IS NOT NULL`

// refusesPlugin reports whether output_plugin_libraries lacks pgoutput. The role may not read that setting.
func refusesPlugin(ctx context.Context, target postgres.Target) bool {
	conn, err := target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Doctor})
	if err != nil {
		return false
	}
	defer postgres.Close(conn)
	const insufficientPrivilege = "42501"
	_, err = postgres.Query(ctx, conn, fmt.Sprintf(tryPluginSQL, conn.PID()))
	return postgres.SQLState(err) == insufficientPrivilege && strings.Contains(err.Error(), "pgoutput")
}

func judgePlugin(n notes, m *member) {
	if m.refusesPlugin {
		n.fault("output_plugin_libraries lacks pgoutput, so changes cannot be streamed",
			"add pgoutput to what SHOW output_plugin_libraries gives a superuser, and reload the server's settings")
	}
}
