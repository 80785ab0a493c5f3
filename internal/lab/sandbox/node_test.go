package sandbox_test

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// client is the least that can talk to a node.
type client struct {
	net.Conn
	in *bufio.Reader
}

func dial(addr string) (client, error) {
	conn, err := net.DialTimeout("tcp", addr, 300*time.Millisecond)
	return client{conn, bufio.NewReader(conn)}, err
}

// read returns the next line of a reply, or nothing if there is none in time.
func (c client) read(patience time.Duration) string {
	_ = c.SetReadDeadline(time.Now().Add(patience))
	line, _ := c.in.ReadString('\n')
	return line
}

// get returns the row, or nothing.
func get(t *testing.T, box *sandbox.Sandbox, key string) string {
	number, err := box.NodeServing(t.Context(), key)
	if err != nil {
		return ""
	}
	c, err := dial(box.Info().Nodes[number].Addr)
	if err != nil {
		return ""
	}
	defer c.Close()
	fmt.Fprintf(c, "*2\r\n$3\r\nGET\r\n$%d\r\n%s\r\n", len(key), key)
	if head := c.read(2 * time.Second); !strings.HasPrefix(head, "$") || strings.HasPrefix(head, "$-1") {
		return ""
	}
	return c.read(2 * time.Second)
}

func TestReadsFollowWritesAfterEachFault(t *testing.T) {
	t.Parallel()
	for name, rounds := range map[string][][]string{
		"nodes": {
			{"{do: node_kill, node: 0, for_s: 0.2}"},
			{"{do: node_restart, node: 1}"},
			{"{do: node_add}"},
			{"{do: node_pause, node: 0, for_s: 1}", "{at_s: 0.2, do: node_restart, node: 0}"},
			{"{do: all_nodes_kill, for_s: 0.2}", "{do: node_kill, node: 2, for_s: 0.5}"},
		},
		"links": {
			{"{do: node_partition, node: 0, for_s: 1, from: [store, nodes, coordinator]}"},
			{"{do: coordinator_down, for_s: 1}", "{do: node_kill, node: 1, for_s: 0.2}"},
			{"{do: stream_delay, shards: [0, 1], delay_s: 5, for_s: 1}"},
			{"{do: stream_cut, shards: [0], for_s: 0.5, lose_position: true}"},
			{"{do: primary_zombie, shard: 0, for_s: 1, notify_after_s: 0.5}"},
			{"{do: range_move, shard: 0, share: 0.1, to_shard: 1}"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			box := up(t, sandbox.Options{Shards: 2, Nodes: 2})
			for i, faults := range rounds {
				together(t, box, faults...)
				for _, n := range box.Info().Nodes {
					if n.State != sandbox.Running {
						t.Fatalf("after %s, %s is %s", faults, n.Name, n.State)
					}
				}
				status := fmt.Sprint("round ", i)
				_, err := pgtest.Connect(t, box.PrimaryDSN(box.Owner(2))).Exec(t.Context(),
					"INSERT INTO trips (id, status) VALUES (2, $1) ON CONFLICT (id) DO UPDATE SET status = $1", status)
				check(t, err)
				eventually(t, fmt.Sprint("the write shows after ", faults), func() bool { return strings.Contains(get(t, box, "trips:2"), status) })
			}
			if reads := box.OriginReads(time.Now().Add(-time.Hour), time.Now().Add(time.Second)); slices.Max(reads[0]) == 0 || slices.Max(reads[1]) == 0 {
				t.Errorf("the fills were not counted: %v", reads)
			}
			if signs, err := box.TierWrites(t.Context()); err != nil || len(signs) > 0 {
				t.Errorf("the tier wrote: %v, %v", signs, err)
			}
		})
	}
}

func TestPartitionFromClientsDropsTrafficSilently(t *testing.T) {
	t.Parallel()
	for _, proxied := range []bool{false, true} {
		t.Run(fmt.Sprint("proxied=", proxied), func(t *testing.T) {
			t.Parallel()
			if !proxied && !sandbox.CanFilterClients() {
				t.Skip("this user may not filter a child's sockets here")
			}
			box := up(t, sandbox.Options{Shards: 1, Nodes: 1, Replicas: sandbox.NoReplicas, ProxyClients: proxied})
			c, err := dial(box.Info().Nodes[0].Addr)
			check(t, err)
			defer c.Close()
			const ping = "*1\r\n$4\r\nPING\r\n"

			heal := begin(t, box, "{do: node_partition, node: 0, for_s: 600, from: [clients]}")
			eventually(t, "an open connection falls silent", func() bool {
				fmt.Fprint(c, ping)
				return c.read(time.Second) == ""
			})
			if late, err := dial(box.Info().Nodes[0].Addr); err == nil {
				defer late.Close()
				fmt.Fprint(late, ping)
				if reply := late.read(300 * time.Millisecond); reply != "" {
					t.Errorf("a new connection got %q", reply)
				}
			}
			heal()
			if reply := c.read(time.Minute); reply != "+PONG\r\n" {
				t.Errorf("after the partition, the old connection got %q", reply)
			}
		})
	}
}

func TestPartitionFromClientsCoversAConnectionThatAwaitsItsAccept(t *testing.T) {
	t.Parallel()
	if !sandbox.CanFilterClients() {
		t.Skip("this user may not filter a child's sockets here")
	}
	box := up(t, sandbox.Options{Shards: 1, Nodes: 1, Replicas: sandbox.NoReplicas})
	node := box.Info().Nodes[0]
	check(t, syscall.Kill(node.PID, syscall.SIGSTOP))
	time.AfterFunc(300*time.Millisecond, func() { _ = syscall.Kill(node.PID, syscall.SIGCONT) })
	c, err := dial(node.Addr)
	check(t, err)
	defer c.Close()

	defer begin(t, box, "{do: node_partition, node: 0, for_s: 600, from: [clients]}")()
	time.Sleep(time.Second)
	eventually(t, "the connection falls silent", func() bool {
		fmt.Fprint(c, "*1\r\n$4\r\nPING\r\n")
		return c.read(time.Second) == ""
	})
}

func TestPartitionFromClientsCoversAConnectionMadeDuringALongPause(t *testing.T) {
	t.Parallel()
	if !sandbox.CanFilterClients() {
		t.Skip("this user may not filter a child's sockets here")
	}
	box := up(t, sandbox.Options{Shards: 1, Nodes: 1, Replicas: sandbox.NoReplicas})
	resume := begin(t, box, "{do: node_pause, node: 0, for_s: 600}")
	eventually(t, "the pause", func() bool { return box.Info().Nodes[0].State == sandbox.Paused })
	c, err := dial(box.Info().Nodes[0].Addr)
	check(t, err)
	defer c.Close()

	defer begin(t, box, "{do: node_partition, node: 0, for_s: 600, from: [clients]}")()
	time.Sleep(3 * time.Second) // longer than the partition waits for an accept
	resume()
	eventually(t, "the connection falls silent", func() bool {
		fmt.Fprint(c, "*1\r\n$4\r\nPING\r\n")
		return c.read(time.Second) == ""
	})
}
