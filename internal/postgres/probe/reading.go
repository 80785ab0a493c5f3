package probe

import (
	"cmp"
	"context"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

// readAll is read, with nothing taken over from the basis.
func (s *connection) readAll(ctx context.Context, question origin.Question) (origin.Sample, marks, error) {
	if !s.setUp && !time.Now().Before(s.retryAt) {
		if err := s.prepare(ctx); err != nil {
			return origin.Sample{}, marks{}, err
		}
	}
	if s.setUp {
		if err := s.watch.aim(ctx, s); err != nil {
			return origin.Sample{}, marks{}, err
		}
	}
	s.limitSilence()
	asked, withStandbys := time.Now(), s.standbys.due() || s.awaitsStandbys()
	withName := s.asksReceiverName()
	withRest := s.archived && s.standbys.showsRest
	r, err := s.watch.exchange(ctx, s, s.script(question, withStandbys, withRest))
	if err != nil {
		return origin.Sample{}, marks{}, err
	}

	s.takeLocks(r)
	vouched := s.pulse.take(r)
	inForce := withStandbys && s.synchrony.wantsEvidence() && r.row(1)[0] == "t"
	before := r.positions()
	s.synchrony.saw(before)
	s.pulse.first = cmp.Or(s.pulse.first, before.loaded)
	s.synchrony.proved = s.synchrony.proved || inForce || (vouched && before.loaded == s.pulse.first)
	sample := origin.Sample{Primary: before.primary, Started: s.started, Booted: s.booted, Database: s.database, Segment: s.segment}
	if s.primary {
		r.snapshot(&sample)
	}
	noDDL := s.looksForDDL(question) && r.row(1)[0] == "f"
	if withStandbys {
		confirmed := s.asksConfirmations()
		if err := s.standbys.take(asked, r); err != nil {
			return origin.Sample{}, marks{}, err
		}
		if s.commitSource.withdrawn(&s.standbys) {
			return origin.Sample{}, marks{}, errOverridden
		}
		if confirmed {
			s.standbys.takeConfirmations(r)
		}
	}
	var named origin.PID
	if withName {
		row := r.row(2)
		named, sample.ReceiverName = origin.PID(r.number(row[0])), row[1]
	}
	seen := marks{session: s, primary: before.primary, setUp: s.setUp, currency: before.currency}
	if s.setUp && r.err == nil {
		signed := s.watch.sign
		holds := s.watch.take(r, s.query)
		if s.watch.sign != signed {
			s.standbys.steady = false // What is read with them may have changed just after they were.
		}
		if !holds && r.err == nil {
			s.notePromotion(before)
			return s.readAll(ctx, question) // this time with the fingerprint
		}
		s.interlock.take(s, r, before.primary)
		sample.Interlock, sample.Seals = s.interlock.Interlock, s.interlock.seals
		seen.fingerprint, seen.epoch = s.watch.fingerprint, s.watch.epoch
		sample.NoDDL = noDDL && s.watch.watched == s.watch.fingerprint
	}
	rests := withRest && r.row(1)[0] == "t"
	after := r.positions()
	s.synchrony.saw(after)
	identity := r.row(4)
	system, timeline := wal.SystemOf(r.number(identity[0]), s.database), wal.Timeline(r.number(identity[1]))
	if r.err != nil {
		return origin.Sample{}, marks{}, r.err
	} else if identity[3] != s.name {
		return origin.Sample{}, marks{}, postgres.ErrRenamed
	}

	if s.notePromotion(after) {
		return s.readAll(ctx, question) // this time with a snapshot
	}
	s.place(&sample, before, after, rests)
	// IDENTIFY_SYSTEM counts only the log of the timeline that it names. If it gives less than
	// was held before, what was held belongs to another timeline.
	if identified, err := wal.ParseLSN(identity[2]); err != nil || identified < sample.Held || after.primary != before.primary {
		return origin.Sample{}, marks{}, origin.ErrChanging
	}
	if s.history.System != system || s.history.Timeline != timeline {
		s.task.Leave()
		if s.history, err = loadHistory(ctx, s.conn, system, timeline); err != nil {
			return origin.Sample{}, marks{}, err
		}
	}
	if sample.Primary && s.admission.led.Timeline == 0 {
		s.admission.led = s.history
		s.admit(question.Admit)
		if err := s.flush(ctx); err != nil {
			return origin.Sample{}, marks{}, err
		}
	}
	if err := s.readPromotion(ctx, &sample); err != nil {
		return origin.Sample{}, marks{}, err
	}
	sample.Interlock.Admitting = s.admission.held()
	if s.addReplication(&sample, after); named != sample.Receiver {
		sample.ReceiverName = ""
	}
	if sample.Primary {
		s.addRun(&sample, before)
	}
	sample.History, sample.SyncStandbys, seen.timeline = s.history, s.syncStandbys, timeline
	if after.continues(before) && withName == s.asksReceiverName() {
		s.basis = &basis{sample: sample, marks: seen, before: before}
	}
	return sample, seen, nil
}

// notePromotion reports whether some positions are the first to show the member as a primary. The next reading then asks
// all that a primary is asked, and takes a fingerprint.
func (s *connection) notePromotion(p positions) bool {
	promoted := p.primary && !s.primary
	if promoted {
		s.primary = true
		s.watch.expire()
	}
	return promoted
}

// addReplication gives a sample the member's standbys and receiver, and how its commits wait.
func (s *connection) addReplication(sample *origin.Sample, after positions) {
	if after.syncSetting != s.syncSetting {
		s.syncSetting = after.syncSetting
		s.syncStandbys, s.syncRule = postgres.ParseSyncStandbys(after.syncSetting)
	}
	sample.Commits, sample.SyncRule = s.commitDefault(after.commitSetting), s.syncRule
	sample.SyncPending = s.synchrony.wantsEvidence()
	sample.Standbys, sample.Subscribers, sample.Receiver = s.standbys.list, s.standbys.subscribers, after.receiver
}

// addRun gives a primary's sample what tells whether this run has all the log of the last.
func (s *connection) addRun(sample *origin.Sample, before positions) {
	sample.Recovered = before.recovered
	if s.page < wal.Page {
		sample.Recovered = 0 // A record that a crash tore would pass for lost log.
	}
	const segmentHeaderBytes = 40
	if s.logReset && s.resumed%s.segment <= segmentHeaderBytes { // pg_resetwal begins a segment.
		sample.Recovered = wal.Reset
	}
	sample.Connection, sample.FirstXID = s.id, s.firstXID
	sample.Resumed = s.resumedBy(before)
}

// place gives a sample its locks, and the positions that were read on both sides of its catalog. Rests is the answer to restSQL.
func (s *connection) place(sample *origin.Sample, before, after positions, rests bool) {
	sample.Clock, sample.Locked = before.clock, s.locked
	sample.Held, sample.Replayed = before.replayed, before.replayed
	sample.After = max(after.replayed, origin.PrimaryUpper(after.inserted))
	streamed := before.streams() && after.streams() && before.receiver == after.receiver
	s.archived = !sample.Primary && after.restores && !streamed
	if sample.Primary {
		sample.Inserted, sample.FlushedAfter = before.inserted, after.replayed
		return
	}
	sample.Held, sample.Backlog = max(before.replayed, before.received), before.received == 0
	if s.archived {
		after.received = 0
	}
	if !rests {
		sample.After = origin.ReplicaUpper(after.replayed, after.received)
	}
}

// resumedBy returns a primary's origin.Sample.Resumed.
func (s *connection) resumedBy(p positions) wal.LSN {
	if began := s.history.Began(); began != 0 && p.recovered == began {
		return began // It was promoted in this run.
	}
	return cmp.Or(s.resumed, p.replayed)
}

func (s *connection) looksForDDL(question origin.Question) bool {
	return question.DDL && s.primary && s.setUp
}

func (s *connection) awaitsStandbys() bool { return s.primary && len(s.syncStandbys) > 0 }

func (s *connection) asksConfirmations() bool { return s.awaitsStandbys() && s.standbys.confirms }

func (s *connection) asksReceiverName() bool { return !s.primary && s.standbys.namesReceiver }

// script lists the queries of one probe. The catalog's statement begins a query, and so a
// transaction, which is when the server brings its own caches of the catalog up to date.
func (s *connection) script(question origin.Question, withStandbys, withRest bool) []string {
	first, second := s.lockSQL(question.Locks)+s.pulseSQL(true), "EXECUTE freshet_positions"
	if withStandbys && s.synchrony.wantsEvidence() {
		first += evidenceSQL(s.standbys.seesCommits)
	}
	first += "EXECUTE freshet_positions"
	if s.primary {
		first += ";EXECUTE freshet_snapshot"
	}
	if s.looksForDDL(question) {
		first += ";" + catalog.ExecuteAltering
	}
	if withStandbys {
		first += ";EXECUTE freshet_senders;EXECUTE freshet_standbys"
		if s.asksConfirmations() {
			first += ";" + s.confirmationsSQL()
		}
	}
	if s.asksReceiverName() {
		first += ";" + receiverSQL
	}
	if withRest {
		second = restSQL + ";" + second
	}
	if s.setUp {
		second = s.watch.statements(s) + ";" + s.interlock.statements(s) + second
	}
	return []string{first, second, "IDENTIFY_SYSTEM"}
}
