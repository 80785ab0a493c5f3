package follow

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Neither probes nor the database's notes tell these two histories apart:
//
//  1. Run A commits at 400, which a session reads. It writes on to 1000, and crashes. Run B recovers.
//  2. The same, but a copy of A from 100 takes its place, writes only uncached tables up to 1000, and crashes. Run B recovers.
//
// The physical log does. Only the first has the node's landmark at 400, and only the second has a server's start before B's.
// So when a run has begun by recovery or promotion, the node has its keepers look back at the log from a landmark to there.
// It does the same when one run answers again after a silence, since its machine may have been rolled back.

// lookback is what a node knew of the last run's log, and its open question about that.
type lookback struct {
	last      lastRun
	landmarks landmarks
	// asked is the open question, or nil. count numbers the questions.
	asked *protocol.Lookback
	count protocol.Count
	// Keepers have had the question for waited, as of the report at heardAt.
	waited  time.Duration
	heardAt clock.Instant
}

// lastRun is the run that the landmarks were gathered under.
type lastRun struct {
	booted  origin.ServerTime
	history wal.History
	// It began to write at or before resumed.
	resumed wal.LSN
	pace    pace
	// watched says that the node was in touch when it gave way.
	watched bool
	// followsAnother says that it is not the first that the node has known.
	followsAnother bool
}

// landmarks keeps the latest, ever fewer of the older ones, and the first. A failover or a restore may end the log before any of them.
type landmarks struct {
	kept          [24]origin.Landmark
	first, latest origin.Landmark
	count         uint32
}

func (ls *landmarks) add(landmark origin.Landmark) {
	if landmark.Stamp != 0 && landmark != ls.latest {
		ls.count++
		ls.first = cmp.Or(ls.first, landmark)
		ls.latest, ls.kept[min(bits.TrailingZeros32(ls.count), len(ls.kept)-1)] = landmark, landmark
	}
}

// before returns the last at or before a position, or one with no stamp.
func (ls *landmarks) before(end wal.LSN) (last origin.Landmark) {
	for _, landmark := range append(ls.kept[:], ls.first) {
		if landmark.Through <= end {
			last = last.Later(landmark)
		}
	}
	return last
}

// gatherLandmark takes the feed's, unless that may be of a run which the node has yet to hear of, or to compare with the last.
func (s *Shard) gatherLandmark() {
	if l := &s.lookback; l.asked == nil && s.incarnation.Booted != 0 && s.incarnation.Booted == l.last.booted {
		l.landmarks.add(s.landmark)
		l.last.pace.note(s.next.Applied, s.incarnation.Seen)
	}
}

// startBytes is more than the records with which a run begins.
const startBytes = 256

// lookBackAtNewRun must follow each change of the lineage, before that is published.
func (s *Shard) lookBackAtNewRun() {
	l, current, history := &s.lookback, &s.incarnation, s.next.History
	switch {
	case l.asked != nil && l.asked.Booted == current.Booted:
		return
	case current.Booted == 0: // The next primary will be compared with the same landmarks.
		s.endLookback()
		return
	case current.Booted == l.last.booted:
		s.endLookback()
		l.last.pace.note(max(current.Held, current.Supplied), current.Seen)
		return
	}
	end := min(current.Start(history).Replayed, history.Shared(l.last.history))
	// A copy of a running server has to recover. The notes show any other.
	replayed := current.Recovered != 0 || !history.Equal(l.last.history) || (l.asked != nil && l.asked.Booted != l.last.booted)
	if l.last.booted == 0 || !replayed || flaw.On(flaw.Lookback) {
		s.beginLookbackRun()
		return
	}
	landmark := l.landmarks.before(end)
	l.last.watched = s.next.Lineage.Watched(l.last.booted)
	s.next.Lineage.DoubtEarlier(l.last.booted, l.last.resumed)
	s.askLookback(origin.Lookback{Landmark: landmark, After: max(landmark.Through, l.last.resumed+startBytes), Through: end})
	if landmark.Stamp == 0 {
		s.judgeLastRun(origin.LookbackResult{Outcome: origin.LogUnread})
	}
}

