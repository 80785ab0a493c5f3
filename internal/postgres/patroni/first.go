package patroni

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/wal"
)

const shardsAtOnce = 16

// Complete finds the members of each shard that has none yet. After an error, the Spec has those that were found.
func Complete(ctx context.Context, node *config.Node, spec config.Spec) (config.Spec, error) {
	spec.Shards = slices.Clone(spec.Shards)
	var group errgroup.Group
	group.SetLimit(shardsAtOnce)
	for i, shard := range spec.Shards {
		if len(shard.Members) > 0 {
			continue
		}
		group.Go(func() error {
			members, err := firstMembers(ctx, node, shard)
			if err != nil {
				return fmt.Errorf("find the members of shard %d: %w", i, err)
			}
			spec.Shards[i].Members = members
			return nil
		})
	}
	err := group.Wait()
	return spec, err
}

// firstMembers takes every member that any Patroni lists, the silent ones too. That lets a node start, but the shard
// is not served before Confirm has passed.
func firstMembers(ctx context.Context, node *config.Node, shard config.Shard) (members []config.Member, err error) {
	p := shard.Patroni
	listings, failures := listAll(ctx, node, p)
	if !slices.Contains(failures, nil) {
		return nil, failures[0]
	}
	led := false
	for _, l := range listings {
		if l.refused != nil {
			return nil, l.refused
		}
		led = led || l.leader != ""
		for _, m := range l.members {
			if !slices.ContainsFunc(members, clashesWith(m)) {
				members = append(members, m)
			} else if !slices.ContainsFunc(members, sameAs(m)) {
				return nil, fmt.Errorf("the addresses under patroni disagree about member %s; list only those of one cluster", m.Name)
			}
		}
	}
	switch {
	case !led:
		return nil, errors.New("no member has Patroni's leader key yet")
	case len(members) > config.MaxMembers:
		return nil, fmt.Errorf("there are %d, and a shard may have %d", len(members), config.MaxMembers)
	case shard.Acks == config.AcksQuorum && len(members) < 2:
		return nil, errors.New("acks: quorum needs at least 2, and Patroni lists one; add a replica")
	}
	return members, checkOneCluster(p, members, examineAll(ctx, node, members))
}

// checkOneCluster passes servers that do not answer, since none does before the set-up has made the role.
func checkOneCluster(p *config.Patroni, members []config.Member, servers []server) error {
	var system wal.SystemID
	for i, s := range servers {
		if s.err != nil {
			continue
		}
		system = cmp.Or(system, s.system)
		if err := s.checkBelongs(p, system); err != nil {
			return fmt.Errorf("member %s: %w", members[i].Name, err)
		}
	}
	return nil
}

func (s server) checkBelongs(p *config.Patroni, system wal.SystemID) error {
	switch {
	case s.err != nil:
		return s.err
	case !s.system.SameServers(system):
		return errors.New("it belongs to another database system; check the addresses under patroni")
	case p.Scope != "" && s.scope != p.Scope:
		return fmt.Errorf("its scope is %q, not %q; check the addresses under patroni", s.scope, p.Scope)
	}
	return nil
}
