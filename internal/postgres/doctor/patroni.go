package doctor

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/postgres/patroni"
)

// suggestPatroni points out a shard that Patroni runs, and that does not make use of it.
func suggestPatroni(n notes, shard config.Shard, lead *member) {
	if lead.server.Patroni && shard.Patroni == "" && len(shard.Members) > 1 {
		n.warn("Patroni runs this shard, but the tier does not read its leader key, so a failover or a stopped replica can stop all reads",
			fmt.Sprintf("if Patroni keeps its state in etcd (etcd3) and nothing else promotes, give the shard patroni: %q", lead.server.Scope))
	}
}

// ExaminePatroni checks the leader key of every shard that names one.
func (r *Report) ExaminePatroni(ctx context.Context, spec config.Spec, dial func() (*clientv3.Client, error)) {
	if !slices.ContainsFunc(spec.Shards, func(s config.Shard) bool { return s.Patroni != "" }) {
		return
	}
	const fix = "check the shard's patroni, and that patroni_etcd, or else etcd, reaches Patroni's etcd and may read its keys"
	etcd, err := dial()
	if err != nil {
		r.at("store").fault("cannot reach Patroni's etcd: "+err.Error(), fix)
		return
	}
	defer etcd.Close()
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	for number, shard := range spec.Shards {
		if shard.Patroni == "" {
			continue
		}
		n, reader := r.at(fmt.Sprintf("shard %d", number)), patroni.NewReader(shard.Patroni)
		switch reading, err := reader.Read(ctx, etcd); {
		case err != nil:
			n.fault("cannot read Patroni's leader key: "+err.Error(), fix)
		case reading.Leader != "" && !shard.InService(reading.Leader):
			n.fault(fmt.Sprintf("Patroni's leader is %q, which is not a member in service", reading.Leader), "list every member under its Patroni name")
		case reader.Paused():
			n.warn("Patroni is paused, so every member must answer", "patronictl resume")
		}
	}
}
