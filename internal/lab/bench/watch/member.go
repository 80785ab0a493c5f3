package watch

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/traffic"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
)

// memberQuery takes the tier's role. Its last column lists what that role must never have.
const memberQuery = `
SELECT count(*),
	coalesce(max(CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_lsn() END - restart_lsn), 0)::bigint,
	(SELECT coalesce(json_agg(json_build_object('pid', pid, 'name', application_name)), '[]') FROM pg_stat_activity
		WHERE usename = $1 OR application_name = '` + traffic.WriterName + `'),
	ARRAY(
		SELECT 'a transaction id' FROM pg_stat_activity WHERE usename = $1 AND backend_xid IS NOT NULL
		UNION SELECT 'a say in commits, as a synchronous replica' FROM pg_stat_replication WHERE usename = $1 AND sync_state <> 'async'
		UNION SELECT 'the right to write to trips' WHERE has_table_privilege($1, 'trips', 'INSERT, UPDATE, DELETE, TRUNCATE'))
FROM pg_replication_slots WHERE slot_type = 'logical'`

// backend is a process of PostgreSQL with the tier's role, or a writer's.
type backend struct {
	PID  int
	Name string
}

// account returns where the backend's time counts. Its name ends with its purpose, unless it is a baseline's fill.
func (b backend) account(cpu *report.StoreCPU) *float64 {
	switch b.Name[strings.LastIndexByte(b.Name, ':')+1:] {
	case "stream", "scout":
		return &cpu.Decoding
	case "probe", "nudge":
		return &cpu.Probes
	case "writer":
		return &cpu.Writers
	}
	return &cpu.Fills
}

func (w *watcher) watchMember(ctx context.Context, m Member) {
	var conn *pgx.Conn
	var answers int
	var sampled time.Time
	var err error
	Every(ctx, time.Second, func() {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if conn == nil || conn.IsClosed() {
			if conn, err = pgx.Connect(ctx, m.DSN); err != nil {
				return
			}
		}
		s := report.Sample{Name: m.Name}
		var forbidden []string
		var backends []backend
		if err = conn.QueryRow(ctx, memberQuery, pgshard.TierRole).Scan(&s.Slots, &s.RetainedWAL, &backends, &forbidden); err != nil {
			return
		}
		answers++
		w.mu.Lock()
		w.backends[m.Name] = backends
		w.mu.Unlock()
		for _, b := range backends {
			if b.Name != traffic.WriterName {
				s.Connections++
			}
		}
		for _, what := range forbidden {
			w.violation(fmt.Sprintf("at %.0f s the tier had %s on %s", time.Since(w.Zero).Seconds(), what, m.Name))
		}
		if time.Since(sampled) > sampleEvery-patience/2 {
			sampled = time.Now()
			w.add(s)
		}
	})
	if conn != nil {
		conn.Close(context.WithoutCancel(ctx))
	}
	if answers == 0 {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.record.Problems = append(w.record.Problems, fmt.Sprintf("member %s could never be watched: %v", m.Name, err))
	}
}