// lookBackInRun is for a primary that answers on a new connection after a silence, under the same name.
func (s *Shard) lookBackInRun() {
	landmark, counted := s.lookback.landmarks.latest, s.rollback.booted == s.incarnation.Booted
	if s.lookback.asked == nil && landmark.Stamp != 0 && !counted && !flaw.On(flaw.Lookback) {
		s.next.Lineage.DoubtCurrent()
		s.askLookback(origin.Lookback{Landmark: landmark, After: landmark.Through, Through: landmark.Through})
		s.publish()
	}
}

func (s *Shard) askLookback(request origin.Lookback) {
	l := &s.lookback
	l.count++
	l.asked, l.waited, l.heardAt = &protocol.Lookback{Number: l.count, Booted: s.incarnation.Booted, Lookback: request}, 0, 0
}

// lookbackPatience is more than a keeper allows for reading the log.
const lookbackPatience = 2500 * time.Millisecond

// takeLookback takes a report's answer, if it has one, and reports whether the current run has lost a landmark.
// The wait counts only while keepers report, since a node that was paused or cut off has yet to ask them.
func (ks *Keepers) takeLookback(now clock.Instant, k *Link, report *protocol.Report) (rolledBack bool) {
	s := ks.shard
	l := &s.lookback
	if l.asked == nil {
		return false
	}
	if l.heardAt != 0 {
		l.waited += min(now.Sub(l.heardAt), 2*PollInterval)
	}
	l.heardAt = now
	result := origin.LookbackResult{Outcome: origin.LogUnread}
	answered := !report.LooksBack // It has no more to say.
	if report.LookedBack != nil && report.LookedBack.Number == l.asked.Number {
		answered, result = true, report.LookedBack.LookbackResult
	}
	k.looksBack = !answered && s.isCurrentRun(report)
	otherMayRead := slices.ContainsFunc(ks.links, func(other *Link) bool { return other.looksBack && !other.pulse.silent })
	if result.Outcome == origin.LogUnread && (!answered || otherMayRead) && l.waited < lookbackPatience {
		return false
	}
	switch {
	case l.asked.Booted != l.last.booted:
		s.judgeLastRun(result)
	case result.Outcome == origin.LandmarkMissing:
		return true
	default:
		s.endLookback()
	}
	s.publish()
	return false
}

// judgeLastRun ends the question about a new run. Where the log cannot be read, the node goes by having watched the last run
// end, but only if the new one takes up the log near there.
func (s *Shard) judgeLastRun(result origin.LookbackResult) {
	l, g := &s.lookback, &s.next.Lineage
	switch {
	case result.Outcome == origin.LandmarkFound:
		g.Retrace(l.last.booted, l.asked.Landmark.Through, result.Interrupted)
	case result.Outcome == origin.LandmarkMissing, l.last.watched && !s.endedNear(l.asked.Through, result.Outcome):
		g.KeepOnlyRecorded()
	}
	s.beginLookbackRun()
}

// beginLookbackRun forgets the log so far, and gathers landmarks under the current run.
func (s *Shard) beginLookbackRun() {
	current, history := &s.incarnation, s.next.History
	s.endLookback()
	last := &s.lookback.last
	followsAnother := last.followsAnother || (last.booted != 0 && last.booted != current.Booted)
	*last = lastRun{booted: current.Booted, history: history, resumed: current.Start(history).Resumed, followsAnother: followsAnother,
		pace: paceFrom(current.Held, current.Seen)}
	s.lookback.landmarks = landmarks{}
}

// forgetLandmarks is for when the current run turns out to have another log. Those of the run before still await their look-back.
func (s *Shard) forgetLandmarks() {
	if s.lookback.last.booted == s.incarnation.Booted {
		s.beginLookbackRun()
	}
}

func (s *Shard) endLookback() {
	s.lookback.asked = nil
	s.next.Lineage.EndDoubt()
}
