package proof

import (
	"hash/fnv"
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
// It falls only when a member turns out to have one of the counted connections.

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
	receiverSince     clock.Instant
	// named says that it connects under its name. That was last seen of namedReceiver, beside so many unlisted standbys.
	named         bool
	namedReceiver origin.PID
	namedBeside   int
	// excused says that the last steady count allowed it a connection without its name.
	excused bool
	// added says that the inherited census did not list it, and that no steady count has seen it follow.
	added     bool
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
	// whole says that none was missing at the last steady count.
	whole bool
	// inherited is what nodes have told of the count before this keeper's.
	inherited protocol.Census
}

func (l *Ledger) noteAttachment(i int, sent clock.Instant, sample *origin.Sample) {
	a := &l.members[i].attachment
	if a.receiver != sample.Receiver {
		a.receiverSince = l.now
	}
	a.sent, a.received, a.standbys, a.receiver = sent, l.now, sample.Standbys, sample.Receiver
	a.deposed = sample.Primary && !sample.History.Equal(l.history)
}

func (l *Ledger) attached(i int) bool { return l.now.Sub(l.members[i].attachment.received) < censusAge }

func (l *Ledger) follows(i int) bool { return l.attached(i) && l.members[i].attachment.receiver != 0 }

// noteName takes a connection with a member's name, from a probe that left at an instant.
func (l *Ledger) noteName(i int, sent clock.Instant) {
	a := &l.members[i].attachment
	if a.named, a.namedBeside = true, l.census.unlisted; sent.Sub(a.receiverSince) > borrowTime {
		a.namedReceiver = a.receiver
	}
}

// nameShown reports whether a member that answers has a connection with the name of member i.
func (l *Ledger) nameShown(i int) bool {
	for j := range l.members {
		a := &l.members[j].attachment
		if l.attached(j) && !a.deposed && slices.ContainsFunc(a.standbys, func(s origin.Standby) bool { return l.shard.Members[i].Named(s.Name) }) {
			return true
		}
	}
	return false
}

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
				l.noteName(j, a.sent)
			} else if !standby.NeverPromoted {
				present = append(present, connection{i, standby.PID})
			}
		}
	}
	n = count{len(present), len(present)}
	for i := range l.members {
		if a := &l.members[i].attachment; i != primary && !a.named {
			if n.least--; l.follows(i) {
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
		c.unlisted = max(c.inherited.Unlisted-l.listedSince(), min(c.inherited.Unlisted, n.most))
	}
	if c.missing = n.most < c.unlisted; c.missing && inherits {
		l.proofs = nil // made before the other keeper's census came
	}
	steady := at.Sub(c.since)
	if steady < censusSteady || l.dropName() {
		return
	}
	l.placeAdded()
	arrivals := l.unexplainedArrivals()
	switch {
	case steady > lingerLimit, !c.taken && (!inherits || c.inherited.Recalled):
		arrivals = n.least
	case inherits:
		ids := l.memberIDs()
		// Those that have been removed may still follow.
		arrivals = len(slices.DeleteFunc(slices.Clone(c.inherited.Members), func(id protocol.MemberID) bool { return slices.Contains(ids, id) }))
	}
	c.unlisted = max(c.unlisted, min(n.least, c.unlisted+arrivals))
	c.counted, c.taken, c.whole = present, true, n.most >= c.unlisted
}

func (l *Ledger) memberIDs() []protocol.MemberID {
	ids := make([]protocol.MemberID, len(l.members))
	for i, m := range l.shard.Members {
		h := fnv.New64a()
		_, _ = h.Write([]byte(m.Name + "\x00" + m.URL))
		ids[i] = protocol.MemberID(h.Sum64())
	}
	return ids
}

// listedSince marks the members that have been added, and returns how many of the inherited standbys they may be.
// One that has left can only be listed in addition, since a server that replaces a member says nothing of it.
func (l *Ledger) listedSince() (n int) {
	told := &l.census.inherited
	for i, id := range l.memberIDs() {
		a := &l.members[i].attachment
		if a.added = !slices.Contains(told.Members, id); a.added && (a.named || l.follows(i)) {
			n++
		}
	}
	if told.Missing || told.Recalled {
		return max(0, len(l.members)-len(told.Members))
	}
	return n
}

// placeAdded lets an added member that answers late have a counted connection, unless one of those has left.
func (l *Ledger) placeAdded() {
	c := &l.census
	left := slices.ContainsFunc(c.counted, func(conn connection) bool { return !slices.Contains(c.present, conn) })
	for i := range l.members {
		if a := &l.members[i].attachment; a.added && (a.named || l.follows(i)) {
			if a.added = false; c.whole && !left && c.count.most < c.unlisted {
				c.unlisted--
			}
		}
	}
}

// dropName finds a member that has connected anew without its name, while the count rose. It must then be taken again.
func (l *Ledger) dropName() bool {
	c := &l.census
	for i := range l.members {
		a := &l.members[i].attachment
		if a.named && l.follows(i) && a.receiver != a.namedReceiver && c.count.least > a.namedBeside && !c.missing && !l.nameShown(i) {
			a.named, c.unlisted = false, min(c.unlisted, c.count.most-1)
			return true
		}
	}
	return false
}

// unexplainedArrivals counts the connections since the last steady count, less one for each member that has made one.
// A member that has shown its name no longer explains another connection, which thus counts too.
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
		if a.named && a.excused {
			n++
		}
		a.counted, a.excused = a.receiver, !a.named
	}
	return n
}

// forgetCensus is for when the primary has changed, or is known not to have.
func (l *Ledger) forgetCensus() {
	l.census = census{taken: true}
	for i := range l.members {
		a := &l.members[i].attachment
		a.counted, a.added = 0, false
	}
}

// StandbyMissing reports whether a standby that is no member has left.
func (l *Ledger) StandbyMissing() bool { return l.census.missing && !flaw.On(flaw.Unlisted) }

// Census returns what a later keeper cannot find out by itself, or the zero Census if this one does not know yet.
func (l *Ledger) Census() protocol.Census {
	if !l.census.taken {
		return protocol.Census{}
	}
	return protocol.Census{System: l.history.System, Timeline: l.history.Timeline, Members: l.memberIDs(),
		Unlisted: l.census.unlisted, Missing: l.census.missing, Disowned: l.disowned()}
}

// Inherit takes another keeper's Census, whose count matters only until this one has its own.
func (l *Ledger) Inherit(told protocol.Census) {
	l.inheritDisowned(told.Disowned)
	c := &l.census
	better := told.Unlisted >= c.inherited.Unlisted || told.Timeline > c.inherited.Timeline || told.System != c.inherited.System
	if len(c.inherited.Members) > 0 && told.Recalled != c.inherited.Recalled {
		better = !told.Recalled
	}
	if !c.taken && len(told.Members) > 0 && better {
		c.inherited = told
		l.takeCensus()
	}
}
