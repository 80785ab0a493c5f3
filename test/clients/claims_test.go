package clients

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestClientsWorkWithAHealthyCluster(t *testing.T) {
	t.Parallel()
	s := startSandbox(t, 4, "2")
	for name, connect := range libraries {
		t.Run(name, func(t *testing.T) {
			c := connect(t, defaults, s.addrs[:1])
			t.Run("reads rows", func(t *testing.T) { readsRows(t, c) })
			t.Run("reads its own writes", func(t *testing.T) { readsItsOwnWrites(t, s, c, name) })
			t.Run("is told what it did wrong", func(t *testing.T) { isToldWhy(t, c) })
			// With useReplicas, node-redis cannot connect to a node that is both master and replica.
			if name != "node-redis" {
				t.Run("reads from second holders", func(t *testing.T) { readsRows(t, connect(t, replicas, s.addrs)) })
			}
		})
	}
	t.Run("rueidis cannot cache rows itself", func(t *testing.T) {
		cache := newRueidis(t, defaults, s.addrs)
		for i := range 2 {
			result := cache.DoCache(t.Context(), cache.B().Get().Key(key(1)).Cache(), time.Minute)
			if result.Error() == nil {
				t.Fatalf("call %d succeeded", i)
			}
			t.Log(result.Error())
		}
	})

	host, port, _ := net.SplitHostPort(s.addrs[0])
	t.Run("redis-cli", func(t *testing.T) {
		for id := 1; id <= 10; id++ {
			for _, command := range []string{"GET %s", "-3 MGET %s trips:11", "FCALL_RO get 1 %s"} {
				args := strings.Fields(fmt.Sprintf("-c -h %s -p %s "+command, host, port, key(id)))
				if row, _, _ := strings.Cut(run(t, "redis-cli", args...), "\n"); statusOf(row) != key(id) {
					t.Fatalf("%v printed %q", args, row)
				}
			}
		}
	})
	t.Run("valkey-benchmark", func(t *testing.T) {
		// It pads random numbers with zeros, which is not a key's spelling unless a digit leads.
		for _, options := range []string{"--cluster -t ping", "-r 100 MGET trips:1 trips:1__rand_int__"} {
			output := run(t, "valkey-benchmark", strings.Fields(fmt.Sprintf("-h %s -p %s -n 1000 -q %s", host, port, options))...)
			if !strings.Contains(output, "requests per second") {
				t.Fatalf("%s printed %s", options, output)
			}
		}
	})
}

func readsRows(t *testing.T, c client) {
	var keys []string
	for id := 1; id <= trips; id++ {
		keys = append(keys, key(id))
		if err := readTrip(t, c, id); err != nil {
			t.Fatal(err)
		}
	}
	if rows, err := c("get", "trips:-1"); err != nil || rows[0] != "" {
		t.Errorf("a missing row is %q, %v", rows, err)
	}
	rows, err := c("mget", append(keys, "trips:-2")...)
	if err != nil || len(rows) != trips+1 {
		t.Fatalf("a multi-get gave %d rows, %v", len(rows), err)
	}
	for i, want := range append(keys, "") {
		if got := statusOf(rows[i]); got != want {
			t.Fatalf("row %d of a multi-get has status %q, want %q", i, got, want)
		}
	}
}

// readTrip returns the client's error. A wrong row fails the test.
func readTrip(t *testing.T, c client, id int) error {
	rows, err := c("get", key(id))
	if err == nil && statusOf(rows[0]) != key(id) {
		t.Errorf("%s is %q", key(id), rows[0])
	}
	return err
}

func readsItsOwnWrites(t *testing.T, s *sandbox, c client, name string) {
	var session string
	for i := range 60 {
		id, status, function := trips+1+i%7, fmt.Sprint(name, i), "get_strict"
		if token := s.write(t, id, status); i%2 == 0 {
			session, function = session+","+token, "get"
		}
		reply, err := c("fcall", function, key(id), session)
		if err != nil || statusOf(reply[0]) != status {
			t.Fatalf("wrote %s, and %s gave %q, %v", status, function, reply, err)
		}
		session = reply[1]
	}

	// The keys are of several slots and shards.
	join, get := []string{"join", session}, []string{"get_many", ""}
	for id := trips + 1; id <= trips+7; id++ {
		join, get = append(join, s.write(t, id, name)), append(get, key(id))
	}
	joined, err := c("keyless", join...)
	if err != nil {
		t.Fatal(err)
	}
	get[1] = joined[0]
	reply, err := c("keyless", get...)
	if err != nil || len(reply) != 8 || slices.ContainsFunc(reply[:7], func(row string) bool { return statusOf(row) != name }) {
		t.Fatalf("wrote %s, and get_many gave %q, %v", name, reply, err)
	}
}

func isToldWhy(t *testing.T, c client) {
	for want, request := range map[string][]string{
		"writes go to the database": {"set", "trips:1", "x"},
		"trips:42":                  {"get", "trips:042"},
		"token":                     {"fcall", "get", "trips:1", "nonsense"},
	} {
		if _, err := c(request[0], request[1:]...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v gave %v", request, err)
		}
	}
	if err := readTrip(t, c, 1); err != nil {
		t.Errorf("afterwards: %v", err)
	}
}

// Each client is given the lost node first. The log says how long each one took.
func TestClientsRecoverFromTheLossOfANode(t *testing.T) {
	t.Parallel()
	for fault, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "frozen": syscall.SIGSTOP} {
		kinds := []settings{defaults, tuned}
		if signal == syscall.SIGSTOP {
			// Some clients have no timeout by default, and wait for a silent node for ever.
			kinds = kinds[1:]
		}
		t.Run(fault, func(t *testing.T) {
			s := startSandbox(t, 4, "2")
			clients := make(map[string]client)
			for name, connect := range libraries {
				for _, kind := range kinds {
					c := connect(t, kind, s.addrs)
					readsRows(t, c)
					clients[name+" "+string(kind)] = c
				}
			}
			if err := syscall.Kill(s.pids[0], signal); err != nil {
				t.Fatal(err)
			}
			if signal == syscall.SIGSTOP {
				defer func() { _ = syscall.Kill(s.pids[0], syscall.SIGCONT) }()
			}
			var all sync.WaitGroup
			for name, c := range clients {
				all.Go(func() { t.Run(name, func(t *testing.T) { recovers(t, c) }) })
			}
			all.Wait()
		})
	}
}

func recovers(t *testing.T, c client) {
	start, id, failures := time.Now(), 1, 0
	eventually(t, func() error {
		for ; id <= trips; id++ {
			if err := readTrip(t, c, id); err != nil {
				failures++
				return err
			}
		}
		return nil
	})
	t.Logf("%s read every row after %.1f s and %d errors", t.Name(), time.Since(start).Seconds(), failures)
}
