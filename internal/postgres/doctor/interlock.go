package doctor

import (
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	writesFail = "writes to cached tables would fail"
	allAwaited = "so reads stop if any member is silent"
	// neededReserved lets a guard go on filling, and a keeper start a stream, while held writers use up max_connections.
	neededReserved = 10
)

// judgeInterlock shows ahead of time what would hold up a failover. Rerun is the advice to run the set-up.
func judgeInterlock(n notes, shard config.Shard, lead *member, probed []*member, rerun string) {
	shown := lead.sample.Interlock
	judgeAdmission(n, lead)
	switch {
	case !shard.Interlock.On() && shown.Seal != 0:
		n.warn("the file has interlock: off, but the database still holds writes after a promotion", rerun)
	case !shard.Interlock.On():
	case shown.Seal != 0:
		judgeLeaks(n, lead)
		judgeDiskMark(n, lead)
		for _, m := range probed {
			judgeReserved(n, m, mayFailOver(shard, lead))
			if !m.sample.Primary && m.sample.History.Equal(lead.sample.History) && m.sample.Interlock.Seal != shown.Seal {
				n.warn("member "+m.Name+" has not replayed the latest set-up, so reads stop if it is silent", "let it catch up")
			}
		}
	case !slices.ContainsFunc(lead.sample.Catalog.Tables, func(t origin.Table) bool { return t.Problem != "" }):
		n.warn("a trigger of the interlock is missing or disabled, as on a new partition, "+allAwaited, rerun)
	}
}

// judgeAdmission reports a primary whose writes still depend on a node.
func judgeAdmission(n notes, m *member) {
	timeline := m.sample.History.Timeline
	switch {
	case !m.sample.Interlock.Closed:
	case slices.Contains(m.server.Admitting, timeline):
		n.warn(fmt.Sprintf("a node admits timeline %d on %s, but only a write records that, so %s if the nodes stopped", timeline, m.Name, writesFail),
			"on "+m.Name+": SELECT freshet.admit()")
	default:
		n.fault(fmt.Sprintf("no node has admitted timeline %d on %s, so writes to cached tables fail", timeline, m.Name),
			"start a node, or if one runs, see freshet status; only if this is a side copy, or no node serves the shard from another primary, "+
				"on "+m.Name+": SELECT freshet.admit()")
	}
}

func judgeLeaks(n notes, lead *member) {
	switch {
	case !lead.sample.Interlock.Leaky:
	case lead.server.Prepared > 0:
		n.warn(fmt.Sprintf("%s has %s, which a promoted replica could commit unadmitted, %s", lead.Name, plural(lead.server.Prepared, "prepared transaction"), allAwaited),
			"finish those in pg_prepared_xacts")
	default:
		n.warn(lead.Name+" has a later timeline on record as admitted than its own, "+allAwaited, "on "+lead.Name+": SELECT freshet.admit()")
	}
}

// judgeDiskMark reports a primary that could not admit itself. A managed service allows no mark, and is not nagged.
func judgeDiskMark(n notes, lead *member) {
	problem := lead.Name + " has no mark of its admission on its disk, so if it is restarted through a promotion, as Patroni does after a crash, its writes wait for a node"
	switch {
	case lead.sample.Interlock.Closed:
	case lead.record.MarkBehind:
		n.warn(lead.Name+" has had no write since it was restarted through a promotion, so after another crash its writes may wait for a node",
			"on "+lead.Name+", as a superuser: SELECT freshet.admit(); deploy/freshet-callback does that by itself")
	case !lead.record.Unmarked:
	case lead.record.MayMark:
		n.warn(problem, "on "+lead.Name+", as a superuser: SELECT freshet.admit()")
	case lead.server.Patroni:
		n.warn(problem, "install deploy/freshet-callback, since only a set-up that a superuser owns can write a mark")
	}
}

// mayFailOver is false for a lone server, which needs an admission only after a restore.
// A set-up that no superuser owns suggests a managed service, whose standby may not show.
func mayFailOver(shard config.Shard, lead *member) bool {
	return len(shard.Members) > 1 || len(lead.server.Standbys) > 0 || lead.server.Patroni || !lead.record.MayMark
}

// judgeReserved checks that held writers cannot shut the fills out. Probes, and so admission, use WAL senders.
func judgeReserved(n notes, m *member, required bool) {
	s, note := m.server, n.warn
	if required {
		note = n.fault
	}
	switch {
	case s.Superuser:
	case s.Settings["reserved_connections"] == "0":
		fix := "on " + m.Name + ": " + s.setAndRestart("reserved_connections", fmt.Sprint(neededReserved))
		if s.Patroni {
			fix += "; an old Patroni, such as 3.0.2, drops that setting, so there put it in postgresql.base.conf"
		}
		note("member "+m.Name+" reserves no connections, so writers that wait for its admission could use them all, and misses would fail", fix)
	case s.Settings["reserved_connections"] != "" && !s.MayUseReserved && !s.Replica:
		note("role "+s.Role+" may not use reserved connections, so writers that wait for an admission could use all others, and misses would fail",
			"on the primary: GRANT pg_use_reserved_connections TO "+s.Role)
	}
}

// judgeConfinement reports the tables of which a shard may have other shards' rows.
func judgeConfinement(n notes, spec config.Spec, lead *member, rerun string) {
	for i, t := range lead.sample.Catalog.Tables {
		configured := spec.Tables[i]
		needed := len(spec.Shards) > 1 && configured.Reference == nil && configured.Interlock.On()
		if needed && t.Problem == "" && !t.Confined {
			n.fault("it may take rows of table "+t.Name+" that belong on other shards, so that table's absences are refused", rerun)
		}
	}
}

// judgeListings reports the tables whose new partition had to be left out of the publication.
func judgeListings(n notes, lead *member) {
	for _, t := range lead.sample.Catalog.Tables {
		if t.Unlisted {
			n.warn("table "+t.Name+" gained a partition beside a long migration, and is read from the database until that is published",
				"on the primary, once that migration has ended: SELECT freshet.publish()")
		}
	}
}

// NoteRecords adds what etcd's records of the primaries, by shard, would hold up.
func (r *Report) NoteRecords(records []protocol.Record) {
	for shard, record := range records {
		n := r.at(fmt.Sprint("shard ", shard))
		if record.Doubted {
			n.warn("etcd may have been restored, so its record of the primary is in doubt, and a failover's writes could wait",
				"let a node reach every member in service, or run freshet promoted for the primary")
		}
		for _, rival := range record.Rivals {
			n.fault("the server at "+rival+" has shown writes on another history than the primary's, so reads are refused",
				chooseASide+"; if it does not answer again, run freshet promoted for the primary")
		}
	}
}
