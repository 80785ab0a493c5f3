package probe

import "github.com/freshet/freshet/internal/model/origin"

// prepareTallySQL reads origin.Tally, and adds one. Freshet writes nothing, so the tally is the server's statistic
// of the scans of a tiny catalog, which the server itself reads only by index.
//
// The catalog belongs to no database, so pg_stat_reset() leaves it alone. That function may reset a table's count long
// before or after it notes the time. A reset of this catalog alone notes the time at once, under database 0.
const prepareTallySQL = `PREPARE freshet_tally AS SELECT pg_stat_get_numscans('pg_parameter_acl'::regclass),
  coalesce(extract(epoch FROM pg_stat_get_db_stat_reset_time(0)) * 1000000, 0)::bigint,
  (SELECT paracl IS NULL FROM pg_parameter_acl LIMIT 1), pg_stat_force_next_flush()`

func (s *connection) takeTally(r *reply) {
	row := r.row(4)
	s.tally = origin.Tally{Probes: r.number(row[0]), Since: max(s.started, origin.ServerTime(r.number(row[1])))}
}
