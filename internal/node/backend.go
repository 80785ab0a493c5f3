package node

import (
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/protocol"
)

// Ready implements admin.Backend.
func (n *node) Ready() bool {
	m := n.placement.Load()
	return n.active(m) && n.ready.Load() && n.takesClients.Load() && n.unwelcome(m) == ""
}

func (n *node) active(m *placement.Map) bool {
	i, ok := m.Index(n.id)
	return ok && m.Nodes[i].State == placement.Active
}

// Report implements admin.Backend.
func (n *node) Report() admin.Report {
	now, memory, clients := clock.Now(), n.memory.Stats(), n.edge.Stats()
	report := admin.Report{
		Entries: memory.Entries, MemoryBytes: memory.Bytes, MemoryLimit: memory.Limit, Evictions: memory.Evictions,
		Connections: clients.Connections, Watches: clients.Watches, WatchBytes: clients.WatchBytes,
		PeerDropped: n.mesh.Dropped(), Traffic: n.meter.Counts(), Unwelcome: n.unwelcome(n.placement.Load()),
	}
	n.reportCopies(&report)
	if settings := n.needRestart.Load(); settings != nil {
		report.NeedRestart = *settings
	}
	report.SavedRows, report.Copied = n.dataDir.Status(), n.cache.Copied()
	report.Compared, report.Mismatched = n.cache.Samples()
	for i, s := range n.cache.Status(now) {
		shard := admin.ShardStatus{
			Fresh: s.Fresh, HorizonAge: now.Sub(max(s.Horizon, n.started)),
			LagBytes: uint64(s.Lag), Timeline: uint32(s.Applied.Timeline), Applied: s.Applied.LSN.String(),
			Guard: s.Guard, Buckets: s.Buckets, Unproven: s.Unproven, Distrusted: s.Distrusted, Problems: s.Problems,
			Counts: admin.Counts{Reads: s.Hits + s.Waited + s.Refused, Hits: s.Hits, Refusals: s.Refused, Fills: s.Fills, Copied: s.Copies, Resets: s.Drops},
		}
		if r := n.keepers.get(keyspace.Shard(i)); r != nil {
			r.describe(&shard)
		}
		shard.Admission.Discovery = n.discovery.problem(keyspace.Shard(i))
		report.Shards = append(report.Shards, shard)
	}
	return report
}

func (r *runner) describe(shard *admin.ShardStatus) {
	status := r.status()
	shard.Spent, shard.Queued = status.Granted, status.Queued
	r.mu.Lock()
	shard.Queries = r.queries.byName()
	members := r.told.Spec.Members
	r.mu.Unlock()
	shard.Admission = admin.Admission{Problem: status.Admission, Unlisted: status.Unlisted, IdleSlot: status.IdleSlot}
	if catalog := r.catalog.Load(); catalog != nil {
		shard.Admission.OldSetUp = catalog.OldSetUp
	}
	if status.Source >= 0 {
		shard.Source = members[status.Source].Name
	}
	for i, member := range status.Members {
		shard.Members = append(shard.Members, admin.MemberStatus{Name: members[i].Name, Role: role(member), Problem: member.Problem})
	}
}

func role(member keeper.MemberStatus) admin.Role {
	switch {
	case !member.Answering:
		return admin.Unreachable
	case member.Primary:
		return admin.Primary
	}
	return admin.Replica
}

// Explain implements admin.Backend.
func (n *node) Explain(key string) cache.Explanation { return n.cache.Explain(clock.Now(), key) }

// Notify implements admin.Backend. The message may be lost, since the probes would find the change anyway.
func (n *node) Notify(shard keyspace.Shard) {
	for _, id := range n.placement.Load().Keepers(shard) {
		n.send(id, protocol.Message{Shard: shard, Notice: &protocol.Notice{}})
	}
	n.mesh.Flush()
}
