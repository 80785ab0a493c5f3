package e2e

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// peakMemory returns the most that a node's process has had resident.
func (c *tier) peakMemory(n *node) (bytes int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	check(c.T, err)
	kilobytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	check(c.T, err)
	return kilobytes << 10
}

func TestANodeStaysWithinItsMemoryWhateverItsClientsDo(t *testing.T) {
	const rows, connections, overhead = 1000, 500, 300_000_000
	var keys strings.Builder
	for id := range rows {
		keys.WriteString(" " + tripKey(id))
	}
	variants(t, map[string]string{
		"replies are never read":  strings.Repeat("MGET"+keys.String()+"\r\n", 12),
		"requests never end":      "*1\r\n$2000000\r\n" + strings.Repeat("x", 1_900_000),
		"every read has to wait":  strings.Repeat("MGET"+strings.ReplaceAll(keys.String(), ":", ":9999")+"\r\n", 8),
		"replies follow one miss": "GET trips:123456\r\n" + strings.Repeat("MGET"+keys.String()+"\r\n", 12),
	}, func(t *testing.T, input string) {
		c := prepare(t, solo.with(`CREATE TABLE trips (id bigint PRIMARY KEY, body text);
			INSERT INTO trips SELECT id, repeat('x', 2000) FROM generate_series(0, 999) id`, "trips"))
		c.program = plain.Path(t) // the race detector multiplies a process's memory
		c.start(1)
		n := c.nodes[0]
		for id := range rows {
			c.warm(tripKey(id))
		}

		var sending sync.WaitGroup
		for range connections {
			conn, err := net.Dial("tcp", n.addr)
			check(t, err)
			defer conn.Close()
			check(t, conn.SetWriteDeadline(time.Now().Add(bound)))
			sending.Go(func() { _, _ = conn.Write([]byte(input)) }) // the node may stop reading, or close it
		}
		want := `{"id":1,"body":"` + strings.Repeat("x", 2000) + `"}`
		for range 20 {
			c.reads(c.client.Get, "trips:1", want)
			time.Sleep(bound / 20)
		}
		sending.Wait()
		if peak := c.peakMemory(n); peak > overhead {
			t.Errorf("with 2 MB of rows, the node reached %d MB", peak/1e6)
		} else {
			t.Logf("the node reached %d MB", peak/1e6)
		}
	})
}
