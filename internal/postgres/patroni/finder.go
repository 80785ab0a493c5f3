package patroni

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/protocol"
)

// leastOmissions is how many answers in a row must lack a member before it may be removed, unless there are more addresses to ask.
const leastOmissions = 3

// Finder follows one shard's members. The zero value is ready. It is not safe for concurrent use.
type Finder struct {
	turn int
	// omissions counts, by server, the answers in a row that have lacked a member.
	omissions map[string]int
	// dropped has the last servers that Patroni has stopped listing.
	dropped config.Shard
}

// Next asks Patroni, and returns the shard's members after one change. If there is none to make it returns
// nil, with an error if one is held up. It connects to no server while Patroni agrees with the list.
func (f *Finder) Next(ctx context.Context, node *config.Node, shard config.Shard, record protocol.Record) ([]config.Member, error) {
	l, strange := f.ask(ctx, node, shard)
	if strange != nil && (!f.dropped.SharesServer(l.members) || record.History.System == 0) {
		return nil, strange
	}
	c := comparison{shard: shard, record: record, leader: l.leader}
	omissions := map[string]int{}
	for i, m := range shard.Members {
		if !slices.ContainsFunc(l.members, m.SameServer) {
			omissions[m.Server()] = f.omissions[m.Server()] + 1
		}
		if omissions[m.Server()] >= max(leastOmissions, len(shard.Patroni.APIs)) {
			c.omitted = append(c.omitted, i)
			dropped := append(slices.DeleteFunc(f.dropped.Members, m.SameServer), m)
			f.dropped.Members = dropped[max(0, len(dropped)-config.MaxMembers):]
		}
	}
	f.omissions = omissions
	c.newcomers = slices.DeleteFunc(slices.Clone(l.members), func(m config.Member) bool {
		return slices.ContainsFunc(shard.Members, sameAs(m)) || slices.Contains(l.building, m.Name)
	})
	if len(c.newcomers)+len(c.omitted) == 0 {
		if next := l.rezoned(shard.Members); next != nil {
			return next, nil
		}
		return nil, cmp.Or(strange, l.refused)
	}
	servers := examineAll(ctx, node, slices.Concat(shard.Members, c.newcomers))
	c.known, c.arriving = servers[:len(shard.Members)], servers[len(shard.Members):]
	// Once every listed server is silent, a former member may be all that is left of the shard. To list it does not name it as the primary.
	if strange != nil && slices.ContainsFunc(c.known, func(s server) bool { return s.err == nil }) {
		return nil, strange
	}
	next, err := c.step()
	if next != nil {
		return next, nil
	}
	return nil, cmp.Or(strange, l.refused, err)
}

// ask returns the first answer that is about this shard. One that lists none of its servers may be about
// a restored copy, which nothing else tells from the shard. If there is no other, it is returned with an error.
func (f *Finder) ask(ctx context.Context, node *config.Node, shard config.Shard) (strange listing, failure error) {
	f.turn++
	for _, api := range addresses(shard, node.Patroni, f.turn) {
		l, err := list(ctx, shard.Patroni, node.Patroni, api)
		if err == nil && !shard.SharesServer(l.members) {
			strange = l
			err = cmp.Or(l.refused, fmt.Errorf("the Patroni at %s lists none of the shard's servers; correct that address, or if they have all moved, list them once under members", api))
		}
		if err == nil {
			return l, nil
		}
		failure = cmp.Or(failure, err)
	}
	return strange, failure
}
