package doctor

import (
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

// standby is a physical replication connection, and the member that it is to.
type standby struct{ name, upstream string }

func standbysOf(probed []*member) (standbys []standby) {
	for _, m := range probed {
		for _, name := range m.server.Standbys {
			if !slices.ContainsFunc(m.sample.Standbys, func(s origin.Standby) bool { return s.Backup && strings.EqualFold(s.Name, name) }) {
				standbys = append(standbys, standby{name, m.Name})
			}
		}
	}
	return standbys
}

// judgeStandbys warns if the members together have more standbys than listed replicas account for. Each accounts
// for one: one with its name, or if it answers and no standby has that, any other. A clone may have any member's name.
func judgeStandbys(n notes, shard config.Shard, probed []*member) {
	strangers, excused := standbysOf(probed), 0
	for _, listed := range shard.Members {
		own := slices.IndexFunc(strangers, func(s standby) bool { return listed.Named(s.name) && s.upstream != listed.Name })
		if own >= 0 {
			strangers = slices.Delete(strangers, own, own+1)
		} else if slices.ContainsFunc(probed, func(m *member) bool { return m.Name == listed.Name && !m.sample.Primary }) {
			excused++
		}
	}
	if len(strangers) <= excused {
		return
	}
	danger, fix := "after a failover to it, "+writesFail, "add it to members, unless it is never promoted"
	switch {
	case !shard.Interlock.On():
		danger = "the interlock is off, so reads would be stale if it were promoted"
	case shard.Patroni != nil:
		fix = "nothing, if it is new or never promoted; otherwise freshet status says why the nodes have not added it"
	case len(shard.Members) == 1:
		fix = "add it to members, unless it is never promoted or url follows a failover"
	}
	for _, s := range strangers {
		n.warn(fmt.Sprintf("%s has a standby that is not listed, %q; %s", s.upstream, s.name, danger), fix)
	}
}

// judgeMarks warns of the members that are marked out and run as replicas, since a failover tool knows of no mark.
func judgeMarks(n notes, shard config.Shard, probed, marked []*member) {
	danger := "after a failover to it, " + writesFail
	if !shard.Interlock.On() {
		danger = "reads could be stale if it were promoted"
	}
	for _, m := range marked {
		connected := slices.ContainsFunc(standbysOf(probed), func(s standby) bool { return strings.EqualFold(s.name, m.Name) })
		if m.serverErr == nil && m.server.Replica || m.serverErr != nil && connected {
			n.warn("member "+m.Name+" is marked out, but runs as a replica; "+danger, "unless it is never promoted, run "+m.mark("in"))
		}
	}
}
