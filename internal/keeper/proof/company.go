package proof

import (
	"fmt"

	"github.com/freshet/freshet/internal/model/origin"
)

// A read of the record speaks for a silent member only if no other cluster can have admitted it. Keepers' locks show a cluster only
// while it is connected. So a record comes to be believed only once the members have its home's slot, in place of any other:
//
//  1. This cluster's keepers are cut off from A and B, and their locks end.
//  2. Another cluster finds no lock, leaves its slots, and names A. It then loses A, and admits B.
//  3. These keepers reach A again. Only the slot tells them that B's silence is not that of a dead replica.
//
// Only the primary's slot counts against a record. A replica may have been away since an earlier home, and just gets the new slot.

// accompanied reports whether a member shows keepers of another record. Either record could name a primary that the
// other does not, so none comes to be believed beside another, and the later of two that are believed gives way.
func (l *Leadership) accompanied(least origin.Company) bool {
	return l.count(func(i int) bool { return l.current(i) && l.members[i].Interlock.Company >= least }) > 0
}

// CompanyProblem explains that another cluster keeps this one from naming a primary. It is empty otherwise.
func (l *Leadership) CompanyProblem() string {
	if l.record.Believed() || !l.accompanied(origin.Watched) {
		return ""
	}
	return "nodes with another etcd or etcd.prefix use this shard, or a node with none, so these name no primary, and reads need an answer from every member; " +
		"stop those nodes, or give them the same etcd"
}

// opposed reports whether another cluster's keepers forbid this record to name a primary.
func (l *Leadership) opposed() bool {
	return l.accompanied(origin.Claimed) || (!l.record.Believed() && l.accompanied(origin.Watched))
}

// superseded reports whether a believed record's primary, or a candidate to succeed it, has been given to another home.
// The operator's order outranks that.
func (l *Leadership) superseded(candidate int) bool {
	foreign := func(i int) bool { return i >= 0 && l.current(i) && l.members[i].Interlock.HomeSlot.Foreign() }
	reliedOn := l.record.Believed() && !l.record.Ordered
	return reliedOn && (foreign(l.NamedPrimary()) || foreign(candidate))
}

// contested reports whether a silent member may be the primary of another cluster's record.
func (l *Leadership) contested() bool {
	showsStranger := func(i int) bool { return l.current(i) && l.members[i].Interlock.HomeSlot == origin.StrangersSlot }
	return l.record.Contested || l.count(showsStranger) > 0
}

// slotsAllow reports whether the members' home slots let a candidate be named. For a record that is not believed yet,
// the candidate must have this home's, and so must every other member that answers and has room for it.
func (l *Leadership) slotsAllow(candidate int) bool {
	if l.record.Believed() {
		return !l.members[candidate].Interlock.HomeSlot.Foreign()
	}
	lacksSlot := func(i int) bool {
		shown := l.members[i].Interlock
		excused := i != candidate && shown.HomeSlot == origin.NoSlot && shown.HomeSlotProblem != ""
		return l.current(i) && shown.HomeSlot != origin.OwnSlot && !excused
	}
	return l.count(lacksSlot) == 0
}

// WantsHomeSlot reports whether a member is to get this home's slot. formerLists are as for NextRecord.
func (l *Ledger) WantsHomeSlot(i int, formerLists [][]string) bool {
	m, leadership := &l.members[i], &l.Leadership
	switch {
	case m.Interlock.HomeSlot == origin.OwnSlot, l.shard.Members[i].Out, leadership.opposed():
		return false
	case !leadership.record.Believed(), leadership.record.Ordered:
		// A cluster that merely stands by must not take the members from one that is there.
		return namer{l}.candidate(formerLists) >= 0
	case m.Interlock.HomeSlot == origin.NoSlot:
		return true
	}
	primary := leadership.NamedPrimary()
	primaryIsOurs := primary >= 0 && leadership.current(primary) && !l.members[primary].Interlock.HomeSlot.Foreign()
	return !m.Primary && primaryIsOurs
}

// HomeSlotProblem explains that no primary is named because a member has not taken the home's slot. It is empty otherwise.
func (l *Leadership) HomeSlotProblem() string {
	for i, member := range l.shard.Members {
		shown := l.members[i].Interlock
		needed := l.members[i].Primary || shown.HomeSlot.Foreign()
		refused := l.current(i) && shown.HomeSlotProblem != ""
		if !l.record.Believed() && needed && refused {
			return fmt.Sprintf("no primary is put on record, because member %s has not taken the replication slot that names this cluster: %s; "+
				"see that max_replication_slots leaves room there, and that the nodes' role may create a physical slot", member.Name, shown.HomeSlotProblem)
		}
	}
	return ""
}
