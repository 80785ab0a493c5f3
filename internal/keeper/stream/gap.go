package stream

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// gaps lets nodes keep their entries when the keeper's log starts after their position, as it does when both
// streams were lost. A scout reads from the physical WAL which keys changed in the gap, and those go in front of the log.
//
// The scout must start before the oldest transaction that was open at the node's position. A replication slot's
// restart_lsn says where that is, but the slot went with its stream. So keepers tell nodes the restart_lsn as they
// go, and a node gives it back when it has a gap.
type gaps struct {
	// restart is the latest of any slot, on the present history. offered is the latest from which a scout can reach a landmark.
	restart, offered origin.Restart
	// booted names the primary's incarnation when restart was noted.
	booted origin.ServerTime
	// failedUnder is the stream under which the last scout for a gap failed, if it did.
	failedUnder ID
	// logReadable says that the last survey could read the physical WAL, as a scout must.
	logReadable bool
}

// Gap is a node's request for a feed from before the log. The zero Gap is none.
type Gap struct {
	origin.Restart
	// Landmark, if set, is for the keeper to find. Applied is the node's position.
	Landmark origin.Landmark
	Applied  wal.LSN
	// NeedsSurvey says that it is not enough to find the landmark in the stream.
	NeedsSurvey bool
}

// noteRestart keeps the latest restart point of any slot, once the log has been validated that far.
func (rd *Reader) noteRestart(r origin.Restart) {
	if r.From != 0 && r.After > rd.gaps.restart.After && r.After <= rd.log.Checked {
		rd.gaps.restart, rd.gaps.booted = r, rd.ledger.Incarnation().Booted
	}
}

// offerUpTo takes the position of the latest landmark. Until there is one, the first restart point stands.
func (g *gaps) offerUpTo(landmark wal.LSN) {
	if g.restart.After <= landmark || g.offered.From == 0 {
		g.offered = g.restart
	}
}

// widestGap returns the earliest position that a node asks to continue from, if the log lacks it.
func (rd *Reader) widestGap() (widest origin.Restart) {
	for _, gap := range rd.subscribers.Gaps() {
		if rd.lacks(gap) && (widest.From == 0 || gap.After < widest.After) {
			widest = gap.Restart
		}
	}
	return widest
}

func (rd *Reader) lacks(gap Gap) bool { return rd.stream.state != open || gap.After < rd.log.Base }

// splice puts what the scout has found in front of the log, once the two meet.
func (rd *Reader) splice(now clock.Instant) {
	l, found := &rd.log, &rd.scout.log
	if !l.Ready() || found.Head < max(l.Base, rd.scout.described) {
		return
	}
	rd.scout.forGap = false
	if found.Base >= l.Base {
		return
	}
	front := Log{Base: found.Base, Head: found.Base}
	for i, r := range found.Records {
		// The scout sums up its backlog as one first record, which may reach into the log. It is kept all the same.
		// A single commit is not, since a node that has applied the log's base would then seem to lack it.
		summary := i == 0 && r.XID == 0
		if (r.End <= l.Base || summary) && !flaw.On(flaw.Gap) {
			r.End = min(r.End, l.Base)
			front.Append(now, []origin.Commit{r.Commit}, 0)
		}
	}
	rd.trust.scouted = max(rd.trust.scouted, l.Base)
	l.Records, l.Base, l.space = slices.Concat(front.Records, l.Records), front.Base, nil
	l.bytes, l.bare = l.bytes+front.bytes, l.bare+len(front.Records)
	rd.subscribers.ReportToAll()
}

// giveUpGap ends a silent scout that is all that nodes still wait for. Their own patience begins only once the stream is current.
func (rd *Reader) giveUpGap(now clock.Instant) {
	if s := &rd.scout; s.state != closed && s.forGap && !rd.Late(now) && now.Sub(s.heardAt) > silentScout {
		s.early, s.pause = false, max(s.pause, silentScout/4) // The pause must last until the other keeper has given up too.
		rd.ScoutEnded(now, s.id)
	}
}

// silentScout is as long as a node waits for one that starts beside a current stream.
const silentScout = 8 * time.Second

// forked forgets what lies beyond a fork.
func (g *gaps) forked(shared wal.LSN) {
	if g.restart.After > shared {
		g.restart = origin.Restart{}
	}
	if g.offered.After > shared {
		g.offered = origin.Restart{}
	}
}

// reopenDelay is how long to wait before the next stream. Attempts slow down, but not while
// nodes hold entries that a stream would soon make usable again.
func (rd *Reader) reopenDelay(now clock.Instant) time.Duration {
	if rd.widestGap().From != 0 && now.Sub(rd.proven.At) < time.Minute {
		return reopenDelay
	}
	return reopenDelay << min(rd.stream.failures, 5)
}
