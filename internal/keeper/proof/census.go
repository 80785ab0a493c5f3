package proof

import (
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
)

// A standby that is no member, a stranger, may be promoted too, and nobody can ask it. But it first leaves the member that
// it follows. So once one has left there is no proof, until it is back or listed, or the operator names the primary.
//
// The census is a roll that gives each connection an owner (census_match.go). A new roll replaces the last once it
// has been steady, and later keepers go on from it.

const (
	// censusAge is how long a member's answer counts.
	censusAge = 500 * time.Millisecond
	// censusSteady is how long a roll must last, since members answer at different moments.
	censusSteady = time.Second
	// lingerLimit is twice the default wal_sender_timeout.
	lingerLimit = 2 * time.Minute
	// returnLimit is how long a standby with PostgreSQL's defaultName and no slot may take to return. By default it tries every 5 s.
	returnLimit = 20 * time.Second
	defaultName = "walreceiver"
)

// attachment is a member's part in replication, which is also known while it is marked out.
type attachment struct {
	sent, received clock.Instant
	standbys       []origin.Standby
	// deposed says that it is the primary of another history, whose standbys may have left it unnoticed.
	deposed  bool
	receiver origin.PID
	booted   origin.ServerTime
	// slot is the one that it is set to follow through.
	slot   string
	pulses []pulse
	link   link
}

type census struct {
	// roll is the last steady one, and taken says that this keeper has had one.
	roll  protocol.Roll
	taken bool
	// next is the roll as it would be now, which it has been since an instant.
	next  protocol.Roll
	since clock.Instant
	// wholeAt is when no stranger was last known to be missing, or the primary did not answer.
	wholeAt clock.Instant
	// inherited is what nodes have told of the census before this keeper's.
	inherited protocol.Census
}

func (l *Ledger) noteAttachment(i int, sent clock.Instant, sample *origin.Sample) {
	a := &l.members[i].attachment
	a.sent, a.received, a.standbys, a.receiver, a.slot = sent, l.now, sample.Standbys, sample.Receiver, sample.Slot
	a.booted, a.deposed = sample.Booted, sample.Primary && !sample.History.Equal(l.history)
	a.pulses = takePulses(a.pulses, sent, sample)
}

func (l *Ledger) attached(i int) bool { return l.now.Sub(l.members[i].attachment.received) < censusAge }

func (l *Ledger) follows(i int) bool { return l.attached(i) && l.members[i].attachment.receiver != 0 }

// connections lists those of the members that answer, and returns an instant since which they all have.
func (l *Ledger) connections() (all []*pulse, at clock.Instant) {
	at = clock.Never
	for i := range l.members {
		if a := &l.members[i].attachment; l.attached(i) && !a.deposed {
			at = min(at, a.sent)
			for j := range a.pulses {
				all = append(all, &a.pulses[j])
			}
		}
	}
	return all, at
}

func (l *Ledger) primaryAttached() bool {
	primary := l.Primary()
	return primary >= 0 && l.attached(primary)
}

