package stream

import (
	"maps"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Nodes keep a landmark of the log that they follow, and after a lapse ask whether it is still there: see follow's lapse.go.
// Each commit of the stream is one. A survey reads one from the physical log, for a node's question or while the stream is quiet.
const (
	// A landmark that is this far behind is renewed, before the member removes its file.
	landmarkSpan = 4 << 20
	// Nodes that stop together have landmarks close to each other. One survey reads all those within this much log.
	surveySpan = 4 << 20
	// Each renewal that fails doubles the pause before the next, since the member logs every refusal.
	shortestRenewalPause, longestRenewalPause = 2 * time.Second, 10 * time.Minute
)

// Surveying is the part of Effects that reads landmarks.
type Surveying interface {
	// Survey leads to Surveyed, within seconds.
	Survey(id ID, member int, request origin.SurveyRequest)
}

// surveys are those of one member, under one stream and history. One runs at a time.
type surveys struct {
	stream ID
	member int
	// running is the position of the one under way, or zero.
	running wal.LSN
	// asked has the outcomes that nodes wait for.
	asked map[wal.LSN]survey
	// ended says that any has.
	ended bool
	// own is the last renewal.
	own     origin.Landmark
	renewAt clock.Instant
	pause   time.Duration
}

// survey has no stamp if it failed.
type survey struct {
	stamp   origin.Stamp
	relayed bool
	at      clock.Instant
}

// Surveyed takes the outcome of a survey, which has no stamp if it failed, and the later landmarks that it found.
func (rd *Reader) Surveyed(now clock.Instant, id ID, found origin.Surveyed, also []origin.Surveyed) {
	s := &rd.surveys
	if id != s.stream || found.Through != s.running {
		return
	}
	s.running, s.ended, s.asked[found.Through] = 0, true, survey{found.Stamp, found.Relayed, now}
	for _, later := range also {
		s.asked[later.Through] = survey{later.Stamp, later.Relayed, now}
	}
	rd.gaps.logReadable = found.Stamp != 0
	if found.Stamp != 0 && rd.log.Ready() && found.Through >= rd.log.Base {
		s.own, s.pause = s.own.Later(found.Landmark), 0
	}
	rd.subscribers.ReportToAll()
}

// stepSurveys starts the next survey, if one is due.
func (rd *Reader) stepSurveys(now clock.Instant) {
	s := &rd.surveys
	member, usable := rd.surveyedMember()
	if s.asked == nil || s.stream != rd.stream.id || s.member != member {
		*s = surveys{stream: rd.stream.id, member: member, asked: map[wal.LSN]survey{}}
	}
	latest := rd.Landmark(rd.log.Checked)
	rd.gaps.offerUpTo(latest.Through)
	// A scout cannot reach back to a landmark from a later restart point, which may be all that a failover has left.
	useless := latest.Stamp == 0 || latest.Through < rd.gaps.offered.After
	wantsRenewal := rd.log.Ready() && now >= s.renewAt && (useless || rd.log.Checked > latest.Through+landmarkSpan)
	gaps := rd.subscribers.Gaps()
	if s.running != 0 || !wantsRenewal && len(gaps)+len(s.asked) == 0 {
		return
	}
	maps.DeleteFunc(s.asked, func(through wal.LSN, outcome survey) bool {
		awaited := slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.Landmark.Through == through })
		// A failure from before the stream started may have been the outage's.
		outdated := outcome.at < rd.stream.since || now.Sub(outcome.at) > shortestRenewalPause
		return !awaited || outcome.stamp == 0 && outdated
	})
	source := rd.ledger.Member(member)
	request := origin.SurveyRequest{History: rd.ledger.Leadership.History(), Segment: source.Segment}
	switch unanswered := rd.unanswered(gaps, source.Replayed); {
	case !usable:
		return
	case len(unanswered) > 0:
		// The earliest goes first, since a scout that began at a later one would have to begin again.
		s.running = unanswered[0]
		request.Also = slices.DeleteFunc(unanswered[1:], func(through wal.LSN) bool { return through > s.running+surveySpan })
	case wantsRenewal:
		s.pause = min(max(shortestRenewalPause, 2*s.pause), longestRenewalPause)
		s.running, s.renewAt = rd.log.Checked, now.Add(s.pause)
		rd.gaps.offerUpTo(s.running)
	default:
		return
	}
	request.Through = s.running
	rd.effects.Survey(s.stream, member, request)
}

// unanswered returns, in order, the positions of the landmarks that wait for a survey and that the member has replayed.
func (rd *Reader) unanswered(gaps []Gap, replayed wal.LSN) (positions []wal.LSN) {
	for _, gap := range gaps {
		_, answered := rd.surveys.asked[gap.Landmark.Through]
		if !answered && gap.Landmark.Through <= replayed && (gap.NeedsSurvey || rd.find(gap) == protocol.Pending) {
			positions = append(positions, gap.Landmark.Through)
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// surveying is as in protocol.FeedState.
func (rd *Reader) surveying() bool {
	tried := rd.surveys.stream == rd.stream.id && rd.surveys.ended
	return !tried && rd.Landmark(rd.log.Checked).Stamp == 0
}

// surveyedMember returns the member whose log the nodes would be given, and whether it can be read.
func (rd *Reader) surveyedMember() (member int, usable bool) {
	if ahead := rd.scout.ahead; ahead != nil && !rd.log.Ready() {
		return ahead.member, true
	}
	_, usable = rd.scoutingSample()
	return rd.stream.member, usable
}

// Landmark returns the latest at or before a position, with no change to a cached row in between. It is zero if there is none.
func (rd *Reader) Landmark(at wal.LSN) origin.Landmark {
	last := rd.log.LastCommit(at)
	if s := &rd.surveys; s.stream == rd.stream.id && s.own.Through <= at {
		return last.Later(s.own)
	}
	return last
}

// Verdict answers a node's question, or returns nil if it has none.
func (rd *Reader) Verdict(gap Gap) *protocol.Verdict {
	if gap.Landmark.Stamp == 0 {
		return nil
	}
	return &protocol.Verdict{Landmark: gap.Landmark, Applied: gap.Applied, Finding: rd.find(gap)}
}

func (rd *Reader) find(gap Gap) protocol.Finding {
	mark := gap.Landmark
	outcome, surveyed := rd.surveys.asked[mark.Through]
	switch {
	case mark.Stamp == 0:
		return protocol.Unproved
	case gap.Applied <= rd.log.Checked && rd.Landmark(gap.Applied) == mark:
		return protocol.SameLog
	case !surveyed || rd.surveys.stream != rd.stream.id:
		return protocol.Pending
	case outcome.stamp == 0:
		return protocol.Unproved
	case outcome.stamp != mark.Stamp:
		return protocol.OtherLog
	}
	// The logs may yet differ after the landmark, where the node's changed no cached row.
	// A scout may read another member than the stream, so it speaks only while there is no stream.
	l := &rd.log
	if !l.Ready() {
		l = &rd.scout.log
	}
	switch {
	case l.Base > mark.Through || l.Checked < gap.Applied:
		return protocol.Pending
	case len(l.Between(mark.Through, gap.Applied)) > 0:
		return protocol.Unproved
	}
	return protocol.SameLog
}
