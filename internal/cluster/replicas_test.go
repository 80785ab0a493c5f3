package cluster

import "testing"

func TestTheClusterRemembersThatAShardHadAReplica(t *testing.T) {
	const lone = "tables: [trips]\nshards:\n  - members: [\"postgres://u:hunter2@a/app\"]\n"
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	w.settle(a, b)
	b.agent.mu.Lock() // so that it cannot say that it follows the change
	err := reload(a, w.config("a", w.addr(), lone))
	got := a.View().Replicas[0]
	b.agent.mu.Unlock()
	if must(t, err); got != ReplicasInUse {
		t.Errorf("just after the removal, the view has %d", got)
	}
	eventually(t, "no node uses the replica", func() bool {
		a.Following(a.View())
		b.Following(b.View())
		return a.View().Replicas[0] == ReplicasRemoved
	})

	later := lone + "origin_limit: 500\n"
	must(t, reload(a, w.config("a", w.addr(), later)))
	if got := w.joinWith("c", w.addr(), later).View().Replicas[0]; got != ReplicasRemoved {
		t.Errorf("after another change, a new node's view has %d", got)
	}
}
