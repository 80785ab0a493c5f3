package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
)

// settledKeepers returns the first shard's, once those nodes have let go of it that kept it while the rest were joining.
func (c *tier) settledKeepers() (keepers []placement.NodeID) {
	c.Helper()
	c.awaitStatus(func(status admin.Status) error {
		keepers = status.Shards[0].Keepers
		return complain(len(keepers) == placement.Owners, "the keepers are %v", keepers)
	})
	for _, m := range c.shards[0].Members {
		c.shards[0].await(m, fmt.Sprintf(`SELECT NOT EXISTS (SELECT FROM pg_stat_activity
			WHERE application_name ~ '^freshet:n' AND application_name !~ '^freshet:(%s|%s):')`, keepers[0], keepers[1]))
	}
	return keepers
}

func TestFewNodesConnectToAServerThatIsUnlistedWhileItsKeepersAreSilent(t *testing.T) {
	t.Parallel()
	l := async
	l.nodes = 7
	c := deploy(t, l)
	s, usual := c.shards[0], c.settledKeepers()
	keeps := func(n *node) bool { return slices.Contains(usual, placement.NodeID(n.name)) }
	all := c.nodes
	c.nodes = slices.DeleteFunc(slices.Clone(all), keeps)
	for _, n := range all {
		if keeps(n) {
			n.Kill()
		}
	}
	c.relist(s.listed[:2]...)

	connected := map[string]bool{}
	eventually(t, func() error {
		names := strings.Fields(pgtest.Value[string](t, s.Members[2],
			"SELECT coalesce(string_agg(split_part(application_name, ':', 2), ' '), '') FROM pg_stat_activity WHERE application_name ~ '^freshet:n'"))
		for _, name := range names {
			connected[name] = true
		}
		return complain(len(connected) > 0 && len(names) == 0, "the notices have yet to come and go: %v are connected", names)
	})
	check(t, complain(len(connected) <= placement.MostKeepers, "these nodes connected: %v", connected))
}
