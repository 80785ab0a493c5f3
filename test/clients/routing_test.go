package clients

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"
)

// requests returns how many each node got during some reads.
func (s *sandbox) requests(t *testing.T, read func()) (counts []int, total int) {
	count := func(addr string) int {
		node := redis.NewClient(&redis.Options{Addr: addr})
		defer node.Close()
		n, err := strconv.Atoi(node.InfoMap(t.Context()).Item("Stats", "total_commands_processed"))
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	for _, addr := range s.addrs {
		counts = append(counts, -count(addr))
	}
	read()
	for i, addr := range s.addrs {
		counts[i] += count(addr)
		total += counts[i]
	}
	return counts, total
}

// routedReads is enough that a client's greetings and refreshes are a small share.
const routedReads = 2000

// reading returns a function that makes routedReads of the first so many trips.
func reading(t *testing.T, c client, rows int) func() {
	readsRows(t, c) // which opens the connections
	return func() {
		for i := range routedReads {
			if err := readTrip(t, c, rows-i%rows); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestClusterClientsGoStraightToAHolder(t *testing.T) {
	t.Parallel()
	s := startSandbox(t, 5, "2")
	for name, connect := range libraries {
		for _, kind := range []settings{defaults, replicas} {
			if name == "node-redis" && kind == replicas {
				continue // it cannot connect
			}
			t.Run(fmt.Sprint(name, " ", kind), func(t *testing.T) {
				counts, total := s.requests(t, reading(t, connect(t, kind, s.addrs), trips))
				if t.Log(counts); total > routedReads*104/100 || slices.Min(counts) < routedReads/20 {
					t.Errorf("%d reads took %d requests", routedReads, total)
				}
			})
		}
	}
}

func TestClientsUseFullCopies(t *testing.T) {
	t.Parallel()
	s := startSandbox(t, 6, "all", "--zones", "3")
	for _, addr := range s.addrs {
		t.Run("a plain client needs no other node", func(t *testing.T) {
			plain := redis.NewClient(&redis.Options{Addr: addr})
			defer plain.Close()
			counts, total := s.requests(t, func() {
				for id := 1; id < trips; id++ {
					rows, err := texts(plain.MGet(t.Context(), key(id), key(id+1)).Result())
					if err != nil || statusOf(rows[1]) != key(id+1) || plain.Get(t.Context(), key(id)).Val() != rows[0] {
						t.Fatal(rows, err)
					}
				}
			})
			if total-slices.Max(counts) > trips/4 {
				t.Errorf("the nodes had %v requests", counts)
			}
		})
	}
	for name, connect := range libraries {
		if name == "node-redis" {
			continue
		}
		t.Run(name+" reads a key from another holder", func(t *testing.T) {
			counts, _ := s.requests(t, reading(t, connect(t, defaults, s.addrs), 1))
			master := slices.Index(counts, slices.Max(counts))
			if counts, _ = s.requests(t, reading(t, connect(t, replicas, s.addrs), 1)); counts[master] > routedReads*2/3 {
				t.Errorf("node %d is the master, and the nodes had %v requests", master, counts)
			}
		})
	}
	for _, name := range []string{"glide", "rueidis"} {
		t.Run(name+" stays in its zone", func(t *testing.T) {
			if counts, _ := s.requests(t, reading(t, libraries[name](t, zoned, s.addrs), trips)); counts[1]+counts[4] < routedReads {
				t.Errorf("the nodes had %v requests", counts)
			}
		})
	}
}
