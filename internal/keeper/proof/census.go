package proof

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
)

// A standby that is no member may be promoted too, and nobody can ask it. But it first leaves the member that it
// follows. So once one has left there is no proof, until it is back or listed, or the operator names the primary.
//
// A connection need not carry its member's name, so the unlisted standbys are counted: they are the
// connections for which no member accounts.

const (
	// censusAge is how long a member's answer counts.
	censusAge = 500 * time.Millisecond
	// censusSteady is how long a count must last, since members answer at different moments.
	censusSteady = time.Second
)

// attachment is a member's part in replication, which is also known while it is marked out.
type attachment struct {
	sent, received clock.Instant
	standbys       []origin.Standby
	receiving      bool
	// named says that it has been seen to connect under its name.
	named     bool
	streaming streaming
}

// connection identifies a standby's connection to a member.
type connection struct {
	member int
	pid    origin.PID
}

// count is how many connections belong to no member: at least, and at most if the silent members have none.
type count struct{ least, most int }

type census struct {
	// present are the connections of the last count, which has been the same since an instant.
	present []connection
	count   count
	since   clock.Instant
	// accounted are known to be members', since they were there when no other was. suspects are the rest, as of the last steady count.
	accounted, suspects []connection
	// unlisted standbys are known of, and expected is count.most with all of them there.
	unlisted, expected int
	// missing says that one of them has left.
	missing bool
	// taken says that this keeper has had a steady count, and so needs no other keeper's.
	taken     bool
	inherited protocol.Census
}

func (l *Ledger) noteAttachment(i int, sent clock.Instant, sample *origin.Sample) {
	a := &l.members[i].attachment
	a.sent, a.received, a.standbys, a.receiving = sent, l.now, sample.Standbys, sample.Receiving
}

func (l *Ledger) attached(i int) bool { return l.now.Sub(l.members[i].attachment.received) < censusAge }

// countStandbys returns the connections to the members that answer, and the instant since which those all have.
func (l *Ledger) countStandbys(primary int) (present []connection, n count, at clock.Instant) {
	at = clock.Never
	var names []string
	for i := range l.members {
		if a := &l.members[i].attachment; l.attached(i) {
			at = min(at, a.sent)
			for _, standby := range a.standbys {
				if !standby.NeverPromoted {
					present, names = append(present, connection{i, standby.PID}), append(names, standby.Name)
				}
			}
		}
	}
	n = count{len(present), len(present)}
	for i, member := range l.shard.Members {
		a := &l.members[i].attachment
		named := i != primary && slices.ContainsFunc(names, member.Named)
		switch a.named = a.named || named; {
		case named && !l.attached(i), l.attached(i) && a.receiving:
			n.least, n.most = n.least-1, n.most-1
		case !l.attached(i) && !a.named:
			n.least--
		}
	}
	return present, count{max(0, n.least), max(0, n.most)}, at
}

// takeCensus leaves all as it is while the primary does not answer, so that a quorum outlasts that.
func (l *Ledger) takeCensus() {
	c, primary := &l.census, l.Primary()
	if primary < 0 || !l.attached(primary) {
		c.since = l.now
		return
	}
	present, n, at := l.countStandbys(primary)
	if n != c.count || !slices.Equal(present, c.present) || c.since == 0 {
		c.present, c.count, c.since = present, n, l.now
	}
	if told := c.inherited; !c.taken && told.Timeline == l.history.Timeline {
		// A member that has been added since is taken for one of them.
		if unlisted := told.Unlisted - max(0, len(l.members)-told.Members); unlisted > c.unlisted {
			c.unlisted, c.expected, c.suspects = unlisted, unlisted, []connection{{member: -1}}
		}
	}
	c.missing = n.most < c.expected && slices.ContainsFunc(c.suspects, func(s connection) bool { return !slices.Contains(present, s) })
	if c.missing && !c.taken {
		l.proofs = nil // made before the other keeper's census came
	}
	if at.Sub(c.since) < censusSteady {
		return
	}
	if c.taken = true; c.missing {
		return
	}
	// A member's old connection can linger beside its new one, or after it has stopped. That one is accounted for.
	if n.most == 0 {
		c.accounted = present
	}
	c.suspects = slices.DeleteFunc(slices.Clone(present), func(s connection) bool { return slices.Contains(c.accounted, s) })
	if c.unlisted, c.expected = min(len(c.suspects), max(n.least, min(c.unlisted, n.most))), n.most; c.unlisted == 0 {
		c.expected = 0
	}
}

// forgetCensus is for when the primary has changed, or is known not to have.
func (l *Ledger) forgetCensus() { l.census = census{accounted: l.census.accounted, taken: true} }

// StandbyMissing reports whether a standby that is no member has left.
func (l *Ledger) StandbyMissing() bool { return l.census.missing && !flaw.On(flaw.Unlisted) }

// Census returns what a later keeper cannot find out by itself, or the zero Census if this one does not know yet.
func (l *Ledger) Census() protocol.Census {
	if !l.census.taken {
		return protocol.Census{}
	}
	return protocol.Census{Timeline: l.history.Timeline, Members: len(l.members), Unlisted: l.census.unlisted, Disowned: l.disowned()}
}

// Inherit takes another keeper's Census, whose count matters only until this one has its own.
func (l *Ledger) Inherit(told protocol.Census) {
	l.inheritDisowned(told.Disowned)
	if c := &l.census; told.Unlisted > 0 && !c.taken {
		c.inherited = told
		l.takeCensus()
	}
}
