package sim

import (
	"slices"

	"github.com/freshet/freshet/internal/model/placement"
)

// autoCopies stands in for what etcd has of `copies: auto`.
type autoCopies struct {
	on bool
	// advice is each node's latest on the plan in force, and warmFor the copies that it has said that it is warm for.
	advice  map[placement.NodeID]placement.Advice
	warmFor map[placement.NodeID]placement.Copies
	// chosen lists the changes.
	chosen []placement.Copies
}

func (m *membership) setCopies(setting placement.Copies) {
	if setting == placement.Auto {
		m.auto = autoCopies{on: true, advice: map[placement.NodeID]placement.Advice{}, warmFor: map[placement.NodeID]placement.Copies{}}
		setting = placement.All
	}
	m.plan = placement.Steady(setting)
}

// reviewRoom gives the process's word on the copies, and moves the plan on if that was all it awaited.
func (p *process) reviewRoom() {
	w, m := p.world, &p.world.membership
	if !m.auto.on || p.view == nil || w.quiet { // The check of recovery reads each key on the holders that it finds at first.
		return
	}
	advice := p.cache.ReviewRoom(p.now(), p.view)
	if !p.node.etcd.IsOpen() || p.view.Plan != m.plan {
		return
	}
	if p.cache.Warm() {
		m.auto.warmFor[p.node.id] = m.plan.Target
	}
	m.auto.advice[p.node.id] = advice
	if next := m.nextPlan(); next != m.plan {
		if next.Target != m.plan.Target {
			m.auto.chosen = append(m.auto.chosen, next.Target)
		}
		m.plan = next
		clear(m.auto.advice)
		w.logf("etcd: the copies are %v, and are to be %v", next.Now, next.Target)
		w.announce()
	}
}

func (m *membership) nextPlan() placement.Plan {
	plan := m.plan
	if plan.Now == plan.Target {
		var advice []placement.Advice
		for _, n := range m.nodes {
			advice = append(advice, m.auto.advice[n.ID])
		}
		return placement.Plan{Now: plan.Now, Target: placement.Choose(plan.Now, advice)}
	}
	cold := func(n placement.Node) bool {
		return n.State != placement.Joining && m.auto.warmFor[n.ID] != plan.Target
	}
	if slices.ContainsFunc(m.nodes, cold) {
		return plan
	}
	return placement.Steady(plan.Target)
}
