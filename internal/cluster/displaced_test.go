package cluster

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// unreachable is a store of which no member answers.
func unreachable(context.Context, string, config.Spec, []keyspace.Shard, config.Logins) error {
	return errors.New("no member answers")
}

// losing returns a cluster that reaches no member, and the nodes that it has just lost.
func losing(t *testing.T, nodes, lost int) (*world, *Cluster, []placement.NodeID) {
	w := newWorld(t)
	w.reach = unreachable
	var all []*Cluster
	for i := range nodes {
		all = append(all, w.joinWith(fmt.Sprint("n", i), w.addr(), file("xy", 1)))
	}
	w.settle(all...)
	var names []placement.NodeID
	for _, c := range all[nodes-lost:] {
		c.Close()
		w.silent.Store(c.self, true)
		names = append(names, c.self)
	}
	return w, all[0], names
}

func TestAMarkThatHalfOfTheNodesMightNotHearOfWaitsForTheOperatorsWord(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{2, 1}, {4, 2}, {5, 3}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			_, c, lost := losing(t, size[0], size[1])
			refused := func(when string) {
				t.Helper()
				if err := c.MarkOut(t.Context(), 0, "y", true); !errors.Is(err, errUntold) || !strings.Contains(err.Error(), fmt.Sprintf("%q", lost)) {
					t.Fatalf("%s, got %v", when, err)
				}
			}
			eventually(t, "the nodes are removed", func() bool {
				refused("before the removal")
				return len(c.View().Map.Nodes) == size[0]-size[1]
			})
			refused("after the removal")
			etcd := c.config.Load().Etcd
			for _, wrong := range []placement.NodeID{c.self, "mistyped"} {
				if NoteStopped(t.Context(), etcd, []placement.NodeID{wrong}) == nil {
					t.Errorf("%s is taken to have stopped", wrong)
				}
			}
			must(t, NoteStopped(t.Context(), etcd, lost))
			eventually(t, "the mark is taken", func() bool { return c.MarkOut(t.Context(), 0, "y", true) == nil })
		})
	}
}

func TestASilentMinorityHoldsUpNoMarkAndIsForgotten(t *testing.T) {
	w, c, _ := losing(t, 5, 2)
	eventually(t, "the nodes are removed", func() bool { return len(c.View().Map.Nodes) == 3 })
	eventually(t, "the mark is taken", func() bool { return c.MarkOut(t.Context(), 0, "y", true) == nil })
	eventually(t, "the nodes are forgotten", func() bool { return !w.has(displacedKey) })
}

func TestOnlyAProcessAtTheSameAddressShowsThatASilentOneHasStopped(t *testing.T) {
	t.Parallel()
	for address, want := range map[string]error{"": nil, "peer_advertise: 127.0.0.1:1\n": errUntold} {
		for _, removed := range []bool{false, true} {
			t.Run(fmt.Sprint(want == nil, removed), func(t *testing.T) {
				w, c, lost := losing(t, 2, 1)
				eventually(t, "the node is removed", func() bool { return !removed || len(c.View().Map.Nodes) == 1 })
				w.silent.Clear()
				w.settle(c, w.joinWith(string(lost[0]), w.addr(), file("xy", 1)+address))
				if err := c.MarkOut(t.Context(), 0, "y", true); !errors.Is(err, want) {
					t.Errorf("got %v", err)
				}
			})
		}
	}
}

func TestARestartThatMovesEveryDatabaseWaitsForADeadNodesKeyToLapse(t *testing.T) {
	w := newWorld(t)
	for _, c := range []*Cluster{w.joinWith("a", w.addr(), file("x", 1)), w.joinWith("b", w.addr(), file("x", 1))} {
		c.Close()
	}
	if got := inService(w.joinWith("a", w.addr(), file("y", 1))); got != "y" {
		t.Errorf("the members are %s", got)
	}
}
