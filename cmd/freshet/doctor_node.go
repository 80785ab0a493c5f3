package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/postgres/doctor"
)

// lastingRefusal is longer than a node takes to start, or to follow a failover.
const lastingRefusal = 5 * time.Second

// nodeView is what the node that a file describes says. It is empty unless that node runs.
type nodeView struct{ admin.Status }

func askNode(ctx context.Context, path string) nodeView {
	cfg, err := config.Load(path)
	if err != nil {
		return nodeView{} // The file is shared, and names no node.
	}
	client := admin.Client{Addrs: []string{cfg.HTTPAdvertise}, Secrets: cfg.Auth.Admin, TLS: cfg.TLS}
	replies, _ := client.Status(ctx) // The store is checked before any node runs, too.
	for _, reply := range replies {
		if reply.Value != nil && string(reply.Value.Node) == cfg.Name && len(reply.Value.Differences) == 0 {
			return nodeView{*reply.Value}
		}
	}
	return nodeView{}
}

// marked adds the node's marks to a Spec. Without etcd they are nowhere else.
func (v nodeView) marked(spec config.Spec) config.Spec {
	spec.Shards = slices.Clone(spec.Shards)
	for i := range min(len(v.Shards), len(spec.Shards)) {
		members := slices.Clone(spec.Shards[i].Members)
		for j, m := range members {
			isMarked := func(seen admin.MemberStatus) bool { return seen.Name == m.Name && seen.Out }
			members[j].Out = m.Out || slices.ContainsFunc(v.Shards[i].Members, isMarked)
		}
		spec.Shards[i].Members = members
	}
	return spec
}

// refusals has a fault for each shard that the node cannot serve. The cause may lie in the past, which no server shows.
func (v nodeView) refusals() (findings []doctor.Finding) {
	for _, shard := range v.Shards {
		if shard.Unproven && shard.HorizonAge > lastingRefusal {
			findings = append(findings, doctor.Finding{Severity: doctor.Fault, Where: fmt.Sprint("shard ", shard.Shard),
				Problem: "its servers show no fault, but the node refuses all its reads", Fix: "run freshet status, which names the cause"})
		}
	}
	return findings
}

// memory has a warning for each thing that the node finds wrong with its memory or the copies.
func (v nodeView) memory() (findings []doctor.Finding) {
	for _, f := range v.MemoryFindings() {
		findings = append(findings, doctor.Finding{Severity: doctor.Warning, Where: f.Subject, Problem: f.Problem, Fix: f.Remedy})
	}
	return findings
}
