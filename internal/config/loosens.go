package config

import (
	"reflect"
	"slices"
)

// Loosens reports whether this description, in the place of another, would have proofs wait for fewer
// members, or let readers see more columns. If that comes about by mistake, no read is refused for it.
func (s Spec) Loosens(other Spec) bool {
	_, widens := other.Hides(s)
	return widens || len(s.Shards) < len(other.Shards) || s.overlooks(other)
}

// Misleads reports whether reads under this description could be wrong, if the other is the true one.
func (s Spec) Misleads(truth Spec) bool {
	return s.overlooks(truth) || slices.ContainsFunc(s.Tables, func(own Table) bool {
		return slices.ContainsFunc(truth.Tables, func(t Table) bool { return t.Name == own.Name && t.Relation != own.Relation })
	})
}

// overlooks reports whether proofs would do without a member that the other description has them wait for.
func (s Spec) overlooks(other Spec) bool {
	for i := range min(len(s.Shards), len(other.Shards)) {
		is, was := s.Shards[i], other.Shards[i]
		if is.byMajority() && !was.byMajority() {
			return true
		}
		for _, member := range was.Members {
			if !member.Out && !slices.ContainsFunc(is.Members, func(m Member) bool { return !m.Out && m.database() == member.database() }) {
				return true
			}
		}
	}
	return false
}

// SameButForMembers reports whether two descriptions differ at most in the shards' members and acks.
func (s Spec) SameButForMembers(other Spec) bool {
	sameLimit := func(a, b Shard) bool { return a.OriginLimit == b.OriginLimit }
	return reflect.DeepEqual(s.Routing, other.Routing) && reflect.DeepEqual(s.Tables, other.Tables) && slices.EqualFunc(s.Shards, other.Shards, sameLimit)
}
