package probe

import (
	"context"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

// fingerprintInterval is the longest that a probe goes by the sign alone.
const fingerprintInterval = 5 * time.Second

// relationsPerInterval spaces out the fingerprints of a larger catalog, which hold up the probe. What the sign misses,
// such as a grant to a role, concerns whole tables. So in the intervals between, the probe looks only at those.
const relationsPerInterval = 100

// watch spares most probes the fingerprint, whose cost grows with the tables and partitions.
type watch struct {
	// reader is set by the first aim.
	reader *catalog.Reader
	// prepared is the SQL of the connection's sign, if it has one. That watches the catalog with the fingerprint watched.
	prepared string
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
	// prelude, if set, is what it asks before it gets them from the reader.
	prelude string
	// intervals is how many lie between that fingerprint and the next. If there are several, roots was read just before it,
	// and is read again at rootsAt. rootsDue says that the probe under way reads it.
	intervals int
	roots     string
	rootsAt   time.Time
	rootsDue  bool
	// overtaken says that another look would cost more than it is worth: the catalog changed between
	// the aiming of the sign and the next fingerprint, or is a large one and has just been read again.
	overtaken bool
	// paused has a reading leave the catalog alone. Its fingerprint and epoch are then those of the reading before.
	paused bool
}

// aim makes the sign watch the catalog that was last seen.
func (w *watch) aim(ctx context.Context, s *connection) (err error) {
	if w.paused || w.prepared != "" && w.watched == w.fingerprint {
		return nil
	}
	if err := s.leaveLoop(ctx); err != nil {
		return err
	}
	if w.reader == nil {
		w.reader = s.query.NewReader()
	}
	last := w.reader.Last
	if last == nil || last.Catalog.Fingerprint == w.watched {
		if last, err = w.reader.Read(ctx, s.conn); err != nil {
			return err
		}
		s.findInterlock(last.Interlocked)
	}
	sql, undo := last.SignSQL(), ""
	if sql == w.prepared && last.Catalog.Fingerprint == w.fingerprint && w.reader.Wide() {
		w.watched = w.fingerprint // The sign was read before that, and is already aimed right.
		return nil
	}
	if w.prepared != "" {
		undo = catalog.DeallocateSign + ";"
	}
	*w = watch{reader: w.reader, prepared: sql, watched: last.Catalog.Fingerprint}
	s.ahead.Add(undo+sql, nil)
	return nil
}

// load returns the catalog that a probe has seen, or a later one.
func (w *watch) load(ctx context.Context, seen marks, spec config.Spec) (*origin.Catalog, error) {
	if !seen.setUp {
		return catalog.Load(ctx, seen.session.conn, spec)
	}
	if last := w.reader.Last; last.Catalog.Fingerprint != seen.fingerprint || last.Currency != seen.currency {
		if _, err := w.reader.Read(ctx, seen.session.conn); err != nil {
			return nil, err
		}
	}
	return w.reader.Last.Catalog, nil
}

// reads reports whether the probe under way gets its fingerprint from the reader.
func (w *watch) reads() bool { return w.prelude != "" }

// exchange runs a probe's script. The reader needs round trips of its own, which come where the fingerprint would.
func (w *watch) exchange(ctx context.Context, s *connection, script []string) (*reply, error) {
	if !w.reads() {
		return s.exchange(ctx, script)
	}
	r, err := s.exchange(ctx, []string{script[0], w.prelude})
	if err != nil {
		return nil, err
	}
	s.task.Leave()
	if _, err := w.reader.Read(ctx, s.conn); err != nil {
		return nil, err
	}
	rest, err := s.exchange(ctx, script[1:])
	if err != nil {
		return nil, err
	}
	return &reply{rows: append(r.rows, rest.rows...)}, nil
}

// statements returns what the next probe asks about the catalog.
func (w *watch) statements(s *connection) string {
	now, sql := time.Now(), s.signSQL()
	w.due = !w.paused && (w.unsettled.Any || !now.Before(w.dueAt))
	if w.due {
		w.intervals = max(1, s.relations/relationsPerInterval)
	}
	w.rootsDue = w.intervals > 1 && !w.paused && (w.due || !now.Before(w.rootsAt))
	if w.rootsDue {
		sql += ";" + catalog.ExecuteRoots
	}
	w.prelude = ""
	if w.due && w.reader.Wide() {
		w.prelude, sql = sql+";"+catalog.ExecuteUnsettled, ""
	} else if w.due {
		sql += ";" + catalog.ExecuteUnsettled + ";" + s.query.Execute
	}
	return sql
}

// rests reports whether the sign is aimed, and is all that the next probe has to read.
func (w *watch) rests() bool {
	now := time.Now()
	aimed := w.prepared != "" && w.watched == w.fingerprint
	return aimed && !w.paused && !w.unsettled.Any && now.Before(w.dueAt) && (w.intervals <= 1 || now.Before(w.rootsAt))
}

// signAlone is statements, for a watch that rests.
func (w *watch) signAlone(s *connection) string {
	w.due, w.rootsDue, w.prelude = false, false, ""
	return s.signSQL()
}

// signSQL changes with the role, so that a promotion is followed by a fingerprint.
func (s *connection) signSQL() string {
	if s.primary {
		return catalog.ExecuteSign
	}
	return catalog.ExecuteReplicasSign
}

// take reads the rows of statements, and reports whether the fingerprint and epoch hold. If not, the probe must be repeated.
func (w *watch) take(r *reply, query catalog.Query) bool {
	sign, roots := r.sign(), w.roots
	if w.rootsDue {
		roots, w.rootsAt = r.row(1)[0], time.Now().Add(fingerprintInterval)
	}
	if w.due && r.err == nil {
		justAimed := w.sign == ""
		w.sign, w.roots, w.dueAt = sign, roots, time.Now().Add(time.Duration(w.intervals)*fingerprintInterval)
		w.unsettled = catalog.ParseUnsettled(r.row(1)[0])
		if w.reads() {
			w.fingerprint, w.epoch = w.reader.Last.Catalog.Fingerprint, w.reader.Last.Epoch
		} else {
			w.fingerprint, w.epoch, r.err = query.Parse(r.row(2))
		}
		w.overtaken = justAimed && w.fingerprint != w.watched || !justAimed && w.reads()
	}
	holds := sign == w.sign && roots == w.roots
	if !holds {
		w.expire()
	}
	return holds || w.paused
}

// expire has the next probe take the fingerprint.
func (w *watch) expire() { w.dueAt = time.Time{} }
