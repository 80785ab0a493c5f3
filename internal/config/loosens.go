package config

import "slices"

// Loosens reports whether this description, in the place of another, would have proofs wait for fewer
// members, or let readers see more columns. If that comes about by mistake, no read is refused for it.
func (s Spec) Loosens(other Spec) bool {
	if _, widens := other.Hides(s); widens || len(s.Shards) < len(other.Shards) {
		return true
	}
	for i, was := range other.Shards {
		is := s.Shards[i]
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
