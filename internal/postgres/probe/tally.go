package probe

import (
	"fmt"

	"github.com/freshet/freshet/internal/model/origin"
)

// prepareTallySQL reads origin.Tally, and adds one. Freshet writes nothing, so the tally is the server's statistic
// of the scans of a tiny catalog, which the server itself reads only by index. Each database has that catalog,
// so the probes of another shard on the server do not add to it.
func (s *connection) prepareTallySQL() string {
	return fmt.Sprintf(`PREPARE freshet_tally AS SELECT pg_stat_get_numscans('pg_ts_template'::regclass),
  coalesce(extract(epoch FROM pg_stat_get_db_stat_reset_time('%d')) * 1000000, 0)::bigint, current_setting('track_counts'),
  (SELECT tmplinit IS NULL FROM pg_ts_template LIMIT 1), pg_stat_force_next_flush()`, s.database)
}

func (s *connection) takeTally(r *reply) {
	row := r.row(5)
	reset := origin.ServerTime(r.number(row[1]))
	s.tally = origin.Tally{Probes: r.number(row[0]), Since: max(s.started, reset), Reset: reset > s.started, Off: row[2] == "off"}
}
