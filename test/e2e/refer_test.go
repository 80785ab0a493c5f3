package e2e

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

func TestANodeThatHasLeftStillAnswersAStockClientWithAnOldMap(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 3})
	c.warm("trips:1", "trips:2")
	n := c.nodes[0]
	idle, err := net.Dial("tcp", n.addr)
	check(t, err)
	defer idle.Close()
	check(t, idle.SetDeadline(time.Now().Add(patience)))
	c.reads(overRESP(n.addr), "trips:1", tripRow(1, 0))

	n.Signal(syscall.SIGTERM)
	_, err = io.ReadAll(idle)
	check(t, err)
	_, err = call(n.addr, "GET", "trips:1")
	check(t, complain(isReply(err, "MOVED"), "GET gave %v", err))
	rows, err := call(n.addr, "MGET", "trips:1", "trips:2")
	check(t, complain(err == nil && len(rows) == 2, "MGET gave %v, %v", rows, err))
	eventually(t, func() error { return complain(!n.Alive(), "it still runs") })
}
