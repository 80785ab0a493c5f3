package stream

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// FindPlace says whether the stream's log has the place of some saved rows. A stamp with the primary's own time decides
// alone, however often that has restarted since. A relayed one counts only within the run, and only a survey tells the two apart.
// See journal/saved-rows.md.
func (rd *Reader) FindPlace(place protocol.Place) protocol.Finding {
	mark, history := place.Landmark, rd.ledger.Leadership.History()
	outcome, surveyed := rd.surveys.asked[mark.Through]
	run := rd.ledger.Incarnation().Booted
	sameRun := run != 0 && run == place.Booted
	inStream := mark.Through <= rd.log.Checked && rd.Landmark(mark.Through) == mark
	switch {
	case history.System == 0:
		return protocol.Pending
	case history.System != place.System || !history.Contains(wal.Position{Timeline: place.Timeline, LSN: mark.Through}):
		return protocol.OtherLog
	case mark.Stamp == 0:
		return protocol.Unproved
	case flaw.On(flaw.SavedLandmark), inStream && sameRun:
		return protocol.SameLog
	case !surveyed || rd.surveys.stream != rd.stream.id || rd.surveys.member != rd.stream.member:
		return protocol.Pending
	case outcome.stamp == mark.Stamp && (sameRun || !outcome.relayed):
		return protocol.SameLog
	case outcome.stamp == mark.Stamp && run == 0:
		return protocol.Pending
	case outcome.stamp == mark.Stamp:
		return protocol.Repeatable
	case outcome.stamp != 0:
		return protocol.OtherLog
	case outcome.at < rd.stream.since:
		return protocol.Pending // The survey is repeated, since its failure may have been an outage's.
	}
	return protocol.Unproved
}

// GapBefore returns what must be read before the changes since a place can be told, and whether anything may be.
// A scout starts only once the landmark is found. In another log it would fail, and hold up those that nodes' feeds need.
func (rd *Reader) GapBefore(place protocol.Place, after wal.LSN) (gap Gap, worthReading bool) {
	gap = Gap{Restart: origin.Restart{After: wal.Never}, Landmark: place.Landmark, Applied: place.Landmark.Through}
	finding := rd.FindPlace(place)
	gap.NeedsSurvey = finding == protocol.Pending
	if finding == protocol.SameLog {
		gap.Restart = origin.Restart{From: place.ScoutFrom, After: after}
	}
	history := rd.ledger.Leadership.History()
	return gap, history.System == place.System && history.Contains(wal.Position{Timeline: place.Timeline, LSN: place.Landmark.Through})
}

// CannotBridge reports whether a scout has just failed to close a gap.
func (rd *Reader) CannotBridge(now clock.Instant) bool { return rd.FeedState(now).CannotBridge }

// TablesInDoubt returns those whose keys the log may lack from one position to another, for a node whose place has been found.
// That node knows when the writers from before the publication had ended, which a new keeper does not. Only its own rows rest on that.
func (rd *Reader) TablesInDoubt(place protocol.Place, from, to wal.LSN) (tables []origin.TableChange) {
	t := rd.trust
	if place.WritersEnded != 0 && place.Facts == rd.facts.Version() {
		t.tables = slices.Clone(t.tables)
		t.writersEnded(rd.facts.Catalog, nil, place.WritersEnded)
	}
	for _, commit := range t.amend(nil, from, to) {
		tables = append(tables, commit.Tables...)
	}
	// Without etcd, an earlier process has left its drops only in the log, where a scout finds them and a stream does not.
	if rd.config.Sole && rd.stream.began < rd.stream.flushed {
		for _, table := range rd.facts.Catalog.Tables {
			tables = append(tables, origin.TableChange{Table: table.Name, Why: "the stream began before the end of the primary's log, and may pass over a drop"})
		}
	}
	return tables
}

// primarysLog returns how much the primary had flushed at its last answer, or Never.
func (rd *Reader) primarysLog() wal.LSN {
	primary := rd.ledger.Leadership.Primary()
	if rd.FromPrimary() {
		primary = rd.stream.member
	}
	if primary >= 0 {
		return rd.ledger.Member(primary).Held
	}
	return wal.Never
}
