package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/model/placement"
)

// choice is what the nodes have made of `copies: auto`. It has a key of its own, since a node of release 0.5 stops at an unknown field of the Spec.
type choice struct {
	// Default says that auto applies unless the file names another setting. It is set when a cluster is founded.
	Default bool `json:"default,omitempty"`
	// Copies is the last number that was chosen. It is zero in a cluster that was founded under another setting, until the nodes first change it.
	Copies placement.Copies `json:"copies,omitempty"`
}

// copiesSetting is the setting in force. A node of release 0.5 would go by the Spec alone, so while there is one, all do.
func (r *records) copiesSetting() placement.Copies {
	if r.spec == nil {
		return placement.Pair
	}
	auto := r.choice.Default
	for _, node := range r.nodes {
		auto = auto && node.Chooses
	}
	if r.spec.Copies == 0 && auto {
		return placement.Auto
	}
	return cmp.Or(r.spec.Copies, r.defaultCopies, placement.Pair)
}

// ServesPlainClients reports whether a node must forward what it lacks for a client that is not in cluster mode.
// Such a client works under `copies: auto` and under `all`, and so must on the way from one to the other.
func (v *View) ServesPlainClients() bool {
	plan := v.Map.Plan
	return v.AutoCopies || (plan.Target == placement.All && plan.Now != plan.Target)
}

// checkReadable refuses `copies: auto` while another node is of release 0.5. That would ignore the whole Spec, and every later one.
func (r *records) checkReadable(setting placement.Copies, self placement.NodeID) error {
	for _, node := range r.nodes {
		if setting == placement.Auto && !node.Chooses && node.ID != self {
			return fmt.Errorf("%w: node %s is of release 0.5, which cannot read copies: auto; upgrade every node first", ErrInvalid, node.ID)
		}
	}
	return nil
}

// plan keeps the former number of copies in force until every serving node is warm for the new one.
// Otherwise clients would be sent to holders that have yet to copy their keys, and the origin would pay.
func (r *records) plan() placement.Plan {
	target := r.copiesSetting()
	if target == placement.Auto {
		target = cmp.Or(r.choice.Copies, r.fewestWarm(0), placement.All)
	}
	return placement.Plan{Now: cmp.Or(r.fewestWarm(target), target), Target: target}
}

// fewestWarm returns the fewest copies that a serving node is warm for, but for one number. It returns zero if there are none.
func (r *records) fewestWarm(except placement.Copies) (fewest placement.Copies) {
	for _, node := range r.nodes {
		warmFor := cmp.Or(node.Copies, placement.Pair)
		if node.State != placement.Joining && warmFor != except {
			fewest = min(warmFor, cmp.Or(fewest, warmFor))
		}
	}
	return fewest
}

// advice is a node's, and the copies that it is about.
type advice struct {
	Under placement.Copies `json:"under"`
	placement.Advice
}

// Advise announces what this node has room for, if the copies are the nodes' to choose. It does not block, and costs little to repeat.
func (c *Cluster) Advise(under placement.Copies, given placement.Advice) {
	var next advice
	if c.View().AutoCopies && (given.Fewer != 0 || given.More != 0) {
		next = advice{under, placement.Advice{Fewer: given.Fewer, More: given.More}}
	}
	c.amend(func(r *nodeRecord) { r.Advice = next })
}

// nextChoice returns what choice.Copies should be.
func (r *records) nextChoice() placement.Copies {
	if r.copiesSetting() != placement.Auto {
		return r.choice.Copies
	}
	plan := r.plan()
	var all []placement.Advice
	for _, node := range r.nodes {
		if node.Advice.Under != plan.Now {
			node.Advice = advice{}
		}
		all = append(all, node.Advice.Advice)
	}
	if next := placement.Choose(plan.Now, all); plan.Now == plan.Target && next != plan.Now {
		return next
	}
	return r.choice.Copies
}

// chooseCopies is a chore that any node could do.
func (a *agent) chooseCopies(ctx context.Context) error {
	var was, next choice
	var revision int64
	a.state.read(func(r *records) {
		was, next, revision = r.choice, choice{r.choice.Default, r.nextChoice()}, r.revisions[copiesKey]
	})
	if next == was {
		a.choiceOverdue = 0
		return nil
	}
	if a.choiceOverdue++; a.choiceOverdue <= a.patience() {
		return nil
	}
	err := a.commit(ctx, []clientv3.Cmp{a.unchanged(copiesKey, revision)}, put(copiesKey, next))
	if errors.Is(err, errRaced) {
		return nil
	}
	if err == nil {
		a.log.Info("changing the number of copies, to suit the nodes' memory", "copies", next.Copies)
	}
	return err
}
