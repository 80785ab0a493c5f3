package sim

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/model/flaw"
)

// formerSpec is settings of a shard that some node may still be using.
type formerSpec struct {
	config.Shard
	settings int
}

func (e entry) formerLists() (lists [][]string) {
	if flaw.On(flaw.FormerLists) {
		return nil
	}
	for _, old := range e.former {
		lists = append(lists, inService(old.Shard))
	}
	return lists
}

func inService(spec config.Shard) (servers []string) {
	for _, m := range spec.Members {
		if !m.Out {
			servers = append(servers, m.Server())
		}
	}
	return servers
}

// change alters a copy of a shard's settings.
type change func(*config.Shard)

// edit changes a shard's settings, and calls followed once no node uses the earlier ones. It reports whether etcd took the change.
func (w *World) edit(shard *pgmodel.Shard, apply change, followed func()) bool {
	next, spec := w.entries[shard.Number], w.spec.Shards[shard.Number]
	replaced := formerSpec{spec, next.settings}
	spec.Members, next.former = slices.Clone(spec.Members), append(slices.Clip(next.former), replaced)
	apply(&spec)
	apart := func(old formerSpec) bool { return !cluster.Overlap(old.Shard, spec) }
	if spec.AllOut() || slices.ContainsFunc(next.former, apart) {
		return false
	}
	w.spec.Shards = slices.Clone(w.spec.Shards)
	w.spec.Shards[shard.Number] = spec
	next.settings, next.spec = next.settings+1, spec
	if len(spec.Members) == 1 {
		shard.ListedAlone.Begin()
	}
	w.logf("etcd: shard %d's members are %v", shard.Number, inService(spec))
	w.changeEntry(shard, next)
	w.announce()
	w.Until(10*ms, func() bool {
		if slices.ContainsFunc(w.nodes, func(n *node) bool { return n.mayUse(shard, replaced.settings) }) {
			return false
		}
		e := w.entries[shard.Number]
		e.former = slices.DeleteFunc(slices.Clone(e.former), func(old formerSpec) bool { return old.settings == replaced.settings })
		w.changeEntry(shard, e)
		if len(replaced.Members) == 1 {
			shard.ListedAlone.End(w.Now())
		}
		followed()
		return true
	})
	return true
}

// mayUse reports whether the node has these settings of a shard, or earlier ones.
func (n *node) mayUse(shard *pgmodel.Shard, settings int) bool {
	p := n.process
	if p == nil {
		return false
	}
	r := p.runner(shard.Number)
	return p.settings[shard.Number] <= settings || r != nil && r.settings <= settings
}

// insist repeats an edit until etcd takes it.
func (w *World) insist(shard *pgmodel.Shard, apply change, followed func()) {
	w.Until(100*ms, func() bool { return w.edit(shard, apply, followed) })
}

func marking(m *pgmodel.Member, out bool) change {
	return func(spec *config.Shard) {
		spec.Members[slices.IndexFunc(spec.Members, func(listed config.Member) bool { return listed.Name == m.Name })].Out = out
	}
}

func adding(m *pgmodel.Member) change {
	return func(spec *config.Shard) { spec.Members = append(spec.Members, m.Spec()) }
}

func removing(m *pgmodel.Member) change {
	return func(spec *config.Shard) {
		spec.Members = slices.DeleteFunc(spec.Members, func(listed config.Member) bool { return listed.Name == m.Name })
	}
}

// redeclare switches between the two settings of acks, on a shard for which both are true.
func (w *World) redeclare(shard *pgmodel.Shard) {
	acks := config.AcksQuorum
	if w.spec.Shards[shard.Number].Acks == acks {
		acks = config.AcksPrimary
	}
	if shard.Kind == pgmodel.Undeclared {
		w.insist(shard, func(spec *config.Shard) { spec.Acks = acks }, w.begin("shard %d is given acks: %s", shard.Number, acks))
	}
}

// markOut takes a replica or a deposed primary out of service by a mark, and reports whether it did.
func (w *World) markOut(m *pgmodel.Member, d time.Duration) bool {
	return m != m.Shard().Primary && w.withdraw(m, d, "marked out", marking(m, true), marking(m, false))
}

// unlist does the same by removing it from the list.
func (w *World) unlist(m *pgmodel.Member, d time.Duration) bool {
	return m != m.Shard().Primary && w.withdraw(m, d, "not listed", removing(m), adding(m))
}

// disown removes the named primary from the list, by mistake. Only the record then tells that no other may take its place.
// A mark would be the operator's word that it is not the primary, which the tier believes.
func (w *World) disown(shard *pgmodel.Shard, d time.Duration) {
	m, record := shard.Primary, w.entries[shard.Number].record
	if w.forgetful || !m.Sealed() || record.Server != m.Name || record.Seal == 0 || w.spec.Shards[shard.Number].Acks == config.AcksQuorum {
		return
	}
	w.misled = true
	w.withdraw(m, d, "the primary, and not listed", removing(m), adding(m))
}

// withdraw takes a member out of service. It counts as such until every node has heard that it is back.
func (w *World) withdraw(m *pgmodel.Member, d time.Duration, how string, out, in change) bool {
	if m.Barred() || w.setup.Endpoint || !w.edit(m.Shard(), out, func() {}) {
		return false
	}
	m.Bar()
	w.enlist(m, d, how, in)
	return true
}

func (w *World) enlist(m *pgmodel.Member, d time.Duration, how string, in change) {
	end := w.begin("%s is %s", m.Name, how)
	w.After(d, func() {
		w.insist(m.Shard(), in, func() {
			m.Unbar()
			end()
		})
	})
}

// addReplica starts a replica, which the tier is told of only after d.
func (w *World) addReplica(shard *pgmodel.Shard, d time.Duration) *pgmodel.Member {
	m := shard.AddReplica()
	m.Bar()
	w.enlist(m, d, "new, and not listed", adding(m))
	return m
}
