package pgshard

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

// Probes use replication connections too, so a sender is known by its command.
const logicalSenders = `SELECT ARRAY(SELECT pid FROM pg_stat_activity
	WHERE backend_type = 'walsender' AND usename = $1 AND state = 'active' AND query ILIKE 'START_REPLICATION%LOGICAL%')`

// StallDecoding stops every process that decodes for TierRole, new ones too, until ctx ends.
func (m *Member) StallDecoding(ctx context.Context) {
	var resume []func()
	stalled := map[int]bool{}
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		server := m.running()
		if server == nil {
			continue
		}
		// The member may go down and come back meanwhile, which only makes this start again.
		_ = m.connected(ctx, func(conn *pgx.Conn) error {
			for ; ; time.Sleep(pollInterval) {
				var pids []int
				if err := conn.QueryRow(ctx, logicalSenders, TierRole).Scan(&pids); err != nil {
					return err
				}
				for _, pid := range pids {
					if !stalled[pid] {
						stalled[pid], resume = true, append(resume, server.PauseChild(pid))
					}
				}
			}
		})
	}
	for _, wake := range resume {
		wake()
	}
}
