package edge

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
)

// forwardingAll is a node's options under `copies: auto`. Other nodes have every row.
func forwardingAll() Options {
	return Options{ForwardsAll: func() bool { return true }, Forward: func(context.Context, []string, string, cache.Mode, read.Behalf, func(int, int) bool) []cache.Answer {
		return []cache.Answer{{Row: []byte("row")}}
	}}
}

func (c *client) ask(command string) string {
	c.t.Helper()
	c.renew()
	c.send(command)
	reply, err := readReply(c.replies)
	if err != nil {
		c.t.Fatal(err)
	}
	return reply
}

func TestANodeThatHasLeftRedirectsNoClientThatCannotFollow(t *testing.T) {
	onBothLinks(t, forwardingAll(), func(t *testing.T, h *harness) {
		key, _ := h.keyHeldElsewhere()
		h.dial().check("GET "+key, "row")
		h.referral.expected.Store(true)
		h.topology.Store(placement.New(activeNodes(4)[1:]))
		var broken error
		if got := h.dial().ask("GET " + key); strings.HasPrefix(got, "-MOVED") {
			broken = fmt.Errorf("GET gave %s", got)
		} else if got != "row" && !strings.HasPrefix(got, "-TRYAGAIN") {
			t.Fatalf("GET gave %s", got)
		}
		knownbug.Expect(t, "W808", broken)
	})
}

func TestAClientThatCannotFollowWatchesAKeyThatItsNodeLacks(t *testing.T) {
	options := forwardingAll()
	options.Hits = newFedCache().Cache
	onBothLinks(t, options, func(t *testing.T, h *harness) {
		c := h.dial()
		key, _ := h.keyHeldElsewhere()
		c.check("GET "+key, "row")
		got, sets := "", 0
		h.eventually("the key's first event", func(Stats) bool {
			sets++
			got = c.ask(fmt.Sprintf("FCALL_RO watch 1 set%d 0 %s  ", sets, key))
			return strings.Contains(got, key)
		})
		var broken error
		if strings.Contains(got, key+" elsewhere") {
			broken = fmt.Errorf("the watch gave %s", got)
		}
		knownbug.Expect(t, "W810", broken)
	})
}
