package stream

import (
	"slices"

	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A primary flushes a commit before it shows it, and a session may have read it from a replica meanwhile, even from one
// that is marked out by now. So a fill from a primary counts only as far as its stream, or else a look at its locks, vouches for it.

// Shown is a position up to which every commit that changed a table is visible on the member.
func (rd *Reader) Shown(member int, table string) wal.LSN {
	m := rd.ledger.Member(member)
	if !m.Primary {
		return m.Replayed
	}
	if source, validated := rd.validatingSample(); validated && rd.stream.member == member && namesWriters(source, table) {
		return rd.log.Checked
	}
	if factsOf(m).Version() != rd.facts.Version() || rd.replicaShowsNewerFacts() {
		return 0
	}
	return m.Shown[table]
}

// namesWriters reports whether a primary's stream has every commit to a table that the primary may yet hide.
// That a replica has seen the table's old writers end says nothing of the primary:
//
//  1. A transaction writes to the table before it is published. Its commit is flushed, and stalls.
//  2. The stream has no record of it to wait for, and is validated past it. A fill reads the replaced row.
//  3. The commit shows. The table's floor is the fill's own position, which spares the row.
func namesWriters(primary *proof.Member, table string) bool {
	return !slices.Contains(primary.Straddled, table) || flaw.On(flaw.HiddenStraddle)
}

// MissesWriters reports whether the stream is from a primary, and cannot say how far that shows some table.
func (rd *Reader) MissesWriters(member int) bool {
	m := rd.ledger.Member(member)
	return rd.stream.state == open && rd.stream.member == member && m.Primary && len(m.Straddled) > 0
}

// ShownOfKey is Shown for one key, with the proof that it reaches, while no replica receives the primary's log. A scout
// there vouches for the rest of that log, unless it finds the key. The position is zero otherwise.
func (rd *Reader) ShownOfKey(member int, key string, shown wal.LSN) (wal.LSN, proof.Proof) {
	s, m := &rd.scout, rd.ledger.Member(member)
	if s.ahead == nil || !rd.ledger.Leadership.IsPrimary(s.ahead.member) || !rd.speaksForScout(member) {
		return 0, proof.Proof{}
	}
	through := s.log.Checked
	if through <= shown {
		return 0, proof.Proof{}
	}
	if m.Primary && m.Started == rd.showing.run {
		shown = max(shown, rd.showing.through)
	}
	if !rd.UnchangedSince(shown, key, through) {
		return 0, proof.Proof{}
	}
	return through, proof.Proof{At: rd.ScoutHorizon(through), Through: through}
}

// showing follows how far one run of the primary shows every commit to a cached table, whichever member the stream is from.
type showing struct {
	run     origin.ServerTime
	through wal.LSN
	// It shows next as well, once no transaction before unused is open.
	next   wal.LSN
	unused origin.XID
	// ended is what the last stream had validated past through.
	ended    Log
	settling settling
}

// Unshown is the first position that tokens must still name for the primary's sake.
func (rd *Reader) Unshown(now clock.Instant) wal.LSN {
	s := &rd.showing
	if rd.prober.FeedMayPassDDL(now) && !flaw.On(flaw.SettleHidden) {
		return min(s.through, s.settling.through) + 1
	}
	return s.through + 1
}

// noteShown takes a sample of the primary. The ends of transactions tell enough without a stream, and the stream does beside a long transaction.
func (rd *Reader) noteShown(now clock.Instant, member int, primary *origin.Sample) {
	s, l := &rd.showing, &rd.log
	if s.run != primary.Started {
		*s = showing{run: primary.Started}
	}
	s.settling.observe(rd.ledger.Member(member).Sent, now, primary)
	if s.next == 0 {
		s.next, s.unused = primary.Held, primary.UnusedXID
	}
	if primary.OldestWriter == 0 || !primary.OldestWriter.Before(s.unused) {
		s.through, s.next = max(s.through, s.next), 0
	}
	// A record with no id stands for commits that the stream lacks.
	hidden := func(r *Record) bool { return r.XID == 0 || !primary.Snapshot.Shows(r.XID) }
	_, validated := rd.validatingSample()
	switch {
	case len(primary.Straddled) > 0:
	case !validated:
		s.through = s.ended.advance(s.through, min(s.ended.Checked, primary.Held), hidden)
	case rd.stream.member == member:
		s.through = max(s.through, l.Checked)
	case s.through >= max(l.Base, rd.trust.scouted):
		s.through = l.advance(s.through, min(l.Checked, primary.Held), hidden)
	}
}

// keepUnshown comes before the log is emptied. The primary may be seen to show its last commits only afterwards.
func (rd *Reader) keepUnshown() {
	s, l := &rd.showing, &rd.log
	if !l.Ready() || s.through < max(l.Base, rd.trust.scouted, rd.trust.doubtful) {
		return
	}
	s.ended = Log{Checked: l.Checked}
	for _, r := range l.Between(s.through, l.Checked) {
		s.ended.Records = append(s.ended.Records, Record{Commit: origin.Commit{XID: r.XID, End: r.End}})
	}
}
