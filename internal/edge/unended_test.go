package edge

import (
	"errors"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

// The client does as phpredis's RedisCluster, which sends EXEC only if a command was queued.
func TestAClientThatEndsNoRefusedTransactionReadsOn(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dial()
		c.check("MULTI", "+OK")
		c.check("GET hit:1", "-ERR...")
		c.send("GET hit:3")
		reply, err := readReply(c.replies)
		if err != nil {
			t.Fatal(err)
		}
		var stuck error
		if strings.HasPrefix(reply, "-ERR") {
			stuck = errors.New(reply)
		}
		knownbug.Assumed(t, "N705", stuck)
	})
}
