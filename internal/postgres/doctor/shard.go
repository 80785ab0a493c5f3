package doctor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

func judgeShard(n notes, spec config.Spec, shard keyspace.Shard, members, marked []*member) {
	probed := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.sample == nil })
	lead := leading(members)
	if lead == nil {
		return // each member has said why
	}
	for i, m := range probed {
		judgePlace(n, m, lead, probed[:i])
	}
	judgeSetUp(n, spec, shard, lead, probed)
	judgeDurability(n, spec.Shards[shard], lead, probed)
	judgeStandbys(n, spec.Shards[shard], probed)
	judgeMarks(n, spec.Shards[shard], probed, marked)
}

// leading returns the probed member whose word counts: the primary of the newest timeline if possible.
func leading(members []*member) *member {
	var lead *member
	rank := func(m *member) uint64 {
		if m.sample.Primary {
			return 2*uint64(m.sample.History.Timeline) + 1
		}
		return 2 * uint64(m.sample.History.Timeline)
	}
	for _, m := range members {
		if m.sample != nil && (lead == nil || rank(m) > rank(lead)) {
			lead = m
		}
	}
	return lead
}

// chooseASide names no member. A higher timeline may be a mistaken promotion, and the log does not say which commits were acknowledged.
const chooseASide = "either side may hold acknowledged writes that the other lacks, whatever its timeline, and a rewind discards them; " +
	"keep the side that the application writes to; stop writes to the other, back up its members, and copy over the writes that only they have; " +
	"only then rejoin them with pg_rewind or a new base backup"

// judgePlace checks that a member is a distinct copy of the leading one.
func judgePlace(n notes, m, lead *member, earlier []*member) {
	if twin := slices.IndexFunc(earlier, func(other *member) bool {
		return other.sample.History.System == m.sample.History.System && other.sample.Started == m.sample.Started
	}); twin >= 0 {
		n.fault(fmt.Sprintf("members %s and %s are the same server", earlier[twin].Name, m.Name),
			"give each member the address of its own server")
		return
	}
	switch {
	case m == lead:
	case m.sample.History.System != lead.sample.History.System:
		n.fault(fmt.Sprintf("members %s and %s are not copies of one database system", lead.Name, m.Name),
			"list only a primary and its physical replicas in one shard; after pg_upgrade or a restore from a dump, "+
				"mark the old replicas out, and keep their data until you are sure of the new primary")
	case m.sample.Primary:
		n.fault(fmt.Sprintf("member %s is a primary on timeline %d, though %s is on timeline %d",
			m.Name, m.sample.History.Timeline, lead.Name, lead.sample.History.Timeline),
			chooseASide)
	case m.sample.Replayed > m.sample.History.Shared(lead.sample.History):
		n.fault(fmt.Sprintf("member %s has replayed writes that %s's timeline left behind", m.Name, lead.Name),
			chooseASide)
	}
}

func judgeSetUp(n notes, spec config.Spec, shard keyspace.Shard, lead *member, probed []*member) {
	rerun := fmt.Sprintf("run the output of freshet setup --shard %d on the primary", shard)
	// The file may be older than that of the nodes.
	var surplus []string
	for _, published := range lead.server.Published {
		if name := published.relation(); published.Schema != "freshet" && !slices.ContainsFunc(spec.Tables, func(t config.Table) bool {
			return setup.RelationOf(t) == name
		}) {
			surplus = append(surplus, name.String())
		}
	}
	var unless string
	if len(surplus) > 0 {
		unless = "if no node caches " + strings.Join(surplus, " or ") + ", which this unpublishes, "
	}
	rerun = unless + rerun
	judgeOwners(n, lead.server.StrayOwners, rerun)
	if hidden := lead.server.Hidden; len(hidden) > 0 {
		n.fault("row security hides "+strings.Join(hidden, " and ")+" from the cache and from writers", rerun+", which turns that off")
		return // all else would look as if there were no set-up
	}
	for _, t := range lead.sample.Catalog.Tables {
		if t.Problem != "" {
			// A table's problem ends with its fix.
			problem, fix, _ := strings.Cut(t.Problem, "; ")
			if strings.Contains(fix, "freshet setup") {
				fix = unless + fix
			}
			n.fault(fmt.Sprintf("table %s cannot be served: %s", t.Name, problem), cmp.Or(fix, rerun))
		}
	}
	for _, name := range surplus {
		n.warn(name+" is published but not cached under this file, so its changes may be streamed for nothing", rerun)
	}

	record := lead.record
	if record == nil {
		return
	}
	if actual := lead.sample.Ownership.Shard; actual != shard {
		n.fault(fmt.Sprintf("this database was set up as shard %d", actual), "list the shards in the order of their numbers")
	}
	judgeRights(n, record, rerun)
	judgeTickets(n, record)
	judgeInterlock(n, spec.Shards[shard], lead, probed, rerun)
	judgeConfinement(n, spec, lead, rerun)
	judgeListings(n, lead)
	if closed := record.Closed; len(closed) > 0 {
		n.warn("a move has closed "+plural(len(closed), "bucket")+" to writes", "finish the move, or to abandon it, on the primary: SELECT freshet.reopen("+closed.SQL()+")")
	}
	if record.Buckets == 1 && spec.Routing.Buckets > 1 && len(spec.Shards) == 1 {
		n.warn("its one bucket has yet to be split as routing says", "once the nodes have this file, "+rerun+", with PGOPTIONS='-c freshet.nodes_ready=on'")
	}
	if owner := lead.server.BlindOwner; owner != "" && record.Quorum {
		n.fault("role "+owner+", which ran the set-up, cannot see whether the replicas hold the log, so writers get no tokens",
			"on the primary: GRANT pg_read_all_stats TO "+owner)
	}
	if lead.server.ViaRoot {
		n.warn("the publication has publish_via_partition_root on, so each write to a partitioned table costs a fill",
			rerun+", as a role that may create event triggers; if event trigger freshet is disabled, first ALTER EVENT TRIGGER freshet ENABLE ALWAYS")
	}
	if record.Quorum != (spec.Shards[shard].Acks == config.AcksQuorum) {
		n.warn("it was set up with another value of acks, which freshet.token goes by", rerun)
	}
}

// judgeRights reports a set-up through which a role may gain the rights of the one that ran it.
func judgeRights(n notes, record *shardRecord, rerun string) {
	if problem, fix, found := strings.Cut(record.ForeignCode, "; "); found {
		n.fault("misses are refused, since "+problem, fix)
	}
	if len(record.Unmanaged) > 0 {
		n.warn("role "+record.SetUpRole+" ran the set-up, but lacks the rights of "+strings.Join(record.Unmanaged, " and ")+", so migrations of their cached tables can fail",
			"make "+record.SetUpRole+" a superuser again, or a member of each of those roles")
	}
	switch {
	case record.Format < catalog.OldestFormat: // Each table's problem says so.
	case record.Format < setup.Format:
		n.warn(setup.OldProblem, "once every node has this release, "+rerun)
	case len(record.Overprivileged) > 0:
		n.warn("schema freshet gives "+strings.Join(record.Overprivileged, " and ")+" more rights than the manual does", rerun+", which takes those back")
	}
}

func (t table) relation() sqltext.Relation { return sqltext.Relation{Schema: t.Schema, Name: t.Name} }
