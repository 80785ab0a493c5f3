package edge

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
)

func TestEachCommandHasItsReply(t *testing.T) {
	onBothLinks(t, Options{}, func(_ *testing.T, h *harness) {
		c := h.dial()
		for _, step := range [][2]string{
			{"GET hit:1", "hit:1"},
			{"gEt none:1", "$-1"},
			{"GET bad:1", "-ERR because"},
			{"GET busy:1", "-TRYAGAIN because"},
			{"GET", "-ERR wrong number of arguments..."},
			{"GET hit:" + strings.Repeat("1", 1021), "-ERR the key is longer than 1024 bytes"},
			{"MGET hit:1 none:2 hit:3", "[hit:1 $-1 hit:3]"},
			{"MGET hit:1 busy:2", "-TRYAGAIN because"},
			{"MGET hit:1 away:2", "-CROSSSLOT..."},
			{"MGET" + strings.Repeat(" hit:1", 1025), "-ERR a command may name at most 1024 keys..."},
			{"MGET" + strings.Repeat(" big:1", 17), "-ERR the reply would be over 16 MiB..."},
			{"EXISTS hit:1 none:2 hit:3", ":2"},
			{"FCALL_RO get 1 hit:1 t", "[hit:1 t1]"},
			{"FCALL get_strict 1 none:1 ", "[$-1 2]"},
			{"FCALL_RO get 1 lost:1 t", "-LOST token=t1 because"},
			{"FCALL_RO get 1 hit:1 " + strings.Repeat("t", 32<<10+1), "-ERR token is longer..."},
			{"FCALL_RO get 2 hit:1 hit:2", "-ERR usage..."},
			{"FCALL_RO get 0", "-ERR usage..."},
			{"FCALL_RO put 1 hit:1", "-ERR Function not found..."},
			{"SET hit:1 x", "-ERR Freshet is a read cache: writes go to the database..."},
			{"SUBSCRIBE news", "-ERR unknown command 'subscribe'..."},
			{"PING", "+PONG"},
			{"ECHO hi", "hi"},
			{"READONLY", "+OK"},
			{"SELECT 1", "-ERR..."},
			{"CLUSTER KEYSLOT foo", ":12182"},
			{"CLUSTER MYID", redisID("node0")},
			{"CLUSTER INFO", "cluster_state:ok..."},
			{"CLUSTER MEET", "-ERR unknown subcommand..."},
			{"COMMAND INFO MGET nope", "[[mget :-2 [+readonly] :1 :-1 :1 [] [] [] []] $-1]"},
			{"CONFIG GET appendonly", "[appendonly no]"},
			{"HELLO 4", "-NOPROTO..."},
			{"HELLO 3 SETNAME me", "[server freshet version 7.2.0 proto :3..."},
			{"CLIENT GETNAME", "me"},
			{"GET none:1", "_"},
			{"QUIT", "+OK"},
		} {
			c.check(step[0], step[1])
		}
		c.expectEnd()
	})
}

func TestNoClientIsAllowedToCacheRows(t *testing.T) {
	onBothLinks(t, Options{}, func(_ *testing.T, h *harness) {
		c := h.dial()
		c.check("CLIENT TRACKING ON OPTIN", "+OK")
		for _, options := range []string{"CACHING YES", "TRACKING ON", "TRACKING ON OPTOUT", "TRACKING ON OPTIN BCAST", "TRACKING ON PREFIX OPTIN"} {
			c.check("CLIENT "+options, "-ERR Freshet sends no invalidations...")
		}
	})
}

func TestMissesWaitTogetherAndRepliesKeepTheirOrder(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dial()
		c.send("GET hit:0", "MGET miss:1 none:1 miss:2 hit:1", "HELLO 3", "FCALL_RO get 1 miss:3 t", "GET none:2",
			"EXISTS miss:4 hit:2", "MGET miss:5 bad:1", "GET hit:3")
		c.expect("hit:0")
		var waiting []awaited
		for range 5 {
			waiting = append(waiting, receive(t, h.awaited))
		}
		for _, read := range slices.Backward(waiting) {
			if read.wait != redisWait {
				t.Errorf("%s waits %v", read.key, read.wait)
			}
			read.found()
		}
		c.expect("[miss:1 $-1 miss:2 hit:1]", "[server...", "[miss:3 later]", "_", ":2", "-ERR because", "hit:3")
		c.check("GET none:3", "_")
	})
}

