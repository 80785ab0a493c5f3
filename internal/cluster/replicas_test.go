package cluster

import "testing"

func TestARemovedReplicaStaysInAFormerListWhileAKeeperMayReadIt(t *testing.T) {
	const lone = "tables: [trips]\nshards:\n  - members: [\"postgres://u:hunter2@a/app\"]\n"
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	w.settle(a, b)
	b.agent.mu.Lock() // so that it cannot say that it follows the change
	err := reload(a, w.config("a", w.addr(), lone))
	got := a.View().FormerLists[0]
	b.agent.mu.Unlock()
	if must(t, err); len(got) != 1 || len(got[0]) < 2 {
		t.Errorf("just after the removal, the former lists are %v", got)
	}
	eventually(t, "no node uses the replica", func() bool {
		a.Following(a.View())
		b.Following(b.View())
		return len(a.View().FormerLists[0]) == 0
	})
}

func TestSettingsThatListShrunkShardsStillOpen(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	stored := struct {
		specRecord
		Shrunk []int `json:"shrunk"`
	}{specRecord{Spec: a.View().Spec}, []int{0}}
	must(t, a.write(t.Context(), nil, put(specKey, stored)))
	w.settle(a, w.join("b"))
}
