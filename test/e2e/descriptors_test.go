package e2e

import (
	"bufio"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/node/admin"
)

func TestClientsCannotTakeTheDescriptorsThatANodeNeeds(t *testing.T) {
	t.Parallel()
	const descriptors = 400
	c := prepare(t, solo)
	c.program = c.writeFile("limited", fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", descriptors, binary(t)))
	output(t, exec.Command("chmod", "+x", c.program))
	c.start(1)
	c.reads(c.client.Get, "trips:1", tripRow(1, 0))

	var last net.Conn
	for range descriptors + 50 {
		conn, err := net.Dial("tcp", c.nodes[0].addr)
		check(t, err)
		defer conn.Close()
		last = conn
	}
	check(t, last.SetDeadline(time.Now().Add(patience)))
	if reply, err := bufio.NewReader(last).ReadString('\n'); !strings.HasPrefix(reply, "-ERR max number of clients") {
		t.Errorf("the last client got %q (%v)", reply, err)
	}
	check(t, c.nodes[0].fetch("/v1/status", new(admin.Status)))
	c.shards[0].exec("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'freshet'")
	c.shards[0].setRev(1, 1)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1)) // on a connection from before
}
