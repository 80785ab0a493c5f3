package probe

import (
	"context"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

// Nearly every probe finds that only the positions have moved. A glance reads those, and for each other part of
// a sample something cheap that changes with it. If one has changed, the same probe goes on to read everything.
//
//	the settings            the time of the last reload
//	catalog and ownership   the sign, which also covers the settings of roles and databases
//	the standbys            the pids of the WAL senders
//	a replica's history     IDENTIFY_SYSTEM
//
// A primary cannot change its role, its timeline or its database's name while the connection lasts.
const prepareGlanceSQL = `
PREPARE freshet_primary AS SELECT pg_current_wal_flush_lsn(), pg_current_wal_insert_lsn(), clock_timestamp(), pg_conf_load_time();
PREPARE freshet_replica AS SELECT pg_last_wal_replay_lsn(), pg_last_wal_receive_lsn(), clock_timestamp(), pg_conf_load_time(),
  coalesce((pg_stat_get_wal_receiver()).pid, 0), pg_is_in_recovery();
`

// basis is the connection's last reading, which a glance brings up to date.
type basis struct {
	sample origin.Sample
	marks  marks
	// before has the positions that were read ahead of its catalog, and still says that the reading before had the same.
	before positions
	still  bool
}

// read takes a sample, all but its catalog and ownership. That usually takes one round trip.
func (s *connection) read(ctx context.Context, question origin.Question) (origin.Sample, marks, error) {
	if due := s.standbys.due(); s.mayGlance(due) {
		if enough, err := s.glance(ctx, question, due); enough || err != nil {
			return s.basis.sample, s.basis.marks, err
		}
	}
	s.basis = nil
	return s.readAll(ctx, question)
}

// mayGlance reports whether nothing is due, or under way, that only readAll follows. Due is that of the standbys.
func (s *connection) mayGlance(due bool) bool {
	if s.basis == nil || !s.setUp || !s.watch.rests() || s.archived || s.basis.sample.Promotion.Inherits || s.asksPromotion() {
		return false
	}
	if s.awaitsStandbys() && s.standbys.outdated {
		return false
	}
	bySlots := s.awaitsStandbys() && !s.standbys.confirms
	return !due || s.standbys.steady && !bySlots && !s.synchrony.wantsEvidence()
}

// glance updates the basis, and reports whether that was enough.
func (s *connection) glance(ctx context.Context, question origin.Question, due bool) (enough bool, err error) {
	last := s.basis
	// A log that has stood still probably still does. A replica's catalog and history cannot have changed then, nor can
	// a standby have confirmed more than all of it. A primary's catalog can, since it shows a commit after logging it.
	idle := question.Unhurried && last.still
	asked, withSenders := time.Now(), due || s.awaitsStandbys()
	withConfirmations := withSenders && s.asksConfirmations() && (!idle || !s.standbys.haveConfirmed(last.sample.Held))
	withSign := s.primary || !idle

	r, err := s.exchange(ctx, s.glanceScript(question, withSenders, withConfirmations, withSign))
	if err != nil {
		return false, err
	}
	s.takeLocks(r)
	s.pulse.take(r)
	sample, before := last.sample, r.movedPositions(last.before)
	s.synchrony.saw(before) // The next query must not beat on evidence that this one has outdated.
	if s.notePromotion(before) {
		return false, r.err
	}
	if s.primary {
		r.snapshot(&sample)
	}
	sample.NoDDL = s.looksForDDL(question) && r.row(1)[0] == "f"
	if withSenders && r.row(1)[0] != s.standbys.senders {
		return false, r.err
	}
	if withConfirmations {
		s.standbys.takeConfirmations(r)
	}
	after := before
	if withSign {
		if r.sign() != s.watch.sign {
			s.watch.expire()
			return false, r.err
		}
		s.interlock.take(s, r, s.primary)
	}
	// The catalog is that of the basis, so the first positions bound it too. Only a primary's snapshot needs later ones.
	if s.primary {
		after = r.movedPositions(last.before)
	}
	if !before.continues(last.before) || !after.continues(last.before) {
		return false, r.err
	}
	still := before.sameLog(last.before)
	if idle && !still {
		question.Unhurried = false
		return s.glance(ctx, question, due)
	}
	s.place(&sample, before, after, false)
	if withSign && !s.primary && !s.identifiesAsBefore(r, sample.Held) {
		return false, r.err
	}
	if s.primary {
		sample.Resumed = s.resumedBy(before)
	}
	if due {
		s.standbys.at = asked
	}
	sample.Standbys, sample.Subscribers, sample.Interlock = s.standbys.list, s.standbys.subscribers, s.interlock.Interlock
	sample.Interlock.Admitting = s.admission.held()
	*last = basis{sample: sample, marks: last.marks, before: before, still: still}
	return true, r.err
}

// glanceScript is one transaction. The sign need not begin it: the server also brings its caches of the catalog
// up to date when it first locks a relation, and does that for freshet.shard before it judges the sign's plan.
func (s *connection) glanceScript(question origin.Question, withSenders, withConfirmations, withSign bool) []string {
	positions, snapshot := "EXECUTE freshet_replica;", ""
	if s.primary {
		positions, snapshot = "EXECUTE freshet_primary;", "EXECUTE freshet_snapshot;"
	}
	sql := s.lockSQL(question.Locks) + s.pulseSQL(false) + positions + snapshot
	if s.looksForDDL(question) {
		sql += catalog.ExecuteAltering + ";"
	}
	if withSenders {
		sql += "EXECUTE freshet_senders;"
	}
	if withConfirmations {
		sql += s.confirmationsSQL() + ";"
	}
	if !withSign {
		return []string{sql}
	}
	sql += s.watch.signAlone(s) + ";" + s.interlock.statements(s)
	if s.primary {
		return []string{sql + positions}
	}
	return []string{sql, "IDENTIFY_SYSTEM"}
}

// identifiesAsBefore takes the row of IDENTIFY_SYSTEM, and reports whether what is held belongs to the known history and database.
func (s *connection) identifiesAsBefore(r *reply, held wal.LSN) bool {
	identity := r.row(4)
	return wal.Timeline(r.number(identity[1])) == s.history.Timeline && r.lsn(identity[2]) >= held && identity[3] == s.name
}

// movedPositions reads a row of freshet_primary or freshet_replica. What that leaves out stays as it was.
func (r *reply) movedPositions(p positions) positions {
	if p.primary {
		row := r.row(4)
		p.replayed, p.inserted, p.clock, p.loaded = r.lsn(row[0]), r.lsn(row[1]), r.time(row[2]), r.time(row[3])
		return p
	}
	row := r.row(6)
	p.replayed, p.received, p.clock, p.loaded = r.lsn(row[0]), r.lsn(row[1]), r.time(row[2]), r.time(row[3])
	p.receiver, p.primary = origin.PID(r.number(row[4])), row[5] == "f"
	return p
}

// continues reports whether the role, the settings and the receiver are those of an earlier reading.
func (p positions) continues(earlier positions) bool {
	return p.primary == earlier.primary && p.loaded == earlier.loaded && p.receiver == earlier.receiver
}

func (p positions) sameLog(earlier positions) bool {
	return p.replayed == earlier.replayed && p.received == earlier.received && p.inserted == earlier.inserted
}