func TestALongPipelineInOddPiecesIsAnsweredInOrder(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		random := rand.New(rand.NewPCG(1, 2))
		var commands, keys []string
		for i := range 30_000 {
			keys = append(keys, fmt.Sprint([]string{"hit:", "miss:"}[random.IntN(2)], i))
			commands = append(commands, "GET "+keys[i])
		}
		go func() {
			for {
				select {
				case read := <-h.awaited:
					go read.found()
				case <-t.Context().Done():
					return
				}
			}
		}()
		c := h.dial()
		go func() {
			for input := encode(commands...); len(input) > 0; {
				n, err := c.Write(input[:min(len(input), 1+random.IntN(3000))])
				if input = input[n:]; err != nil {
					return
				}
			}
		}()
		c.expect(keys...)
	})
}

func TestAReadArrivesWithItsLastByte(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dial()
		c.write([]byte("PING\r\nGET miss:1"))
		c.expect("+PONG")
		before := clock.Now()
		c.write([]byte("\r\n"))
		if read := receive(t, h.awaited); read.arrived < before {
			t.Fatalf("the read is stamped %v before it was sent", before.Sub(read.arrived))
		}
	})
}

func TestMGetForwardsOnlyTheKeysHeldElsewhere(t *testing.T) {
	forward := func(_ context.Context, keys []string, _ string, _ cache.Mode, _ read.Behalf, _ func(int, int) bool) (answers []cache.Answer) {
		for _, key := range keys {
			answers = append(answers, cache.Answer{Row: []byte("remote-" + key)})
		}
		return answers
	}
	onBothLinks(t, Options{Forward: forward}, func(_ *testing.T, h *harness) {
		c := h.dial()
		c.check("MGET away:1 hit:2 away:3", "[remote-away:1 hit:2 remote-away:3]")
		key, moved := h.keyHeldElsewhere()
		c.check("GET "+key, moved)
		c.check("MGET "+key+" "+key, moved)
		c.check("FCALL_RO get_many 0  "+key, "[remote-"+key+" ]")
	})
}

// The cache takes a slot for its own from when it begins to copy it.
func TestMGetForwardsAMissInASlotThatTheNodeDoesNotServeYet(t *testing.T) {
	forward := func(context.Context, []string, string, cache.Mode, read.Behalf, func(int, int) bool) []cache.Answer {
		return []cache.Answer{{Row: []byte("warm")}}
	}
	onBothLinks(t, Options{Forward: forward}, func(_ *testing.T, h *harness) {
		key, _ := h.keyServedElsewhere("miss:")
		h.dial().check("MGET hit:1 "+key, "[hit:1 warm]")
	})
}

func (h *harness) keyHeldElsewhere() (key, moved string) { return h.keyServedElsewhere("away:") }

func (h *harness) keyServedElsewhere(prefix string) (key, moved string) {
	m := h.topology.Load()
	for i := 0; ; i++ {
		key = fmt.Sprint(prefix, i)
		slot := keyspace.SlotOf([]byte(key))
		if holders := m.Serving(slot); !slices.Contains(holders, 0) {
			return key, fmt.Sprintf("-MOVED %d %s", slot, m.Nodes[holders[0]].Addr)
		}
	}
}

func TestNodesThatDisagreeNeverRedirectInACircle(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	redirects := 0
	for range 100 {
		// Each node has its own idea of who is in the cluster, itself included.
		servers := make(map[string]*Server)
		for _, self := range activeNodes(6) {
			view := slices.DeleteFunc(activeNodes(6), func(placement.Node) bool { return random.IntN(4) == 0 })
			for i := range view {
				view[i].State = placement.State(random.IntN(3))
			}
			m := placement.New(view)
			servers[self.Addr] = &Server{options: Options{Self: string(self.ID), Topology: func() *placement.Map { return m },
				Heard: func(placement.NodeID) bool { return random.IntN(2) == 0 }}}
		}
		for slot := keyspace.Slot(0); slot < keyspace.Slots; slot += 160 {
			var path []string
			for at := "127.0.0.1:7400"; ; redirects++ {
				if slices.Contains(path, at) {
					t.Fatalf("slot %d goes round: %v, %s", slot, path, at)
				}
				path = append(path, at)
				words := strings.Fields(servers[at].redirect(slot))
				if at = words[2]; words[0] != "MOVED" {
					break
				}
			}
		}
	}
	if redirects == 0 {
		t.Fatal("nobody redirected")
	}
}

