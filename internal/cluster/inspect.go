package cluster

import (
	"cmp"
	"context"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/protocol"
)

// Inspection is how a node's file stands to its cluster.
type Inspection struct {
	// Differences is empty if there is no cluster yet.
	Differences []config.Difference
	// Marked is the file's Spec, with the members that the cluster has learned from Patroni, and those that operators have marked out.
	Marked config.Spec
	// Alarm says that etcd takes no writes, and ends with the fix.
	Alarm error
	// Records has each shard's, if there is a cluster.
	Records []protocol.Record
}

// Inspect reaches etcd as a node would, if the file names one, and changes nothing. Marked is set even after an error.
func Inspect(ctx context.Context, cfg *config.Node) (Inspection, error) {
	found := Inspection{Marked: cfg.Spec}
	if cfg.Etcd == nil {
		return found, nil
	}
	client, reply, err := open(ctx, cfg.Etcd)
	if err != nil {
		return found, err
	}
	defer client.Close()
	if full, _ := isFull(ctx, client); full {
		found.Alarm = errFull
	}
	s := newState(nil)
	r, err := &s.records, s.reset(0, changesOf(cfg.Etcd.Prefix+"/", reply))
	if err != nil || r.spec == nil {
		return found, err
	}
	found.Differences, found.Marked = cfg.Spec.Differences(*r.spec), marked(cfg.Spec.Following(*r.spec), r.marks)
	found.Records = s.view.Load().Records
	return found, cmp.Or(r.checkStore(cfg, false), r.home.problem())
}
