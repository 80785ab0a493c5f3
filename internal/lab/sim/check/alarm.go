package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// An alarm is the answer LOST. It is needed if the session had written or seen a version that the store has lost, and had not
// been told so. Every other alarm is needless, and is counted under the gravest doubt that the store's history gives.

// Doubt is what in a shard's history can make a write that survives look lost.
type Doubt int

// The doubts, from the least to the gravest. The manual promises no alarm under the first two.
const (
	// NoDoubt is a shard that has lost nothing, in plain sight of the nodes.
	NoDoubt Doubt = iota
	// Unwatched is a shard that has lost nothing, but nodes may have missed how one of its primary's runs ended.
	Unwatched
	// Twins is a shard on which two promotions have made the very same history.
	Twins
	// Failover is a shard on which a promotion has discarded some log.
	Failover
	// Restore is a shard that has lost log with no new timeline to tell of it.
	Restore
	// Doubts is their number.
	Doubts
)

func (d Doubt) String() string {
	return [Doubts]string{"NoDoubt", "Unwatched", "Twins", "Failover", "Restore"}[d]
}

// Alarms counts alarms by their Doubt.
type Alarms [Doubts]int

// Add counts other's alarms too.
func (a *Alarms) Add(other Alarms) {
	for doubt, n := range other {
		a[doubt] += n
	}
}

// Sum counts the alarms of all doubts.
func (a Alarms) Sum() (sum int) {
	for _, n := range a {
		sum += n
	}
	return sum
}

func (a Alarms) String() string {
	var counts []string
	for doubt, n := range a {
		if n > 0 {
			counts = append(counts, fmt.Sprintf("%v: %d", Doubt(doubt), n))
		}
	}
	return "{" + strings.Join(counts, ", ") + "}"
}

// report is a lost version that a session has been told of.
type report struct {
	knowledge
	// at is when a read that began with the version was first told, or zero. A token may name each of its keys apart,
	// so a read of the version's own key may be told once more. ownKeyAt is when one was, or zero.
	at, ownKeyAt virtual.Time
}

// Lost judges an alarm. Unless the session has given up on the read, it has now been told, and is no longer owed
// what was lost. What survived, it still is.
func (c *Checker) Lost(read Read, shards []*pgmodel.Shard) {
	doubt := NoDoubt
	for _, shard := range shards {
		doubt = max(doubt, c.doubtOn(shard, read.Evidence))
	}
	// An alarm about a shard that has lost nothing is needless, whatever else the session has lost.
	if needless := doubt <= Unwatched || !read.Session.needsAlarm(read); needless && !read.Forfeits {
		c.Needless[doubt]++
		if doubt < c.Tolerated {
			c.Failf(ReadYourWrites, "a read of %s was told that a write was lost, but none can have been (%v)", read.Key.Name, doubt)
		}
	}
	if read.bindsSession() {
		read.Session.tell(read, c.loop.Now())
	}
}

func (c *Checker) doubtOn(shard *pgmodel.Shard, evidence Evidence) Doubt {
	fits := func(doubt Doubt) bool { return evidence == nil || evidence.Fits(shard, doubt) }
	mayBeUnwatched := shard.Interrupted() && (c.NodesAway || shard.HadObscureRun())
	switch {
	case shard.Restored() && fits(Restore):
		return Restore
	case shard.MayHaveLostWrites() && fits(Failover):
		return Failover
	case len(shard.Twinned()) > 0 && fits(Twins):
		return Twins
	case mayBeUnwatched && fits(Unwatched):
		return Unwatched
	}
	return NoDoubt
}

// lostDuring reports whether a version was lost at some time since a read began.
func lostDuring(read Read, v *pgmodel.Version) bool {
	return v.Record.Lost || v.Record.Regained > read.Began
}

// needsAlarm reports whether a read began with a lost version that it had not been told of. A nil session has none.
func (s *Session) needsAlarm(read Read) bool {
	if s == nil {
		return false
	}
	untold := func(k knowledge) bool { return k.since <= read.Began && lostDuring(read, k.version) }
	unheardAtStart := func(r report) bool {
		unheard := func(at virtual.Time) bool { return r.since <= read.Began && (at == 0 || at > read.Began) }
		return unheard(r.at) || (unheard(r.ownKeyAt) && read.concerns(r.version.Key))
	}
	return slices.ContainsFunc(s.knows, untold) || slices.ContainsFunc(s.reported, unheardAtStart)
}

// concerns reports whether a read is of a row, or of a look-up that could find it.
func (r Read) concerns(row *pgmodel.Key) bool {
	return r.Key == row || (r.Key.Query != nil && slices.Contains(r.Key.Query.Rows, row))
}

func (s *Session) tell(read Read, now virtual.Time) {
	s.told = now
	s.knows = slices.DeleteFunc(s.knows, func(k knowledge) bool {
		lost := lostDuring(read, k.version)
		if lost {
			s.reported = append(s.reported, report{knowledge: k})
		}
		return lost
	})
	for i := range s.reported {
		r := &s.reported[i]
		if r.since > read.Began {
			continue
		}
		r.at = cmp.Or(r.at, now)
		if read.concerns(r.version.Key) {
			r.ownKeyAt = cmp.Or(r.ownKeyAt, now)
		}
	}
}

// adoptReports takes over the losses that another session's token may still name by their keys.
func (s *Session) adoptReports(other *Session) {
	for _, r := range other.reported {
		if r.ownKeyAt == 0 && !slices.Contains(s.reported, r) {
			s.reported = append(s.reported, r)
		}
	}
}
