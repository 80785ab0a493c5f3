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

// relationsPerInterval spaces out the fingerprints of a larger catalog, which hold up the probe. What the sign misses,
// such as a grant to a role, concerns whole tables. So in the intervals between, the probe looks only at those.
const relationsPerInterval = 100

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
	// intervals is how many lie between that fingerprint and the next. If there are several, roots was read just before it,
	// and is read again at rootsAt. rootsDue says that the probe under way reads it.
	intervals int
	roots     string
	rootsAt   time.Time
	rootsDue  bool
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

// statements returns what the next probe asks about a catalog of so many relations.
func (w *watch) statements(query catalog.Query, relations int) string {
	now, sql := time.Now(), catalog.ExecuteSign
	if w.due = !w.paused && (w.unsettled.Any || !now.Before(w.dueAt)); w.due {
		w.intervals = max(1, relations/relationsPerInterval)
	}
	if w.rootsDue = w.intervals > 1 && !w.paused && (w.due || !now.Before(w.rootsAt)); w.rootsDue {
		sql += ";" + catalog.ExecuteRoots
	}
	if w.due {
		sql += ";" + catalog.ExecuteUnsettled + ";" + query.Execute
	}
	return sql
}

// take reads their rows, and reports whether the fingerprint and epoch hold. If not, the probe must be repeated.
func (w *watch) take(r *reply, query catalog.Query) bool {
	sign, roots := r.row(1)[0], w.roots
	if w.rootsDue {
		roots, w.rootsAt = r.row(1)[0], time.Now().Add(fingerprintInterval)
	}
	if w.due && r.err == nil {
		justAimed := w.sign == ""
		w.sign, w.roots, w.dueAt = sign, roots, time.Now().Add(time.Duration(w.intervals)*fingerprintInterval)
		w.unsettled = catalog.ParseUnsettled(r.row(1)[0])
		w.fingerprint, w.epoch, r.err = query.Parse(r.row(2))
		w.overtaken = justAimed && w.fingerprint != w.watched
	}
	holds := sign == w.sign && roots == w.roots
	if !holds {
		w.expire()
	}
	return holds || w.paused
}

// expire has the next probe take the fingerprint.
func (w *watch) expire() { w.dueAt = time.Time{} }
