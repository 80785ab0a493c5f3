package e2e

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The node hears no other while it redirects stock clients, which is no fault.
func TestANodeThatHasLeftDoesNotReportBeingCutOff(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 3})
	n := c.nodes[0]
	logged := func() string {
		log, err := os.ReadFile(filepath.Join(c.dir, n.name+".log"))
		check(t, err)
		return string(log)
	}
	stock, err := net.Dial("tcp", n.addr)
	check(t, err)
	defer stock.Close()
	check(t, stock.SetDeadline(time.Now().Add(patience)))
	c.reads(overRESP(n.addr), "trips:1", tripRow(1, 0))

	n.Signal(syscall.SIGTERM)
	_, err = io.ReadAll(stock) // ends once the handover has
	check(t, err)
	untilItLeft := logged()
	eventually(t, func() error { return complain(!n.Alive(), "it still runs") })

	if strings.Contains(untilItLeft, "the handover did not finish") {
		t.Skip("etcd was too slow for the node to leave")
	}
	if since := strings.TrimPrefix(logged(), untilItLeft); strings.Contains(since, "hears too few nodes") {
		t.Errorf("after it had left, the node logged:\n%s", since)
	}
}
