package config

import (
	"fmt"
	"reflect"
	"slices"
)

// Safeguard names one thing in a description that keeps reads right, or columns hidden: a shard, a wait for
// one member or for all, a shard's interlock, or a table's list of columns.
type Safeguard string

// Loosens reports whether this description, in the place of another, would have proofs wait for fewer
// members, do without a shard's interlock, or let readers see more columns. If that comes about by mistake, no read is refused for it.
func (s Spec) Loosens(other Spec) bool { return len(s.Lacks(other)) > 0 }

// Lacks returns the safeguards of another description that this one does without.
func (s Spec) Lacks(other Spec) (lacking []Safeguard) {
	for _, table := range other.Tables {
		if _, widens := (Spec{Tables: []Table{table}}).Hides(s); widens {
			lacking = append(lacking, Safeguard("columns "+table.Name))
		}
	}
	for i, theirs := range other.Shards {
		own := Shard{Acks: AcksQuorum, Interlock: InterlockOff}
		if i < len(s.Shards) {
			own = s.Shards[i]
		} else {
			lacking = append(lacking, Safeguard(fmt.Sprint("shard ", i)))
		}
		lacking = append(lacking, own.overlooks(i, theirs)...)
	}
	return lacking
}

// WithAllColumns returns this description with those of some tables that it lacks, each cached whole.
func (s Spec) WithAllColumns(tables []Table) Spec {
	s.Tables = slices.Clone(s.Tables)
	for _, table := range tables {
		if !slices.ContainsFunc(s.Tables, func(own Table) bool { return own.Name == table.Name }) {
			s.Tables = append(s.Tables, Table{Name: table.Name})
		}
	}
	return s
}

// Misleads reports whether reads under this description could be wrong, if the other is the true one.
func (s Spec) Misleads(truth Spec) bool {
	for i := range min(len(s.Shards), len(truth.Shards)) {
		if len(s.Shards[i].overlooks(i, truth.Shards[i])) > 0 {
			return true
		}
	}
	return s.Redirects(truth)
}

// Redirects reports whether two descriptions have a table's name stand for different relations, different shards' copies of one, or different look-ups.
func (s Spec) Redirects(other Spec) bool {
	return slices.ContainsFunc(s.Tables, func(own Table) bool {
		return slices.ContainsFunc(other.Tables, func(t Table) bool { return t.Name == own.Name && !t.sameRows(own) })
	})
}

func (t Table) sameRows(other Table) bool {
	return t.Relation == other.Relation && reflect.DeepEqual(t.Reference, other.Reference) && t.Selection() == other.Selection()
}

// overlooks returns what proofs would do without, of all that another description of the shard has them wait for.
func (s Shard) overlooks(number int, other Shard) (lacking []Safeguard) {
	if s.byMajority() && !other.byMajority() {
		lacking = append(lacking, Safeguard(fmt.Sprint("acks ", number)))
	}
	if !s.Interlock.On() && other.Interlock.On() {
		lacking = append(lacking, Safeguard(fmt.Sprint("interlock ", number)))
	}
	for _, member := range other.Members {
		if !member.Out && !s.Awaits(member) {
			lacking = append(lacking, Safeguard(fmt.Sprintf("member %d %s/%s", number, member.Server(), member.Database())))
		}
	}
	return lacking
}

// Awaits reports whether the shard has a member's database in service.
func (s Shard) Awaits(member Member) bool {
	// Every node asks this of every member each second, so the usual case parses no URL.
	return slices.ContainsFunc(s.Members, func(m Member) bool { return !m.Out && m.URL == member.URL }) ||
		slices.ContainsFunc(s.Members, func(m Member) bool { return !m.Out && m.database() == member.database() })
}

// SameButForMembers reports whether two descriptions differ at most in the shards' members, acks and interlock.
func (s Spec) SameButForMembers(other Spec) bool {
	sameLimit := func(a, b Shard) bool { return a.OriginLimit == b.OriginLimit }
	return reflect.DeepEqual(s.Routing, other.Routing) && reflect.DeepEqual(s.Tables, other.Tables) && slices.EqualFunc(s.Shards, other.Shards, sameLimit)
}