// takeCensus leaves all as it is while the primary does not answer, since members lose their connections then. See unwatchedProblem.
func (l *Ledger) takeCensus() {
	c, primary := &l.census, l.Primary()
	if !l.primaryAttached() {
		c.since, c.wholeAt = l.now, l.now
		return
	}
	if !c.taken {
		c.roll = l.inheritedRoll()
	}
	if !c.taken || !l.StandbyMissing() {
		c.wholeAt = l.now
	}
	connections, at := l.connections()
	next := l.match(c.roll, connections, primary)
	if c.since == 0 || !slices.Equal(next.Seats, c.next.Seats) || !slices.Equal(next.Strangers, c.next.Strangers) || !slices.Equal(next.Others, c.next.Others) {
		c.next, c.since = next, l.now
	}
	if at.Sub(c.since) >= censusSteady {
		c.roll, c.taken = c.next, true
		for _, conn := range connections {
			if slices.ContainsFunc(c.roll.Seats, func(s protocol.Seat) bool { return s.Connection == conn.Connection }) {
				conn.watchFrom(l.now)
			}
		}
	}
	if _, missing := l.missingStandby(); missing && !c.taken {
		l.proofs = nil // made before the other keeper's census came
	}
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

// inheritedRoll returns the last keeper's roll for this one's list of members.
func (l *Ledger) inheritedRoll() protocol.Roll {
	told, ids := &l.census.inherited, l.memberIDs()
	roll := protocol.Roll{Seats: make([]protocol.Seat, len(ids))}
	if told.System != l.history.System || told.Timeline != l.history.Timeline {
		return roll
	}
	roll.Strangers = append(slices.Clone(told.Strangers), make([]protocol.Stranger, max(0, told.Unlisted-len(told.Strangers)))...)
	roll.Others = slices.Clone(told.Others)
	for was, seat := range told.Seats {
		if i := slices.Index(ids, told.Members[was]); i >= 0 {
			roll.Seats[i] = seat
		} else if seat.Away && seat.Slot != "" {
			roll.Others = append(roll.Others, seat.Connection) // If the removed member is alive, its slot will show that.
		}
	}
	for i, id := range ids {
		listed := slices.IndexFunc(roll.Strangers, func(s protocol.Stranger) bool { return l.shard.Members[i].Named(s.Name) })
		if listed >= 0 && !slices.Contains(told.Members, id) {
			roll.Strangers = slices.Delete(roll.Strangers, listed, listed+1)
		}
	}
	return roll
}

// forgetCensus is for when the primary has changed, or is known not to have. The strangers that are still there are enrolled anew.
func (l *Ledger) forgetCensus() {
	c := &l.census
	if !c.taken {
		c.roll = l.inheritedRoll()
	}
	roll := protocol.Roll{Seats: c.roll.Seats, Others: slices.Clone(c.roll.Others)}
	connections, _ := l.connections()
	for _, conn := range connections {
		if conn.silent && !slices.Contains(roll.Others, conn.Connection) {
			conn.watchFrom(l.now)
			roll.Others = append(roll.Others, conn.Connection)
		}
	}
	*c = census{roll: roll, taken: true}
}

// missingStandby returns a stranger that has left. Its return counts only once that is steady, since the connection may prove to be a member's.
func (l *Ledger) missingStandby() (protocol.Stranger, bool) {
	for _, strangers := range [...][]protocol.Stranger{l.census.roll.Strangers, l.census.next.Strangers} {
		if i := slices.IndexFunc(strangers, func(s protocol.Stranger) bool { return s.Gone }); i >= 0 {
			return strangers[i], !flaw.On(flaw.Unlisted)
		}
	}
	return protocol.Stranger{}, false
}

// StandbyMissing reports whether a standby that is no member has left.
func (l *Ledger) StandbyMissing() bool {
	_, missing := l.missingStandby()
	return missing
}

// censusProblem says which standby is missing, if one is.
func (l *Ledger) censusProblem() string {
	standby, missing := l.missingStandby()
	if !missing {
		return ""
	}
	remedy := "start it again, list it as a member under that name, or run"
	if standby.Untraceable {
		remedy = "nothing would tell it from another, so if it was not, run"
	}
	return fmt.Sprintf("a standby that is not a member has left or fallen silent, and may have been promoted (application_name %q, slot %q); "+
		"%s freshet promoted for the member that is the primary", standby.Name, standby.Slot, remedy)
}

// unwatchedProblem names a stranger that no member shows while the primary does not answer, if there is one.
// Replicas alone prove nothing then, since it may have taken over from the primary.
func (l *Ledger) unwatchedProblem() string {
	if l.primaryAttached() || flaw.On(flaw.Unlisted) {
		return ""
	}
	roll := l.census.roll
	if !l.census.taken {
		roll = l.inheritedRoll()
	}
	connections, _ := l.connections()
	for _, standby := range roll.Strangers {
		if !slices.ContainsFunc(connections, func(c *pulse) bool { return c.Connection == standby.Connection && !c.silent }) {
			return fmt.Sprintf("the primary does not answer, and a standby that is not a member may have been promoted (application_name %q, slot %q); "+
				"bring the primary back, promote a member, or list that standby", standby.Name, standby.Slot)
		}
	}
	return ""
}

// Census returns what a later keeper cannot find out by itself, or the zero Census if this one does not know yet.
func (l *Ledger) Census() protocol.Census {
	c := &l.census
	if !c.taken {
		return protocol.Census{}
	}
	roll := c.roll
	roll.Seats = slices.Clone(roll.Seats)
	for i := range roll.Seats {
		roll.Seats[i].Away = !l.follows(i)
	}
	return protocol.Census{System: l.history.System, Timeline: l.history.Timeline, Members: l.memberIDs(),
		Roll: roll, Unlisted: len(roll.Strangers), Disowned: l.disowned()}
}

// Inherit takes another keeper's Census, whose roll matters only until this one has its own.
func (l *Ledger) Inherit(told protocol.Census) {
	l.inheritDisowned(told.Disowned)
	c := &l.census
	better := told.Unlisted >= c.inherited.Unlisted || told.Timeline > c.inherited.Timeline || told.System != c.inherited.System
	if len(c.inherited.Members) > 0 && told.Recalled != c.inherited.Recalled {
		better = !told.Recalled
	}
	if !c.taken && len(told.Members) > 0 && len(told.Seats) <= len(told.Members) && better {
		c.inherited = told
		l.takeCensus()
	}
}
