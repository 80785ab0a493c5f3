package doctor

import (
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

// judgeStandbys warns if the members together have more standbys than listed replicas account for. Each accounts for
// one: one with its name, or if it answers and no standby has that, any other, unless it may follow a standby that is never
// promoted. A clone may have any member's name.
func judgeStandbys(n notes, shard config.Shard, probed []*member) {
	type stranger struct{ name, upstream string }
	var strangers []stranger
	for _, m := range probed {
		for _, name := range m.server.Standbys {
			if !slices.ContainsFunc(m.sample.Standbys, func(s origin.Standby) bool { return s.NeverPromoted && strings.EqualFold(s.Name, name) }) {
				strangers = append(strangers, stranger{name, m.Name})
			}
		}
	}
	shown := func(is func(origin.Standby) bool) bool {
		return slices.ContainsFunc(probed, func(m *member) bool { return slices.ContainsFunc(m.sample.Standbys, is) })
	}
	relay := shown(func(s origin.Standby) bool { return strings.Contains(s.Name, origin.NeverPromotedName) })
	identified := func(replica *origin.Sample) bool {
		return shown(func(s origin.Standby) bool {
			return !s.NeverPromoted && s.Slot == replica.Slot && (s.Slot != "" || s.Name == replica.DefaultName)
		})
	}
	excused := 0
	for _, listed := range shard.Members {
		if own := slices.IndexFunc(strangers, func(s stranger) bool { return listed.Named(s.name) && s.upstream != listed.Name }); own >= 0 {
			strangers = slices.Delete(strangers, own, own+1)
			continue
		}
		at := slices.IndexFunc(probed, func(m *member) bool { return m.Name == listed.Name && !m.sample.Primary })
		if at < 0 || relay && !identified(probed[at].sample) {
			continue
		}
		excused++
		// Only a third member can be the relay that it might follow. The member that it does follow may not have been asked.
		if replica := probed[at].sample; len(shard.Members) > 2 && replica.Slot == "" && replica.Receiver != 0 && len(strangers) > 0 && !identified(replica) {
			n.warn("replica "+listed.Name+" has no slot, and no connection has its name, so its reconnections can stop reads while another replica is out of the keepers' reach",
				nameReplicas+", or give it a slot")
		}
	}
	if len(strangers) <= excused {
		return
	}
	for _, s := range strangers {
		n.warn(fmt.Sprintf("%s %s; reads are refused once it leaves or reconnects, until you run freshet promoted, and stale if it is promoted unseen", s.upstream, unlisted(s.name)),
			"add it to members, or if it is never promoted and no synchronous_standby_names has its name, put never_promoted in its application_name")
	}
}

func unlisted(name string) string { return fmt.Sprintf("has a standby that is not listed, %q", name) }

// NoteStrangers warns of the connections, by shard, that the keepers have tied to no member. That can be down to
// the past alone, such as a stall in a handshake, which no server shows.
func (r *Report) NoteStrangers(strangers [][]string) {
	for shard, names := range strangers {
		n := r.at(fmt.Sprintf("shard %d", shard))
		for _, name := range names {
			// The keepers have names in lower case.
			if !slices.ContainsFunc(r.Findings, func(f Finding) bool {
				return f.Where == n.where && strings.Contains(strings.ToLower(f.Problem), unlisted(name))
			}) {
				n.warn(fmt.Sprintf("the keepers have tied the connection %q to no member, so reads are refused once it ends, until you run freshet promoted", name),
					"if it is a member's, give that its name and a slot, restart it when a short refusal suits you, and then run freshet promoted for the primary; otherwise add it to members")
			}
		}
	}
}
