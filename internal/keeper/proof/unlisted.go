package proof

import (
	"slices"

	"github.com/freshet/freshet/internal/config"
)

// Unlisted names the standbys that are no members, for the operator. No proof depends on it.
//
// A member need not use its own name, so none is named while there are members enough to have made the connections.
func (r *roster) Unlisted() []string {
	var names []string
	spare := 0
	for i := range r.members {
		m := &r.members[i]
		if r.shard.Members[i].Out || m.Sent == 0 || m.silentSince != 0 {
			spare++
			continue
		}
		if m.Receiver != 0 {
			spare++
		}
		for _, standby := range m.Standbys {
			switch {
			case standby.Backup:
			case slices.ContainsFunc(r.shard.Members, func(m config.Member) bool { return m.Named(standby.Name) }):
				spare--
			default:
				names = append(names, standby.Name)
			}
		}
	}
	if len(names) <= spare {
		return nil
	}
	slices.Sort(names)
	return slices.Compact(names)
}
