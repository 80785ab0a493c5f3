package proof

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A standby that is no member, a stranger, may be promoted too, and nobody can ask it. But it first leaves the member that
// it follows. So once a stranger's connection has ended there is no proof, until a member is promoted or the operator names
// the primary. Whoever connects later may be another server.
//
// The census is a roll of the connections that are members' and of those that are not (census_match.go). Later keepers go on from it.

const (
	// censusAge is how long a member's answer counts.
	censusAge = 500 * time.Millisecond
	// censusSteady is how long a connection has to be tied to a member, since members answer at different moments.
	censusSteady = time.Second
	// nameGrace is how long one with only the name of a member that does not answer has instead.
	nameGrace = 30 * time.Second
	// listLag is more than the age of the list of standbys in an answer.
	listLag = 150 * time.Millisecond
)

// process names one of a server's. Another run of that server, as in a container, may use the same PID.
type process struct {
	pid    origin.PID
	booted origin.ServerTime
}

// attachment is a member's part in replication, which is also known while it is marked out.
type attachment struct {
	// It has kept answering since attachedAt.
	sent, received, attachedAt clock.Instant
	// leads is the history of which it is the primary, if it is one.
	leads    wal.History
	timeline wal.Timeline
	clock    origin.ServerTime
	// displaced is when a server had started that the member's address has left, and which may well be running.
	displaced origin.ServerTime
	// It first showed this receiver at receiverAt, and did not have it yet at priorAt.
	receiver            process
	receiverAt, priorAt clock.Instant
	// slot is the one that it is set to follow through, and defaultName what it calls itself unless told otherwise.
	slot, defaultName string
	pulses            []*pulse
	link              link
}

type census struct {
	roll protocol.Roll
	// taken says that the roll is this keeper's own, which it is once the primary has answered for a while since an instant.
	taken bool
	since clock.Instant
	// endedAt is when a connection was last found to have ended.
	endedAt clock.Instant
	// inherited is what nodes have told of the census before this keeper's.
	inherited protocol.Census
	// removed are connections of former members that have yet to be tied or enrolled.
	removed []protocol.Connection
	// outrun is that of one which seems to have been promoted from the timeline outrunOn.
	outrun   protocol.Connection
	outrunOn wal.Timeline
	// recorded is the News of etcd's census.
	recorded protocol.Census
	word     protocol.Word
}

func (l *Ledger) noteAttachment(i int, sent clock.Instant, sample *origin.Sample) {
	a := &l.members[i].attachment
	if !l.attached(i) {
		a.attachedAt = l.now
	}
	if a.takePulses(sent, l.now, sample) {
		l.census.endedAt = l.now
	}
	if receiver := (process{sample.Receiver, sample.Booted}); receiver != a.receiver {
		a.priorAt = a.sent
		// A server that had started before the last one answered is another, and may have had its receiver all along.
		if receiver.booted != a.receiver.booted && receiver.booted < a.clock {
			if a.priorAt = 0; l.attached(i) || a.slot == "" || !l.fellSilent(i) { // Otherwise the last one's slot will show if it is alive.
				a.displaced = a.receiver.booted
			}
		}
		a.receiver, a.receiverAt = receiver, l.now
	}
	a.timeline, a.clock, a.defaultName = sample.History.Timeline, sample.Clock, sample.DefaultName
	if a.sent, a.received, a.slot, a.leads = sent, l.now, sample.Slot, (wal.History{}); sample.Primary {
		a.leads = sample.History
	}
}

// fellSilent reports whether the connection of a member's seat has stopped confirming log, which none does while there is no new log.
func (l *Ledger) fellSilent(i int) bool {
	p := l.lastShown(l.knownRoll().Seats[i].Connection)
	return p != nil && p.silent
}

func (l *Ledger) attached(i int) bool { return l.now.Sub(l.members[i].attachment.received) < censusAge }

func (l *Ledger) follows(i int) bool {
	return l.attached(i) && l.members[i].attachment.receiver.pid != 0
}

