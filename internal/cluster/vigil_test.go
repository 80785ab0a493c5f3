package cluster

import "testing"

func awaitVigil(t *testing.T, c *Cluster) {
	t.Helper()
	eventually(t, "the vigil is unbroken", func() bool {
		var v vigil
		c.state.read(func(r *records) { v = r.vigil })
		unbroken, _ := c.agent.unbroken(t.Context(), v)
		return unbroken
	})
}

func requireMarkStands(t *testing.T, c *Cluster) {
	t.Helper()
	if inService(c) != "x" || c.View().Dispute != "" {
		t.Fatalf("the cluster has %s, and the dispute %q", inService(c), c.View().Dispute)
	}
}

func TestARestartOfEtcdIsNotHeldAgainstALaterMark(t *testing.T) {
	w, r, a := marking(t)
	eventually(t, "y is marked in", func() bool { return a.MarkOut(t.Context(), 0, "y", false) == nil })
	w.snapshot(r) // which restarts etcd
	awaitVigil(t, a)
	eventually(t, "y is marked out", func() bool { return a.MarkOut(t.Context(), 0, "y", true) == nil })
	a.Close()
	requireMarkStands(t, w.joinWith("a", r.addr, file("xy", 1)))
}

func TestAMarkStandsIfTheLastNodeLeavesJustAfterEtcdHasRestarted(t *testing.T) {
	w, r, a := marking(t)
	w.snapshot(r) // which restarts etcd
	eventually(t, "the node has left", func() bool { return a.Leave(t.Context()) == nil })
	a.Close()
	requireMarkStands(t, w.joinWith("a", r.addr, file("xy", 1)))
}
