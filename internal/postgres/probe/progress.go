package probe

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

const (
	slotProgressSQL = `SELECT coalesce(active_pid, 0), restart_lsn, slot_name FROM pg_get_replication_slots()
WHERE slot_type = 'physical' AND wal_status <> 'lost' AND restart_lsn IS NOT NULL`
	senderProgressSQL = " UNION ALL SELECT pid, flushed, '' FROM freshet.confirmations() WHERE flushed IS NOT NULL"
)

// progress answers origin.Question.Progress. It has how far each connection has confirmed the log.
type progress struct {
	flushed      map[origin.PID]wal.LSN
	idleSlot     wal.LSN
	idleSlotName string
}

// ask has the connection's next exchange find out.
func (p *progress) ask(s *connection) {
	sql := slotProgressSQL
	if s.standbys.confirms {
		sql += senderProgressSQL
	}
	s.ahead.Add(sql, func(rows [][]string) error {
		p.flushed = map[origin.PID]wal.LSN{}
		var r reply
		for _, row := range rows {
			if pid, lsn := origin.PID(r.number(row[0])), r.lsn(row[1]); pid != 0 {
				p.flushed[pid] = max(p.flushed[pid], lsn)
			} else if p.idleSlot == 0 || lsn < p.idleSlot {
				p.idleSlot, p.idleSlotName = lsn, row[2]
			}
		}
		return r.err
	})
}

func (p *progress) addTo(sample *origin.Sample) {
	if len(p.flushed) > 0 {
		sample.Standbys = slices.Clone(sample.Standbys) // samples share the last
		for i := range sample.Standbys {
			s := &sample.Standbys[i]
			s.Flushed = max(s.Flushed, p.flushed[s.PID])
		}
	}
	sample.IdleSlot, sample.IdleSlotName = p.idleSlot, p.idleSlotName
}
