package keeper

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// gaps lets nodes keep their entries when the keeper's log starts after their position, as it does when both
// streams were lost. A scout reads from the physical WAL which keys changed in the gap, and those go in front of the log.
//
// The scout must start before the oldest transaction that was open at the node's position. A replication slot's
// restart_lsn says where that is, but the slot went with its stream. So keepers tell nodes the restart_lsn as they
// go, and a node gives it back when it has a gap.
type gaps struct {
	// restart is the latest of any slot, on the present history.
	restart origin.Restart
	// failedUnder is the stream under which the last scout for a gap failed, if it did.
	failedUnder StreamID
}

// noteRestart keeps the latest restart point of any slot, once the log has been validated that far.
func (k *Keeper) noteRestart(r origin.Restart) {
	if r.From != 0 && r.After > k.gaps.restart.After && r.After <= k.log.checked {
		k.gaps.restart = r
	}
}

// noteGap takes what a poll says of the node's gap.
func (k *Keeper) noteGap(n *node, poll *protocol.Poll) {
	n.gap = origin.Restart{}
	history, booted := k.ledger.History(), k.ledger.Incarnation().Booted
	// In another log, the same position may be a record's start too.
	if gap := poll.Gap; gap != nil && gap.System == history.System && gap.Timeline == history.Timeline && (booted == 0 || gap.Booted == booted) {
		n.gap = origin.Restart{From: gap.From, After: poll.Applied}
		n.tally = gap.Tally
	}
}

// widestGap returns the earliest position that a node asks to continue from, if the log lacks it.
func (k *Keeper) widestGap() (widest origin.Restart) {
	if k.gapHidesRollback() {
		return widest
	}
	for _, n := range k.nodes.list {
		if k.hasGap(n) && (widest.From == 0 || n.gap.After < widest.After) {
			widest = n.gap
		}
	}
	return widest
}

func (k *Keeper) hasGap(n *node) bool {
	return n.gap.From != 0 && (k.stream.state != open || n.gap.After < k.log.base)
}

// gapHidesRollback reports whether the primary's machine could have been rolled back in a node's gap, with no tally to show it.
// A scout would then name the keys that the new log changed, and not those of the commits that are gone.
func (k *Keeper) gapHidesRollback() bool {
	return slices.ContainsFunc(k.nodes.list, func(n *node) bool {
		return k.hasGap(n) && k.ledger.Incarnation().Tallies.Latest.Hides(n.tally)
	})
}

// splice puts what the scout has found in front of the log, once the two meet.
func (k *Keeper) splice(now clock.Instant) {
	l, found := &k.log, &k.scout.log
	if !l.ready() || found.head < max(l.base, k.scout.described) {
		return
	}
	if k.scout.forGap = false; found.base >= l.base || k.gapHidesRollback() {
		return
	}
	front := log{base: found.base, head: found.base}
	for i, r := range found.records {
		// The scout sums up its backlog as one first record, which may reach into the log. It is kept all the same.
		if (r.End <= l.base || i == 0) && !flaw.On(flaw.Gap) {
			r.End = min(r.End, l.base)
			front.append(now, []origin.Commit{r.Commit}, 0)
		}
	}
	k.trust.scouted = max(k.trust.scouted, l.base)
	l.records, l.base = slices.Concat(front.records, l.records), front.base
	l.bytes, l.bare = l.bytes+front.bytes, l.bare+len(front.records)
	k.nodes.reportToAll()
}

// forked forgets what lies beyond a fork.
func (g *gaps) forked(shared wal.LSN) {
	if g.restart.After > shared {
		g.restart = origin.Restart{}
	}
}

// reopenDelay is how long to wait before the next stream. Attempts slow down, but not while
// nodes hold entries that a stream would soon make usable again.
func (k *Keeper) reopenDelay(now clock.Instant) time.Duration {
	if k.widestGap().From != 0 && now.Sub(k.proven.At) < time.Minute {
		return reopenDelay
	}
	return reopenDelay << min(k.stream.failures, 5)
}
