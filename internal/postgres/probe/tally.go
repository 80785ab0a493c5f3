package probe

import "github.com/freshet/freshet/internal/model/origin"

// prepareTallySQL reads origin.Tally, and adds one. Freshet writes nothing, so the tally is the server's statistic
// of the scans of a tiny catalog, which the server itself reads only by index. Any reset of that changes the database's time of reset.
const prepareTallySQL = `PREPARE freshet_tally AS SELECT pg_stat_get_numscans('pg_ts_template'::regclass),
  coalesce(extract(epoch FROM pg_stat_get_db_stat_reset_time(%d)) * 1000000, 0)::bigint,
  (SELECT tmplinit FROM pg_ts_template LIMIT 1), pg_stat_force_next_flush()`

func (s *connection) takeTally(r *reply) {
	row := r.row(4)
	s.tally = origin.Tally{Probes: r.number(row[0]), Since: max(s.started, origin.ServerTime(r.number(row[1])))}
}