// connections lists those of the members that answer, and returns an instant since which they all have.
// It leaves out a deposed primary, whose standbys may have left it unnoticed.
func (l *Ledger) connections() (all []*pulse, at clock.Instant) {
	at = clock.Never
	for i := range l.members {
		if a := &l.members[i].attachment; l.attached(i) {
			if at = min(at, a.sent); a.leads.Timeline == 0 || a.leads.Equal(l.history) {
				all = append(all, a.pulses...)
			}
		}
	}
	return all, at
}

// lastShown finds a connection in the members' last answers, however old.
func (l *Ledger) lastShown(c protocol.Connection) *pulse {
	for i := range l.members {
		if p := findPulse(l.members[i].attachment.pulses, c); p != nil {
			return p
		}
	}
	return nil
}

func (l *Ledger) primaryAttached() bool {
	primary := l.Primary()
	return primary >= 0 && l.attached(primary)
}

// takeCensus leaves all as it is while the primary does not answer, since members lose their connections then. See unwatchedProblem.
func (l *Ledger) takeCensus() {
	c := &l.census
	if l.heedRecord(); !l.primaryAttached() {
		c.since = 0
		return
	}
	last := c.roll
	if c.taken {
		c.roll = l.match(last)
		l.watchRemoved(last)
		return
	}
	c.roll, c.since = l.match(l.knownRoll()), cmp.Or(c.since, l.now)
	l.noteRemoved()
	if l.watchRemoved(last); l.StandbyMissing() {
		l.proofs = nil // made before the other keeper's census came
	}
	_, at := l.connections()
	c.taken = at.Sub(c.since) >= censusSteady
}

func (l *Ledger) memberID(i int) protocol.MemberID {
	h, m := fnv.New64a(), l.shard.Members[i]
	_, _ = h.Write([]byte(m.Name + "\x00" + m.URL))
	return protocol.MemberID(h.Sum64())
}

func (l *Ledger) runID(i int) protocol.RunID {
	h := fnv.New64a()
	_, _ = fmt.Fprint(h, l.memberID(i), l.members[i].attachment.receiver.booted)
	return protocol.RunID(h.Sum64())
}

func (l *Ledger) memberIDs() []protocol.MemberID {
	ids := make([]protocol.MemberID, len(l.members))
	for i := range ids {
		ids[i] = l.memberID(i)
	}
	return ids
}

// inheritedRoll returns the last keeper's roll for this one's list of members.
func (l *Ledger) inheritedRoll() protocol.Roll {
	told, ids := &l.census.inherited, l.memberIDs()
	roll := protocol.Roll{Seats: make([]protocol.Seat, len(ids))}
	if told.System != l.history.System {
		return roll
	}
	if roll.Others, roll.Left = slices.Clone(told.Others), slices.Clone(told.Left); told.Timeline == l.history.Timeline {
		roll.Strangers = append(slices.Clone(told.Strangers), make([]protocol.Stranger, max(0, told.Unlisted-len(told.Strangers)))...)
		roll.Waived = slices.Clone(told.Waived)
	}
	poolSplit := false
	for was, seat := range told.Seats {
		switch i := slices.Index(ids, told.Members[was]); {
		case seat.Guessed:
			poolSplit = true
		case i >= 0:
			roll.Seats[i] = seat
		case seat.Away && seat.Slot != "":
			roll.Waived = append(roll.Waived, seat.Connection) // If the removed member is alive, its slot will show that.
		case seat.Pooled:
			poolSplit = true
		}
	}
	if poolSplit {
		splitPools(&roll)
	}
	return roll
}

// knownRoll returns this keeper's roll, or the last one's until it has its own.
func (l *Ledger) knownRoll() protocol.Roll {
	if l.census.taken {
		return l.census.roll
	}
	return l.withRecorded(l.inheritedRoll())
}

// splitPools is for when a server of a pool is no member now. Any of the pool's connections may be that server's.
func splitPools(roll *protocol.Roll) {
	roll.Others = nil
	for i := range roll.Seats {
		if roll.Seats[i].Pooled {
			roll.Seats[i] = protocol.Seat{}
		}
	}
}