func TestASilentNodeLeadsNoSlot(t *testing.T) {
	h := newHarness(t, Options{Heard: func(id placement.NodeID) bool { return id == "node2" || id == "node3" }})
	for node, ranges := range h.layout().led() {
		if silent := node == 1; silent != (len(ranges) == 0) {
			t.Errorf("node%d leads %d ranges", node, len(ranges))
		}
	}
}

func TestTheLayoutCoversEverySlotWithItsHolders(t *testing.T) {
	for _, c := range []struct {
		nodes, zones int
		copies       placement.Copies
	}{{1, 1, 2}, {2, 1, 2}, {20, 1, 2}, {4, 1, 3}, {7, 3, 3}, {5, 1, placement.All}, {20, 3, placement.All}} {
		nodes := activeNodes(c.nodes)
		for i := range nodes {
			nodes[i].Zone, nodes[i].Seat = placement.Zone(fmt.Sprint(i%c.zones)), uint16(i/c.zones)
		}
		m := placement.Steady(c.copies).Place(nodes)
		server := Server{options: Options{Topology: func() *placement.Map { return m }}}
		l, next := server.layout(), 0
		// valkey-glide puts each node in the shard of the first range that it takes note of.
		shardOf, thin := map[int][]int{}, 0
		for _, r := range l.ranges {
			if shardOf[r.holders[0]] == nil {
				for _, node := range r.holders {
					if shardOf[node] == nil {
						shardOf[node] = r.holders
					}
				}
			}
			for slot := keyspace.Slot(r.first); int(slot) <= r.last; slot++ {
				lacks := func(node int) bool { return !m.Serves(node, slot) }
				if r.first != next || r.holders[0] != m.Serving(slot)[0] || slices.ContainsFunc(r.holders, lacks) {
					t.Fatalf("%+v: %+v follows slot %d", c, r, next-1)
				}
				if shard := shardOf[r.holders[0]]; slices.ContainsFunc(shard, lacks) {
					t.Fatalf("%+v: valkey-glide would send %+v to %v", c, r, shard)
				}
				if len(r.holders) < min(max(c.zones, 2), c.nodes) {
					thin++
				}
			}
			next = r.last + 1
		}
		count := func(ranges [][]slotRange) (slots int) {
			for _, r := range slices.Concat(ranges...) {
				slots += r.last - r.first + 1
			}
			return slots
		}
		if next != keyspace.Slots || count(l.led()) != next || count(l.shards()) != next || thin > c.nodes {
			t.Errorf("%+v: %d slots are covered, %d led, %d in shards and %d short of replicas", c, next, count(l.led()), count(l.shards()), thin)
		}
		if text := l.nodesText(redisID("node0")); strings.Count(text, "myself") != 1 || strings.Count(text, "\n") != c.nodes {
			t.Errorf("%+v: CLUSTER NODES is\n%s", c, text)
		}
	}
}

func TestAReadWhoseSlotIsGivenUpWhileItWaitsIsForwarded(t *testing.T) {
	forward := func(_ context.Context, keys []string, sessionToken string, mode cache.Mode, _ read.Behalf, _ func(int, int) bool) []cache.Answer {
		return []cache.Answer{{Row: fmt.Append(nil, keys, sessionToken, mode == cache.Strict), Token: []byte("next")}}
	}
	onBothLinks(t, Options{Forward: forward, ForwardsAll: func() bool { return true }}, func(t *testing.T, h *harness) {
		c := h.dial()
		key, moved := h.keyServedElsewhere("miss:")
		check := func(command, want string) {
			t.Helper()
			c.send(command, "GET hit:1")
			receive(t, h.awaited).Answer(cache.Answer{Status: cache.Elsewhere})
			c.expect(want, "hit:1")
		}
		check("GET "+key, "["+key+"]false")
		check("FCALL_RO get_strict 1 "+key+" token", "[["+key+"]tokentrue next]")
		h.eventually("no read waits", func(s Stats) bool { return s.Waiting == 0 })
		c.check("READONLY", "+OK")
		check("GET "+key, moved)
	})
}
