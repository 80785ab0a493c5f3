package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/shell"
)

// Order records the operator's word that a member is its shard's one primary.
func (c *Cluster) Order(ctx context.Context, shard keyspace.Shard, member string) error {
	return c.writeRecord(ctx, shard, ordering(shard, member))
}

// OrderFrom is Order, or returns ErrRecordChanged if the shard no longer has the standing under which the member was chosen.
func (c *Cluster) OrderFrom(ctx context.Context, shard keyspace.Shard, was Standing, member string) error {
	return c.writeRecord(ctx, shard, func(is Standing, line stamp) (storedRecord, error) {
		if !is.SameSettings(was) || !is.Record.Equal(was.Record) {
			return storedRecord{}, ErrRecordChanged
		} else if err := c.View().disputed(); err != nil {
			return storedRecord{}, err
		}
		return ordering(shard, member)(is, line)
	})
}

// ordering refuses a member that some keeper does not wait for. That one would hear all of its own members, and read no record.
func ordering(shard keyspace.Shard, name string) recordPlan {
	return func(is Standing, _ stamp) (storedRecord, error) {
		i, err := findIn(is.Spec, shard, name)
		if err != nil {
			return storedRecord{}, err
		}
		member := is.Spec.Members[i]
		omits := func(list []string) bool { return !slices.Contains(list, member.Server()) }
		switch {
		case member.Out:
			return storedRecord{}, fmt.Errorf("%w: member %s is marked out; first run: freshet member in %d %s", ErrInvalid, name, shard, shell.Word(name))
		case slices.ContainsFunc(is.FormerLists, omits):
			return storedRecord{}, fmt.Errorf("%w: some node may not know yet that member %s is in service; "+
				"try again once the nodes have been in touch with etcd for a few seconds", ErrUnsettled, name)
		}
		return beginLine(is.Record.Order(member.Server())), nil
	}
}

// OrderThroughEtcd is Cluster.Order for a program that is no node. The file must name an etcd.
func OrderThroughEtcd(ctx context.Context, cfg *config.Node, shard keyspace.Shard, member string) error {
	for {
		if err := orderThroughEtcd(ctx, cfg, shard, member); !errors.Is(err, errRaced) {
			return err
		}
	}
}

func orderThroughEtcd(ctx context.Context, cfg *config.Node, shard keyspace.Shard, member string) error {
	client, reply, err := open(ctx, cfg.Etcd)
	if err != nil {
		return err
	}
	defer client.Close()
	a, s := &agent{prefix: cfg.Etcd.Prefix + "/"}, newState(slog.Default())
	switch err := s.reset(reply.Header.Revision, changesOf(a.prefix, reply)); {
	case err != nil:
		return err
	case s.records.spec == nil:
		return fmt.Errorf("etcd has no cluster under %s; check etcd.prefix, or start a node", cfg.Etcd.Prefix)
	case !s.records.spec.SharesDatabase(cfg.Spec.Following(*s.records.spec)):
		return fmt.Errorf("%w: it caches none of the databases in this file", ErrOtherCluster)
	}
	next, read, err := s.planRecord(shard, ordering(shard, member))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	written, err := client.Txn(ctx).If(unchangedAll(a.prefix, read)...).Then(a.operations([]change{next, tally()})...).Commit()
	if err == nil && !written.Succeeded {
		return errRaced
	}
	return err
}
