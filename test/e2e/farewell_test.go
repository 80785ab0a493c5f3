package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
)

func TestFewNodesConnectToAServerThatIsUnlistedWhileItsKeepersAreSilent(t *testing.T) {
	t.Parallel()
	l := async
	l.nodes = 7
	c := deploy(t, l)
	c.awaitFresh()
	var status admin.Status
	check(t, c.nodes[0].fetch("/v1/status", &status))
	s, usual := c.shards[0], status.Shards[0].Keepers[:placement.Owners]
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
