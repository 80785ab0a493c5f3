package patroni

import (
	"context"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/protocol"
)

// The record knows a server by its address, and Patroni by its name:
//
//  1. The primary's pod returns at a new address, and keeps the leader key.
//  2. The callback orders it by its name, which still stands for the old address.
//  3. The new address is listed. To the keepers that is a server which never followed the primary.

// vacatedName is what an address is listed as once its member has left it.
func vacatedName(m config.Member) string { return fmt.Sprintf("%.63s", m.Server()) }

// leftOnRecord reports whether the record names a member's address, and no server of the shard answers there.
func (c comparison) leftOnRecord(i int) bool {
	return c.shard.Members[i].Server() == c.record.Server && c.checkGone(i) == nil
}

// MovedLeader returns the member to order as the primary in place of an address that has been vacated, if there is one.
// It takes Patroni's word on the same terms as the callback does for a server that has started.
func MovedLeader(ctx context.Context, node *config.Node, shard config.Shard, record protocol.Record) (name string, err error) {
	vacated := func(m config.Member) bool { return m.Server() == record.Server && m.Name == vacatedName(m) }
	if !record.Believed() || !slices.ContainsFunc(shard.Members, vacated) {
		return "", nil
	}
	c := comparison{shard: shard, record: record, known: examineAll(ctx, node, shard.Members)}
	if name = c.heir(); name == "" {
		return "", nil
	}
	return name, CheckLeader(ctx, node, shard.Patroni, name)
}

// heir names the only member that answers as a primary, if the one on record is silent and its timeline is no later.
func (c comparison) heir() (name string) {
	for i, s := range c.known {
		switch m := c.shard.Members[i]; {
		case m.Server() == c.record.Server && c.checkGone(i) != nil:
			return ""
		case !s.primary || s.checkBelongs(c.shard.Patroni, c.system()) != nil:
		case slices.ContainsFunc(c.record.Rivals, func(rival string) bool { return rival != m.Server() }): // Its own writes make it one.
			return ""
		case name != "", m.Out, s.timeline < c.record.History.Timeline:
			return ""
		default:
			name = m.Name
		}
	}
	return name
}
