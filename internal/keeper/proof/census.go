package proof

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
)

// A standby that is no member may be promoted too, and nobody can ask it. But it first leaves the member that it
// follows. So once one has left there is no proof, until it is back or listed, or the operator names the primary.
//
// A connection that has a member's name is that member's. The others are counted against the members that use no
// name of their own. A member's old connection can linger beside its new one until wal_sender_timeout, so the
// number of unlisted standbys rises only with a connection whose arrival no member explains.

const (
	// censusAge is how long a member's answer counts.
	censusAge = 500 * time.Millisecond
	// censusSteady is how long a count must last, since members answer at different moments.
	censusSteady = time.Second
	// lingerLimit is twice the default wal_sender_timeout.
	lingerLimit = 2 * time.Minute
)

// attachment is a member's part in replication, which is also known while it is marked out.
type attachment struct {
	sent, received clock.Instant
	standbys       []origin.Standby
	// deposed says that it is the primary of another history, whose standbys may have left it unnoticed.
	deposed bool
	// counted is its receiver at the last steady count.
	receiver, counted origin.PID
	// named says that it has been seen to connect under its name.
	named     bool
	streaming streaming
	link      link
}

// connection identifies a standby's connection to a member.
type connection struct {
	member int
	pid    origin.PID
}

// count is how many connections belong to no member: at least, and at most if only the members that say so have one.
type count struct{ least, most int }

type census struct {
	// present are the connections without a member's name. They and their count have been the same since an instant.
	present []connection
	count   count
	since   clock.Instant
	// counted are those of the last steady count, and taken says that there has been one.
	counted []connection
	taken   bool
	// unlisted standbys are known of, and missing says that one of them has left.
	unlisted int
	missing  bool
	// inherited is what nodes have told of the count before this keeper's.
	inherited protocol.Census
}

func (l *Ledger) noteAttachment(i int, sent clock.Instant, sample *origin.Sample) {
	a := &l.members[i].attachment
	a.sent, a.received, a.standbys, a.receiver = sent, l.now, sample.Standbys, sample.Receiver
	a.deposed = sample.Primary && !sample.History.Equal(l.history)
}

func (l *Ledger) attached(i int) bool { return l.now.Sub(l.members[i].attachment.received) < censusAge }

// countStandbys looks at the members that answer, and returns an instant since which they all have.
func (l *Ledger) countStandbys(primary int) (present []connection, n count, at clock.Instant) {
	at = clock.Never
	for i := range l.members {
		a := &l.members[i].attachment
		if !l.attached(i) || a.deposed {
			continue
		}
		at = min(at, a.sent)
		for _, standby := range a.standbys {
			if j := slices.IndexFunc(l.shard.Members, func(m config.Member) bool { return m.Named(standby.Name) }); j >= 0 {
				l.members[j].attachment.named = true
			} else if !standby.NeverPromoted {
				present = append(present, connection{i, standby.PID})
			}
		}
	}
	n = count{len(present), len(present)}
	for i := range l.members {
		if a := &l.members[i].attachment; i != primary && !a.named {
			if n.least--; l.attached(i) && a.receiver != 0 {
				n.most--
			}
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
	inherits := !c.taken && c.inherited.System == l.history.System && c.inherited.Timeline == l.history.Timeline
	if inherits {
		// A member that has been added since is taken for one of them.
		c.unlisted = max(0, c.inherited.Unlisted-max(0, len(l.members)-c.inherited.Members))
	}
	if c.missing = n.most < c.unlisted; c.missing && inherits {
		l.proofs = nil // made before the other keeper's census came
	}
	steady := at.Sub(c.since)
	if steady < censusSteady {
		return
	}
	arrivals := l.unexplainedArrivals()
	switch {
	case steady > lingerLimit, !c.taken && (!inherits || c.inherited.Recalled):
		arrivals = n.least
	case inherits:
		arrivals = c.inherited.Members - len(l.members) // those that have been removed, and still follow
	}
	c.unlisted = max(c.unlisted, min(n.least, c.unlisted+arrivals))
	c.counted, c.taken = present, true
}

// unexplainedArrivals counts the connections since the last steady count, less one for each member that has made one.
func (l *Ledger) unexplainedArrivals() (n int) {
	for _, conn := range l.census.present {
		if !slices.Contains(l.census.counted, conn) {
			n++
		}
	}
	for i := range l.members {
		a := &l.members[i].attachment
		if !a.named && a.receiver != 0 && a.receiver != a.counted {
			n--
		}
		a.counted = a.receiver
	}
	return n
}

// forgetCensus is for when the primary has changed, or is known not to have.
func (l *Ledger) forgetCensus() {
	l.census = census{taken: true}
	for i := range l.members {
		l.members[i].attachment.counted = 0
	}
}

// StandbyMissing reports whether a standby that is no member has left.
func (l *Ledger) StandbyMissing() bool { return l.census.missing && !flaw.On(flaw.Unlisted) }

// Census returns what a later keeper cannot find out by itself, or the zero Census if this one does not know yet.
func (l *Ledger) Census() protocol.Census {
	if !l.census.taken {
		return protocol.Census{}
	}
	return protocol.Census{System: l.history.System, Timeline: l.history.Timeline, Members: len(l.members), Unlisted: l.census.unlisted, Disowned: l.disowned()}
}

// Inherit takes another keeper's Census, whose count matters only until this one has its own.
func (l *Ledger) Inherit(told protocol.Census) {
	l.inheritDisowned(told.Disowned)
	c := &l.census
	better := told.Unlisted >= c.inherited.Unlisted || told.Timeline > c.inherited.Timeline || told.System != c.inherited.System
	if c.inherited.Members > 0 && told.Recalled != c.inherited.Recalled {
		better = !told.Recalled
	}
	if !c.taken && told.Members > 0 && better {
		c.inherited = told
		l.takeCensus()
	}
}
