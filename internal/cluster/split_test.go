package cluster

import "testing"

// A node claims its name before it offers its file. Two that start together must not keep each other out.
func TestANodeThatIsStillStartingDoesNotKeepTheRoutingFromChanging(t *testing.T) {
	w := newWorld(t)
	a := w.joinWith("a", w.addr(), store+"routing: {buckets: 4}\n")
	claim := put(aliveKey("c"), aliveRecord{Process: "starting"})
	_, err := w.client.Put(t.Context(), "/freshet/"+claim.key, string(claim.value))
	must(t, err)
	must(t, a.Leave(t.Context()))
	if got := w.joinWith("b", w.addr(), store+"routing: {buckets: 8}\n").View().Spec.Routing.Buckets; got != 8 {
		t.Errorf("%d buckets", got)
	}
}
