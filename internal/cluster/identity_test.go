package cluster

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestAMarkOutlastsTheShiftOfDefaultNames(t *testing.T) {
	const a, b, c = `"postgres://u@a/app"`, `"postgres://u@b/app"`, `"postgres://u@c/app"`
	file := func(members string) string { return "tables: [trips]\nshards: [{members: [" + members + "]}]\n" }
	w := newWorld(t)
	node := w.joinWith("n", w.addr(), file(a+", "+b+", "+c))
	must(t, node.MarkOut(t.Context(), 0, "s0m2", true))
	must(t, reload(node, w.config("n", w.addr(), file(a+", "+c))))
	if members := node.View().Spec.Shards[0].Members; members[0].Out || !members[1].Out {
		t.Fatalf("once the second member is removed, the others are %+v", members)
	}
	must(t, node.MarkOut(t.Context(), 0, "s0m1", false))
	if member := node.View().Spec.Shards[0].Members[1]; member.Out {
		t.Errorf("marked in under its new name, the member is %+v", member)
	}
}

func TestNobodySpendsInAnotherDatabaseWhileANodeHasTheOldOne(t *testing.T) {
	file := func(database string) string {
		return "tables: [trips]\nshards: [{members: ['postgres://u@a/" + database + "', 'postgres://u@b/" + database + "']}]\n"
	}
	w := newWorld(t)
	first, second := w.joinWith("a", w.addr(), file("app")), w.joinWith("b", w.addr(), file("app"))
	second.Following(second.View())
	must(t, reload(first, w.config("a", w.addr(), file("saved"))))
	if caution := first.View().Cautions[0]; caution != Withheld {
		t.Errorf("the caution is %d, though the two nodes' keepers take their locks in different databases", caution)
	}
	eventually(t, "the limit may be spent again", func() bool {
		second.Following(second.View())
		return first.View().Cautions == nil
	})
}

func TestAClusterKeepsItsIdentityThroughARestartAndHasItsOwn(t *testing.T) {
	w := newWorld(t)
	first := w.join("a")
	id := first.View().Cluster.ID
	must(t, first.Leave(t.Context()))
	first.Close()
	if again := w.join("b").View().Cluster.ID; again != id || id == 0 {
		t.Errorf("it was %d, and is %d", id, again)
	}
	other := w.joinWith("b", w.addr(), store+"etcd: {prefix: /other, endpoints: ['http://"+w.addr()+"']}\n")
	if other.View().Cluster.ID == id {
		t.Error("another cluster, whose file lists the same URLs, has it too")
	}
}

func TestAKnownNameDoesNotLetAnotherClustersFileIn(t *testing.T) {
	w := newWorld(t)
	running, stopped := w.join("a"), w.join("b")
	must(t, stopped.Leave(t.Context()))
	stopped.Close()
	_, err := w.tryJoin(t.Context(), w.config("b", w.addr(), strings.ReplaceAll(store, "/app", "/staging")))
	if !errors.Is(err, ErrOtherCluster) {
		t.Errorf("got %v, and the cluster caches %+v", err, running.View().Spec.Shards)
	}
}

func TestAKnownNameDoesNotLetAnotherClustersFileInWhileAllNodesAreStopped(t *testing.T) {
	w := newWorld(t)
	stopped := w.join("a")
	must(t, stopped.Leave(t.Context()))
	stopped.Close()
	moved := strings.ReplaceAll(store, "/app", "/staging")
	if _, err := w.tryJoin(t.Context(), w.config("a", w.addr(), moved+"peer: 127.0.0.2:7600\n")); !errors.Is(err, ErrOtherCluster) {
		t.Fatalf("a node at another address got %v", err)
	}
	if got := w.joinWith("a", w.addr(), moved).View().Spec.Shards[0].Members[0].Database(); got != "staging" {
		t.Errorf("after the node's own file was edited, the database is %s", got)
	}
}

func TestAMarkOutlastsAChangeOfItsMembersUserOrOptions(t *testing.T) {
	file := func(user, options, last string) string {
		return fmt.Sprintf("tables: [trips]\nshards: [{members: ['postgres://%[1]s@a/app%[2]s', 'postgres://%[1]s@b/app%[2]s', 'postgres://%[1]s@%[3]s/app%[2]s']}]\n", user, options, last)
	}
	w := newWorld(t)
	node := w.joinWith("n", w.addr(), file("u", "", "c"))
	must(t, node.MarkOut(t.Context(), 0, "s0m2", true))
	for _, step := range []struct {
		file string
		out  bool
	}{{file("v", "", "c"), true}, {file("v", "?connect_timeout=5", "c"), true}, {file("v", "?connect_timeout=5", "spare"), false}} {
		must(t, reload(node, w.config("n", w.addr(), step.file)))
		if member := node.View().Spec.Shards[0].Members[2]; member.Out != step.out {
			t.Fatalf("the member is %+v", member)
		}
	}
}
