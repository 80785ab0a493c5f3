package patroni

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/config"
)

// Confirm fails unless a shard's list has every member that any address in the file knows. It must pass before a server is named
// in place of a record that is missing or doubted, since the answers of all listed members then show nothing:
//
//  1. D is added, promoted and admitted, and takes a write. A runs on as a primary.
//  2. The record is lost, and the list is that of a backup, or of a Patroni that has not heard of D.
//  3. Every listed member answers, and A is the only primary among them.
func Confirm(ctx context.Context, node *config.Node, shard config.Shard, named string) error {
	listings, failures := listAll(ctx, node, shard.Patroni)
	for i, l := range listings {
		if err := cmp.Or(failures[i], l.refused); err != nil {
			return err
		}
		if err := l.checkWithin(shard); err != nil {
			return fmt.Errorf("the Patroni at %s %w", shard.Patroni.APIs[i], err)
		}
	}
	if shard.Patroni.Scope == "" {
		return nil
	}
	// No server need have answered when the list was made.
	primary := slices.DeleteFunc(slices.Clone(shard.Members), func(m config.Member) bool { return m.Server() != named })
	for i, s := range examineAll(ctx, node, primary) {
		if err := s.checkBelongs(shard.Patroni, s.system); err != nil {
			return fmt.Errorf("member %s: %w", primary[i].Name, err)
		}
	}
	return nil
}

func (l listing) checkWithin(shard config.Shard) error {
	if l.leader == "" {
		return errors.New("knows of no leader")
	}
	for _, m := range l.members {
		mayLead := m.Name == l.leader || !slices.Contains(l.building, m.Name)
		if mayLead && !slices.ContainsFunc(shard.Members, m.SameServer) {
			return fmt.Errorf("lists %s at %s, which is no member yet", m.Name, m.Server())
		}
	}
	return nil
}

// CheckLeader fails unless some address in the file says that a member has the leader key, and none says otherwise.
func CheckLeader(ctx context.Context, node *config.Node, p *config.Patroni, name string) error {
	listings, failures := listAll(ctx, node, p)
	if !slices.Contains(failures, nil) {
		return failures[0]
	}
	for i, l := range listings {
		if failures[i] == nil && !(config.Member{Name: l.leader}).Named(name) {
			return fmt.Errorf("the Patroni at %s does not have %s as its leader", p.APIs[i], name)
		}
	}
	return nil
}
