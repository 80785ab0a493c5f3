package probe

import (
	"context"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

// fingerprintInterval is the longest that a probe goes by the sign alone.
const fingerprintInterval = 5 * time.Second

// watch spares most probes the fingerprint, whose cost grows with the tables and partitions.
type watch struct {
	// prepared says that the connection has a sign, which watches the catalog with the fingerprint watched.
	prepared bool
	watched  origin.Fingerprint

	// sign was read just before the last fingerprint and epoch. They are taken again at dueAt.
	sign        string
	fingerprint origin.Fingerprint
	epoch       keyspace.Epoch
	dueAt       time.Time
	// unsettled was read with them. While there is any, each probe takes all three.
	unsettled catalog.Unsettled
	// due says that the probe under way takes them.
	due bool
	// overtaken says that the catalog changed between the aiming of the sign and the next fingerprint.
	overtaken bool
	// paused has a reading leave the catalog alone. Its fingerprint and epoch are then those of the reading before.
	paused bool
}

// aim makes the sign watch the catalog that was last seen.
func (w *watch) aim(ctx context.Context, s *connection) (err error) {
	if w.paused || w.prepared && w.watched == w.fingerprint {
		return nil
	}
	s.task.Leave()
	if w.prepared {
		if _, err := postgres.Query(ctx, s.conn, catalog.DeallocateSign); err != nil {
			return err
		}
	}
	*w = watch{prepared: true}
	w.watched, err = s.query.PrepareSign(ctx, s.conn)
	return err
}

// statements returns what the next probe asks about the catalog.
func (w *watch) statements(query catalog.Query) string {
	if w.due = !w.paused && (w.unsettled.Any || !time.Now().Before(w.dueAt)); w.due {
		return catalog.ExecuteSign + ";" + catalog.ExecuteUnsettled + ";" + query.Execute
	}
	return catalog.ExecuteSign
}

// take reads their rows, and reports whether the fingerprint and epoch hold. If not, the probe must be repeated.
func (w *watch) take(r *reply, query catalog.Query) bool {
	sign := r.row(1)[0]
	if w.due && r.err == nil {
		justAimed := w.sign == ""
		w.sign, w.dueAt = sign, time.Now().Add(fingerprintInterval)
		w.unsettled = catalog.ParseUnsettled(r.row(1)[0])
		w.fingerprint, w.epoch, r.err = query.Parse(r.row(2))
		w.overtaken = justAimed && w.fingerprint != w.watched
	} else if sign != w.sign {
		w.expire()
	}
	return sign == w.sign || w.paused
}

// expire has the next probe take the fingerprint.
func (w *watch) expire() { w.dueAt = time.Time{} }
