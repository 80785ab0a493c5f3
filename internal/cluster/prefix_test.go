package cluster

import (
	"errors"
	"fmt"
	"testing"
)

func under(prefix, etcdAddr string) string {
	return storeOn("primary", "s") + fmt.Sprintf("etcd: {endpoints: ['http://%s'], prefix: %s}\n", etcdAddr, prefix)
}

func TestAClusterPutsBackNoKeyOfOneWithAPrefixInsideItsOwn(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	inner := w.joinWith("inner", "", under("/freshet/staging", w.addr()))
	w.joinWith("outer", r.addr, store)
	inner.Close()
	w.lose(r, func() {})
	eventually(t, "the records are back", func() bool { return w.has(editionKey) })
	for _, key := range []string{aliveKey("inner"), specKey} {
		if w.has("staging/" + key) {
			t.Errorf("the other cluster's %s was put back", key)
		}
	}
}

func TestNoClusterStartsWhereItsKeysWouldMixWithAnothers(t *testing.T) {
	t.Parallel()
	for _, prefixes := range [][2]string{{"/freshet", "/freshet/marks"}, {"/freshet/past/x", "/freshet"}} {
		t.Run(fmt.Sprint(prefixes), func(t *testing.T) {
			w := newWorld(t)
			w.joinWith("a", "", under(prefixes[0], w.addr()))
			if _, err := w.tryJoin(t.Context(), w.config("b", "", under(prefixes[1], w.addr()))); !errors.Is(err, ErrOtherCluster) {
				t.Errorf("got %v", err)
			}
		})
	}
}