// forgetCensus is for when the primary has changed, or is known not to have. The strangers that are still there are enrolled anew.
func (l *Ledger) forgetCensus() {
	c := &l.census
	c.roll = l.knownRoll()
	c.roll.Strangers, c.removed, c.outrunOn, c.taken = nil, nil, 0, true
	connections, _ := l.connections()
	for _, conn := range connections {
		if conn.watchFrom(l.now); conn.silent && !slices.ContainsFunc(c.roll.Waived, conn.Is) {
			c.roll.Waived = append(slices.Clip(c.roll.Waived), conn.Connection)
		}
	}
}

// missingStandby returns a stranger that has left.
func (l *Ledger) missingStandby() (protocol.Stranger, bool) {
	strangers := l.census.roll.Strangers
	if i := slices.IndexFunc(strangers, func(s protocol.Stranger) bool { return s.Gone }); i >= 0 {
		return strangers[i], !flaw.On(flaw.Unlisted)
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
	return fmt.Sprintf("a standby that is not a member has left or fallen silent, and may have been promoted (application_name %q, slot %q); "+
		"if it was not, run freshet promoted for the member that is the primary; so that it may come and go, "+
		"list it as a member and give it that member's name and a slot, or put %s in its application_name", standby.Name, standby.Slot, origin.NeverPromotedName)
}

// unwatchedProblem names a stranger that no member shows while the primary does not answer, if there is one.
// Replicas alone prove nothing then, since it may have taken over from the primary.
func (l *Ledger) unwatchedProblem() string {
	if l.primaryAttached() || flaw.On(flaw.Unlisted) {
		return ""
	}
	connections, _ := l.connections()
	for _, standby := range l.knownRoll().Strangers {
		if c := findPulse(connections, standby.Connection); c == nil || c.silent {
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
	return protocol.Census{System: l.history.System, Timeline: l.history.Timeline, Members: l.memberIDs(),
		Roll: c.roll, Unlisted: len(c.roll.Strangers), Disowned: l.disowned(), Word: c.word, Basis: l.censusBasis()}
}

// Inherit takes another keeper's Census, of whose roll only the missing strangers matter once this one has its own.
func (l *Ledger) Inherit(told protocol.Census) {
	l.inheritDisowned(told.Disowned)
	l.hearWord(told)
	c := &l.census
	if told.Word.At < c.word.At {
		told = pardoned(told, c.word.Covered)
	} else if c.taken && !told.Recalled && told.System == l.history.System && told.Timeline == l.history.Timeline {
		l.adoptMissing(told.Strangers)
	}
	better := told.Unlisted >= c.inherited.Unlisted || told.Timeline > c.inherited.Timeline || told.System != c.inherited.System
	if len(c.inherited.Members) > 0 && told.Recalled != c.inherited.Recalled {
		better = !told.Recalled
	}
	if !c.taken && len(told.Members) > 0 && len(told.Seats) <= len(told.Members) && better {
		l.noteOutrun(told)
		l.watchLeft(told.Left)
		c.inherited = told
		l.takeCensus()
	}
}

// watchLeft does what vacate would have, for the connections whose ties another keeper has ended.
// What this keeper saw them confirm until then was their members', and is no sign of life.
func (l *Ledger) watchLeft(left []protocol.Connection) {
	for _, c := range left {
		if p := l.lastShown(c); p != nil && !slices.ContainsFunc(l.census.inherited.Left, c.Is) {
			p.watchFrom(l.now.Add(censusSteady))
		}
	}
}

// adoptMissing enrols the strangers that another keeper saw leave, and that came and went while this one did not look.
func (l *Ledger) adoptMissing(strangers []protocol.Stranger) {
	roll := &l.census.roll
	for _, s := range strangers {
		if !s.Gone || slices.ContainsFunc(roll.Strangers, func(own protocol.Stranger) bool { return own.Is(s.Connection) }) {
			continue
		}
		shown, _ := l.connections()
		if findPulse(shown, s.Connection) == nil && !roll.Ties(s.Connection) {
			roll.Strangers, l.proofs = append(slices.Clip(roll.Strangers), s), nil
		}
	}
}
