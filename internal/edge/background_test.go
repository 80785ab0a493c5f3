package edge

import "testing"

func TestAConnectionsNamePutsItsReadsInTheBackground(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dial()
		for _, step := range []struct {
			name       string
			background bool
		}{{"freshet-background-export", true}, {"web", false}} {
			c.send("CLIENT SETNAME "+step.name, "GET miss:1")
			read := receive(t, h.awaited)
			if read.asker.Background != step.background || (read.waiting == 0) == step.background {
				t.Errorf("as %s it asked as %+v, with %d waiting", step.name, read.asker, read.waiting)
			}
		}
	})
}

func TestBackgroundReadsTakeOnlySoMuchOfANodesRoom(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dial()
		c.send("CLIENT SETNAME " + backgroundName)
		c.expect("+OK")
		h.counters.background.Store(maxBackground - 1)
		c.send("GET miss:1", "GET miss:2")
		first := receive(t, h.awaited)
		h.eventually("a refusal", func(s Stats) bool { return s.Shed == 1 })
		h.dial().send("GET miss:3")
		if ordinary := receive(t, h.awaited); ordinary.key != "miss:3" {
			t.Errorf("%s was let in", ordinary.key)
		}
		first.found()
		c.expect("miss:1", "-TRYAGAIN too many background reads...")
		c.send("GET miss:4")
		receive(t, h.awaited).found()
		c.expect("miss:4")
	})
}
