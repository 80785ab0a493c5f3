package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/node/admin"
)

func TestANodeThatStartedFirstTriesNoLoginAndCanStillJoinAgain(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	s.set(s.Primary(), "log_connections", "on")
	tried := func(n *node) bool {
		log, err := os.ReadFile(s.Primary().Log)
		check(t, err)
		return strings.Contains(string(log), "application_name=freshet:"+n.name+":doctor")
	}
	c.plan(3)
	c.nodes = nil
	for _, name := range []string{"first", "second", "third"} {
		n := c.newNode(name)
		eventually(t, n.ready)
		if latecomer := len(c.nodes) > 0; tried(n) != latecomer {
			t.Errorf("whether the %s node tried its login: %t", name, tried(n))
		}
		c.nodes = append(c.nodes, n)
	}

	first, second := c.nodes[0], c.nodes[1]
	listed := func(count int) func() error {
		return func() error {
			var status admin.Status
			err := second.fetch("/v1/status", &status)
			return cmp.Or(err, complain(len(status.Nodes) == count, "the nodes are %v", status.Nodes))
		}
	}
	first.Pause()
	eventually(t, listed(2))
	first.Resume()
	eventually(t, listed(3))
	eventually(t, first.ready)
}

// The database is down, so the load cannot end.
func TestALoadingNodeThatIsAloneKeepsClientsWaitingForThreeSeconds(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, solo.with(savedSchema, "trips"))
	n := c.nodes[0]
	c.saveAndStop(n)
	c.shards[0].Primary().Kill()
	// A disk that is slow to give the file's header ends the wait too, so it may take a second start.
	eventually(t, func() error {
		began := time.Now()
		c.startNode(n)
		defer c.stopNode(n)
		eventually(t, func() error { return n.fetch("/v1/status", new(admin.Status)) })
		reply := make(chan error, 1)
		var took time.Duration
		go func() {
			_, err := call(n.addr, "GET", "trips:1")
			took = time.Since(began)
			reply <- err
		}()
		// A node that is only slow to start also answers late, but it gives no status meanwhile.
		statuses := 0
		for ; len(reply) == 0; time.Sleep(100 * time.Millisecond) {
			if n.fetch("/v1/status", new(admin.Status)) == nil && len(reply) == 0 {
				statuses++
			}
		}
		err := <-reply
		return cmp.Or(complain(isReply(err, "TRYAGAIN"), "GET gave %v", err),
			complain(took >= 3*time.Second && statuses >= 5, "the node answered after %s, and gave %d statuses first", took, statuses))
	})
}

// A node that warns its clients keeps each connection for a quarter of a second after it has closed its port.
func TestTheLastNodeOfAClusterGivesItsClientsNoTimeToGoElsewhere(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	c.plan(2)
	c.nodes = nil
	eventually(t, func() error {
		n := c.newNode("last")
		eventually(t, n.ready)
		idle, err := net.Dial("tcp", n.addr)
		check(t, err)
		defer idle.Close()
		_, err = fmt.Fprint(idle, "*1\r\n$4\r\nPING\r\n")
		check(t, err)
		_, err = io.ReadFull(idle, make([]byte, len("+PONG\r\n")))
		check(t, err)

		lastOpen := time.Now()
		n.Signal(syscall.SIGTERM)
		eventually(t, func() error {
			asked := time.Now()
			conn, err := net.Dial("tcp", n.addr)
			if err != nil {
				return nil
			}
			lastOpen = asked
			return errors.Join(conn.Close(), errors.New("its port is still open"))
		})
		_, _ = io.ReadAll(idle) // The connection may end with a reset.
		kept := time.Since(lastOpen)
		<-n.Exited()
		return complain(kept < 250*time.Millisecond, "the connection was kept for %s", kept)
	})
}
