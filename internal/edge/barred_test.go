package edge

import "testing"

func TestATransactionFailsAsAWholeAndRunsNothing(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		const refused = "-ERR Freshet has no transactions..."
		c := h.dial()
		c.send("MULTI", "GET miss:1", "MGET hit:1 hit:2", "MULTI", "NOPE", "FRESHET 1", "EXEC", "EXEC", "MULTI", "GET hit:1", "DISCARD", "DISCARD")
		c.expect("+OK", refused, refused, "-ERR MULTI calls...", refused, refused, "-EXECABORT...", "-ERR EXEC without MULTI",
			"+OK", refused, "+OK", "-ERR DISCARD without MULTI")
		if tries := h.tries.Load(); tries > 0 {
			t.Errorf("%d reads ran", tries)
		}
		c.check("GET hit:3", "hit:3")
	})
}

func TestAReadThatTheClientWouldCacheIsRefused(t *testing.T) {
	onBothLinks(t, Options{}, func(_ *testing.T, h *harness) {
		const refused = "-ERR Freshet sends no invalidations..."
		c := h.dial()
		for _, read := range []string{"GET hit:1", "MGET hit:1 hit:2", "FCALL_RO get 1 hit:1"} {
			c.send("CLIENT CACHING YES", read, "GET hit:3")
			c.expect(refused, refused, "hit:3")
		}
		c.send("CLIENT CACHING YES", "CLIENT SETNAME a", "GET hit:1")
		c.expect(refused, "+OK", refused)
		c.send("CLIENT CACHING YES", "MULTI", "PTTL hit:1", "GET hit:1", "EXEC", "GET hit:3")
		c.expect(refused, "+OK", "-ERR...", "-ERR...", "-EXECABORT...", "hit:3")
	})
}

func TestAClientThatExpectsNoRepliesGetsNoRowOutOfPlace(t *testing.T) {
	onBothLinks(t, Options{}, func(_ *testing.T, h *harness) {
		for _, mode := range []string{"OFF", "SKIP"} {
			c := h.dial()
			c.send("CLIENT REPLY ON", "CLIENT REPLY "+mode, "GET hit:1", "GET hit:2")
			c.expect("+OK", "-ERR Freshet replies to every command...")
			c.expectEnd()
		}
	})
}
