package cluster

import (
	"errors"
	"strings"
	"testing"
)

func TestAnOrderNeedsNoNodeButAMemberThatEveryNodeWaitsFor(t *testing.T) {
	w := newWorld(t)
	cfg := w.config("a", w.addr(), file("xy", 1))
	order := func(member string) error { return OrderThroughEtcd(t.Context(), cfg, 0, member) }
	if err := order("x"); err == nil || !strings.Contains(err.Error(), "no cluster") {
		t.Errorf("with an empty etcd: %v", err)
	}
	a := w.joinWith("a", w.addr(), file("xy", 1))
	must(t, a.MarkOut(t.Context(), 0, "y", true))
	for _, member := range []string{"y", "z"} {
		if err := order(member); !errors.Is(err, ErrInvalid) {
			t.Errorf("member %s: %v", member, err)
		}
	}
	if err := OrderThroughEtcd(t.Context(), w.config("a", w.addr(), store), 0, "x"); !errors.Is(err, ErrOtherCluster) {
		t.Errorf("with another store's file: %v", err)
	}
	must(t, a.MarkOut(t.Context(), 0, "y", false))
	if err := order("y"); !errors.Is(err, ErrUnsettled) {
		t.Errorf("just after it was marked in: %v", err)
	}
	eventually(t, "no node has the former list", func() bool { return len(a.View().FormerLists) == 0 })
	before := name(t, a, 0, 0)
	awaitTripwire(t, a)
	a.Close()
	must(t, order("y"))
	awaitRecord(t, w.joinWith("a", w.addr(), file("xy", 1)), before.Order(cfg.Spec.Shards[0].Members[1].Server()))
}
