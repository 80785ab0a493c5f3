package e2e

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/node/admin"
)

const plantedRows = 150

// plant starts three nodes that hold a wrong entry for every trip, and a right one for a rider.
// Fills tell the truth once the returned function has been called. That returns the replies which lied
// since the entries were planted: the monitors' samples, which another holder may have stored.
func plant(t *testing.T) (c *tier, beHonest func() (lies []byte)) {
	c = prepare(t, solo.with(fmt.Sprintf(`CREATE TABLE trips (id bigint PRIMARY KEY, note text);
		INSERT INTO trips SELECT id, 'genuine ' || id || '.' FROM generate_series(1, %d) id;
		CREATE TABLE riders (id bigint PRIMARY KEY); INSERT INTO riders VALUES (1)`, plantedRows), "trips, riders"))
	var mu sync.Mutex
	var honest bool
	var lies []byte
	c.interceptFills(c.shards[0], func(reply []byte) []byte {
		mu.Lock()
		defer mu.Unlock()
		if honest {
			return reply
		}
		lies = append(lies, reply...)
		return bytes.ReplaceAll(reply, []byte("genuine"), []byte("planted"))
	})
	c.start(3)
	c.awaitFresh()
	c.warm("riders:1")
	for id := 1; id <= plantedRows; id++ {
		c.warm(tripKey(id))
	}
	c.reads(c.client.Get, "trips:1", `{"id":1,"note":"planted 1."}`)
	mu.Lock()
	defer mu.Unlock()
	lies = nil
	return c, func() []byte {
		mu.Lock()
		defer mu.Unlock()
		honest = true
		return lies
	}
}

func TestWrongEntriesAreClearedFromEveryNode(t *testing.T) {
	variants(t, map[string][][]string{
		"drop":    {{"drop", "--table", "trips"}},
		"bypass":  {{"bypass", "on", "--table", "trips"}, {"bypass", "off", "--table", "trips"}},
		"monitor": nil,
	}, func(t *testing.T, commands [][]string) {
		c, beHonest := plant(t)
		if commands == nil {
			beHonest()
		}
		// Otherwise the monitor finds nothing, so it cannot be what clears the entries.
		for _, args := range commands {
			c.command(args...)
			c.awaitStatus(func(status admin.Status) error {
				return complain(status.Bypass.Covers("trips", 0) == (args[1] == "on"), "%s has not heard of %q", status.Node, args)
			})
		}
		c.awaitStatus(func(status admin.Status) error {
			return complain(status.Shards[0].Resets == 1, "%s has had %d losses", status.Node, status.Shards[0].Resets)
		})
		lies := beHonest()
		if count := bytes.Count(lies, []byte("genuine")); count > plantedRows/3 {
			t.Fatalf("%d rows were read again while the store lied", count)
		}
		check(t, c.inMemory("riders:1"))
		for id := 1; id <= plantedRows; id++ {
			if bytes.Contains(lies, fmt.Appendf(nil, "genuine %d.", id)) {
				continue
			}
			for _, n := range c.nodes {
				if row, err := c.answer(overRESP(n.addr), tripKey(id)); err != nil || !bytes.Contains(row, []byte("genuine")) {
					t.Fatalf("%s is %s (%v)", tripKey(id), row, err)
				}
			}
		}
	})
}

func TestBypassSaysSoIfTheOriginCannotAnswerEither(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	check(t, c.shards[0].Primary().Stop(t.Context()))
	c.awaitStatus(func(status admin.Status) error {
		return complain(status.Shards[0].Unproven, "%s has a proof", status.Node)
	})
	err := admin.Client{Addrs: []string{c.nodes[0].http}}.SetBypass(t.Context(), cluster.Bypass{Tables: []string{"trips"}}, true)
	if err == nil || !strings.Contains(err.Error(), "still refused") || !strings.Contains(err.Error(), "no proof of freshness") {
		t.Errorf("got %v", err)
	}
}
