package node

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
)

// advised is the node's last advice, and the plan that it is about.
type advised struct {
	placement.Advice
	plan placement.Plan
}

// reviewRoom is a chore. It tells the cluster how many copies this node has room for.
func (n *node) reviewRoom(m *placement.Map) {
	advice := n.cache.ReviewRoom(clock.Now(), m)
	n.advice.Store(&advised{advice, m.Plan})
	n.cluster.Advise(m.Plan.Now, advice)
}

func (n *node) servesPlainClients() bool { return n.cluster.View().ServesPlainClients() }

func (n *node) reportCopies(report *admin.Report) {
	view := n.cluster.View()
	report.Copies, report.AutoCopies = view.Map.Copies(), view.AutoCopies
	report.CopiesThatFit = report.Copies
	if advice := n.advice.Load(); advice != nil && advice.Short && advice.plan == view.Map.Plan {
		report.CopiesThatFit--
		if advice.Fewer != 0 {
			report.CopiesThatFit = min(report.CopiesThatFit, int(advice.Fewer))
		}
	}
}
