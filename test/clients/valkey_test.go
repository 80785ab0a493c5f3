package clients

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// startValkeyCluster starts plain Valkey with a sandbox's trips, and returns its first node.
func startValkeyCluster(t *testing.T, nodes int) (addr string, pid int) {
	var addrs []string
	var pids []int
	var servers []*redis.Client
	for range nodes {
		port, busPort := freePorts(t)
		cmd := exec.CommandContext(t.Context(), "valkey-server", "--bind", "127.0.0.1", "--port", port, "--cluster-port", busPort,
			"--cluster-enabled", "yes", "--dir", t.TempDir(), "--save", "")
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		server := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + port})
		t.Cleanup(func() { _, _ = server.Close(), cmd.Wait() })
		eventually(t, func() error { return server.Ping(t.Context()).Err() })
		addrs, pids, servers = append(addrs, server.Options().Addr), append(pids, cmd.Process.Pid), append(servers, server)
	}
	run(t, "valkey-cli", append([]string{"--cluster-yes", "--cluster", "create"}, addrs...)...)
	for _, server := range servers {
		eventually(t, func() error {
			if info := server.ClusterInfo(t.Context()); !strings.Contains(info.Val(), "cluster_state:ok") {
				return errors.New(info.String())
			}
			return nil
		})
	}
	cluster := redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs})
	defer cluster.Close()
	for id := 1; id <= trips; id++ {
		if err := cluster.Set(t.Context(), key(id), fmt.Sprintf(`{"status":%q}`, key(id)), 0).Err(); err != nil {
			t.Fatal(err)
		}
	}
	return addrs[0], pids[0]
}

func freePorts(t *testing.T) (first, second string) {
	for _, port := range []*string{&first, &second} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		_, *port, _ = net.SplitHostPort(listener.Addr().String())
	}
	return first, second
}
