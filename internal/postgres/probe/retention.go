package probe

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

const slotsInterval = time.Second

// slotsSQL lists the tier's slots, the most advanced last, and says which hold too much for this node.
// A slot keeps all the log since the oldest write transaction began, whatever the stream
// confirms, and also while it is being created. By default the server sets no limit on that.
// The server cuts a long application_name as it does a name.
const slotsSQL = `SELECT restart_lsn - '0/0', coalesce(confirmed_flush_lsn - '0/0', 0),
  current_setting('max_slot_wal_keep_size') = '-1'
  AND CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_lsn() END - restart_lsn
    > 4 * pg_size_bytes(current_setting('max_wal_size'))
  AND active AND (SELECT application_name FROM pg_stat_get_activity(active_pid) LIMIT 1) = %s::name
FROM pg_replication_slots WHERE starts_with(slot_name, 'freshet_') AND database = current_database() AND restart_lsn IS NOT NULL
ORDER BY 2`

func prepareSlotsSQL(target postgres.Target) string {
	slots := fmt.Sprintf(slotsSQL, sqltext.Literal(target.ApplicationName(postgres.Stream)))
	return "PREPARE freshet_slots AS " + slots + ";PREPARE freshet_stuck AS " + fill.StuckSQL
}

// lookAtSlots now and then has the next exchange read the slots, and look for the fills of frozen nodes. It asks on the probe's
// connection, because a new one can be refused, for a changed password or for want of room.
func (p *Prober) lookAtSlots() {
	if s := p.session; time.Since(p.slotsAt) >= slotsInterval {
		s.ahead.Add("EXECUTE freshet_slots;EXECUTE freshet_stuck", func(rows [][]string) error {
			s.slots = &reply{rows: rows}
			return nil
		})
	}
}

// addSlots sets a sample's Overheld and Restart if the probe has looked at the slots, and ends the fills that it found.
func (p *Prober) addSlots(ctx context.Context, sample *origin.Sample) (err error) {
	r := p.session.slots
	if r == nil {
		return nil
	}
	p.session.slots, p.slotsAt = nil, time.Now()
	var stuck bool
	for _, row := range r.rows {
		if len(row) == 1 {
			stuck = true
			continue
		}
		sample.Overheld = sample.Overheld || row[2] == "t"
		// A slot that is past the sample's positions is of no use yet.
		if restart := (origin.Restart{From: wal.LSN(r.number(row[0])), After: wal.LSN(r.number(row[1]))}); restart.After <= sample.Replayed {
			sample.Restart = restart
		}
	}
	if stuck && !p.known.once {
		p.target.Caller().Leave()
		err = fill.EndStuck(ctx, p.session.conn)
	}
	return cmp.Or(err, r.err)
}
