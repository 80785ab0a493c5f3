package probe

import (
	"encoding/json"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

const (
	sealSQL = "SELECT freshet.seals();"
	gateSQL = `SELECT freshet.unadmitted(), freshet.leaky(), current_setting('max_prepared_transactions') <> '0',
  coalesce(freshet.timeline_of(pg_sequence_last_value('freshet.admitted')), 0),
  greatest(bit_count(freshet.owned_buckets()) - bit_count(freshet.open_buckets()), 0);`
)

// interlock reads origin.Interlock, and spares most probes all of it. The seal is taken with the fingerprint,
// since it changes only with the triggers. An admitted primary stays so, and without prepared transactions cannot become leaky.
type interlock struct {
	// shown says that the set-up has the functions. It is found when the catalog is loaded.
	shown bool
	origin.Interlock
	seals origin.Seals
	// settled says that the member is a primary on which Closed and Leaky will stay false.
	settled bool
}

func (i *interlock) asksSeal(s *connection) bool { return i.shown && s.watch.due && !s.watch.reads() }

func (i *interlock) asksRole(s *connection) bool { return i.shown && (s.watch.due || s.watch.rootsDue) }

func (i *interlock) asksGate(s *connection) bool {
	return i.shown && s.primary && (s.watch.due || s.watch.rootsDue || !i.settled)
}

// statements must follow those of the watch. A change of triggers after the sign then shows in the next one.
func (i *interlock) statements(s *connection) (sql string) {
	if i.asksSeal(s) {
		sql += sealSQL
	}
	if i.asksGate(s) {
		sql += gateSQL
	}
	if i.asksRole(s) {
		sql += catalog.RoleSQL
	}
	return sql
}

// take reads their rows. Primary is the role that the probe saw before them.
func (i *interlock) take(s *connection, r *reply, primary bool) {
	if i.asksSeal(s) {
		i.seals = nil // samples share the last
		if json.Unmarshal([]byte(r.row(1)[0]), &i.seals) != nil {
			r.err = errShape
		}
		i.Seal = i.seals.Whole()
	} else if i.shown && s.watch.reads() {
		i.seals = s.watch.reader.Last.Seals
		i.Seal = i.seals.Whole()
	}
	if i.asksGate(s) {
		row := r.row(5)
		i.Closed, i.Leaky = row[0] == "t", row[1] == "t"
		i.Lapsed = i.Closed && wal.Timeline(r.number(row[3])) == s.history.Timeline
		i.ClosedBuckets = int(r.number(row[4]))
		i.settled = primary && !i.Closed && !i.Leaky && row[2] == "f"
	}
	if i.asksRole(s) {
		if err := catalog.JudgeRole(r.row(catalog.RoleColumns)); err != nil {
			r.err = err
		}
	}
}

// findInterlock takes whether the set-up has the functions.
func (s *connection) findInterlock(shown bool) {
	if shown != s.interlock.shown {
		s.interlock = interlock{shown: shown}
		s.watch.expire()
	}
}
