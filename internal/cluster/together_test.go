package cluster

import (
	"strings"
	"testing"
)

func TestNodesThatStartTogetherEnterServiceInOneRevision(t *testing.T) {
	w := newWorld(t)
	nodes := []*Cluster{w.join("a"), w.join("b"), w.join("c")}
	for _, c := range nodes {
		awaitMembers(t, c, "a:joining b:joining c:joining")
	}
	for _, c := range nodes {
		c.Warm(c.View().Map.Target)
	}
	awaitMembers(t, nodes[0], "a:active b:active c:active")
	nodes[0].state.read(func(r *records) {
		if a, b, c := r.revisions[nodeKey("a")], r.revisions[nodeKey("b")], r.revisions[nodeKey("c")]; a != b || b != c {
			t.Errorf("they turned active at revisions %d, %d and %d", a, b, c)
		}
	})
}

func TestANodeThatStaysColdHoldsTheOthersUpOnlyForAWhile(t *testing.T) {
	w := newWorld(t)
	a, _ := w.join("a"), w.join("b")
	awaitMembers(t, a, "a:joining b:joining")
	a.Warm(a.View().Map.Target)
	awaitMembers(t, a, "a:active b:joining")
}

func TestTheLastNodesWaitForEachOthersSaves(t *testing.T) {
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	w.settle(a, b)
	a.BeginLeaving()
	b.BeginLeaving()
	awaitMembers(t, a, "a:leaving b:leaving")
	left := make(chan error, 1)
	go func() { left <- a.Leave(t.Context()) }()
	var mayGo bool
	eventually(t, "a has saved", func() (saved bool) {
		a.state.read(func(r *records) { saved, mayGo = !r.nodes["a"].Saving, a.handedOver(r) })
		return saved
	})
	if mayGo || !strings.Contains(members(a), "a:leaving") {
		t.Errorf("a may go while b is saving; the members are %q", members(a))
	}
	must(t, b.Leave(t.Context()))
	must(t, <-left)
}

func TestALeavingNodeStaysUntilADeadOneIsRemoved(t *testing.T) {
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	w.settle(a, b)
	b.Close()
	w.silent.Store(b.self, true)
	must(t, a.Leave(t.Context()))
	if left := members(w.join("c")); left != "c:joining" {
		t.Errorf("the next node to start finds %q", left)
	}
}
