package doctor

import (
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

const nameReplicas = "give each replica its member's name, as application_name in its primary_conninfo"

// judgeDurability compares how the shard commits with the acks declared for it.
func judgeDurability(n notes, shard config.Shard, lead *member, probed []*member) {
	quorum := shard.Acks == config.AcksQuorum
	// Its stream shows commits that no client can see yet, and only a replica can tell when they can.
	if len(shard.Members) == 1 && len(lead.sample.SyncStandbys) > 0 {
		n.add(Fault, lead.Name+" waits for synchronous replicas, and none is a member, so its changes cannot be followed and nothing is cached",
			"list its replicas under members")
	}

	connected := lead.server.Standbys
	if len(lead.sample.SyncStandbys) > 0 && len(connected) > 0 && !slices.ContainsFunc(connected, lead.awaits) {
		n.add(Fault, fmt.Sprintf("every commit on %s waits, since its synchronous_standby_names has none of its standbys, which are %q", lead.Name, connected),
			"start a replica that it names, or "+nameReplicas)
	}
	// A list of names that no replica goes by would stop all commits.
	copies := lead.sample.SyncRule.Needs()
	var first, waking string
	if count(connected, shard.InService) < copies {
		first = "first " + nameReplicas + ", and see it in pg_stat_replication, or this stops commits; then "
	}
	// A weak synchronous_commit may be what keeps commits going while the replicas are down.
	if len(lead.sample.SyncStandbys) > 0 && count(connected, lead.awaits) < copies {
		waking = "first bring back the replicas in synchronous_standby_names, or this stops commits; then "
	}

	for _, m := range probed {
		// A replica's settings take effect when it is promoted, and a failover tool may set them then.
		severity, names := Warning, m.sample.SyncStandbys
		if m == lead {
			severity = Fault
		}
		fix := m.server.remedy(first+"on "+m.Name+": "+m.server.set("synchronous_standby_names", quorumSetting(shard, max(copies, m.sample.SyncRule.Needs()))),
			"first see that patronictl list shows a streaming replica, or this stops commits; then "+
				"patronictl edit-config --set synchronous_mode=true --set synchronous_mode_strict=true, and wait until patronictl list shows a synchronous replica")
		switch stranger := slices.IndexFunc(names, func(name string) bool { return !shard.InService(name) }); {
		case m != lead && (m.server.Patroni || slices.Contains(names, "*")): // the promotion will replace it
		case slices.Contains(names, "*"):
			if !quorum {
				severity = Warning
			}
			n.add(severity, "synchronous_standby_names on "+m.Name+" has *, which any replication connection matches", fix)
		case !quorum:
		case len(names) == 0:
			n.add(severity, "acks is quorum, but as primary "+m.Name+" waits for no replica", fix+"; or declare acks: primary")
		case stranger >= 0:
			fix = "add it to members, or give the members the names that they use as replicas (application_name)"
			if slices.ContainsFunc(shard.Members, func(listed config.Member) bool { return listed.Named(names[stranger]) }) {
				fix = "mark it in once it is back as a replica"
			}
			n.add(severity, fmt.Sprintf("acks is quorum, but synchronous_standby_names on %s names %s, which is not a member in service", m.Name, names[stranger]), fix)
		}
		if value := m.server.Settings["synchronous_commit"]; !durable(value, quorum) {
			n.add(severity, fmt.Sprintf("synchronous_commit is %s on %s, so commits are not as durable as acks: %s declares", value, m.Name, shard.Acks),
				waking+"on "+m.Name+": "+m.server.set("synchronous_commit", "on"))
		}
	}

	if quorum && lead.sample.Commits == origin.CommitsHidden {
		n.warn("Freshet's own sessions on "+lead.Name+" set synchronous_commit, which hides the server's default, so the quorum is not believed",
			"ALTER ROLE "+lead.server.Role+" RESET synchronous_commit, also IN DATABASE, and take the setting out of the URL")
	}
	for _, s := range lead.sample.Subscribers {
		if quorum && slices.Contains(lead.sample.SyncStandbys, s.Name) {
			n.add(Fault, fmt.Sprintf("a logical subscriber of %s is called %s, so it can acknowledge commits in a replica's place", lead.Name, s.Name),
				"give its connection another application_name")
		}
	}
	for _, o := range lead.server.Overrides {
		if !durable(o.Value, quorum) {
			n.warn(fmt.Sprintf("%s has synchronous_commit = %s, so the promises do not cover its writes", o.Owner, o.Value),
				waking+"ALTER "+o.Owner+" RESET synchronous_commit")
		}
	}
}

// awaits reports whether a member's synchronous_standby_names matches a standby.
func (m *member) awaits(standby string) bool {
	return slices.ContainsFunc(m.sample.SyncStandbys, func(name string) bool { return name == "*" || strings.EqualFold(standby, name) })
}

func count(names []string, counts func(string) bool) int {
	return len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !counts(name) }))
}

// durable reports whether a value of synchronous_commit keeps what acks declares.
func durable(value string, quorum bool) bool {
	switch value {
	case "off", "false", "no", "0":
		return false
	case "local", "remote_write": // after remote_write, a replica's receive LSN may not cover the commit yet
		return !quorum
	}
	return true
}

// quorumSetting is a value of synchronous_standby_names that is right on every member.
func quorumSetting(shard config.Shard, copies int) string {
	var names []string
	for _, m := range shard.Members {
		if !m.Out {
			names = append(names, sqltext.Identifier(m.Name))
		}
	}
	return sqltext.Literal(fmt.Sprintf("ANY %d (%s)", copies, strings.Join(names, ", ")))
}
