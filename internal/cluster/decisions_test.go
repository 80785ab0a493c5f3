package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/protocol"
)

var bypassTrips = Bypass{Tables: []string{"trips"}}

func TestCommandsOnEitherSideOfAMoveToAnotherEtcdAllStand(t *testing.T) {
	t.Parallel()
	for _, busier := range []int{0, 1} {
		t.Run(fmt.Sprint("more commands at node ", busier), func(t *testing.T) {
			w := newWorld(t)
			way := w.newRoute()
			nodes := []*Cluster{w.joinWith("a", way.addr, file("xyz", 1)), w.joinWith("b", w.addr(), file("xyz", 1))}
			a, b := nodes[0], nodes[1]
			must(t, a.MarkOut(t.Context(), 0, "z", true))
			eventually(t, "b has the mark", func() bool { return inService(b) == "xy" })
			w.startEtcd()
			move := func(c *Cluster) {
				must(t, c.Reconnect(t.Context(), w.config("a", w.addr(), store).Etcd))
				eventually(t, "the node has moved", func() bool { return w.alive(string(c.self)) })
			}
			way.leadTo("") // or else it would close the old etcd, which would take no command
			move(a)
			eventually(t, "z is marked in", func() bool { return a.MarkOut(t.Context(), 0, "z", false) == nil })
			must(t, b.SetBypass(t.Context(), bypassTrips, true))
			for range 3 {
				must(t, nodes[busier].SetBypass(t.Context(), Bypass{Shards: []keyspace.Shard{0}}, false))
			}
			move(b)
			for _, c := range nodes {
				eventually(t, "both commands stand", func() bool { return inService(c) == "xyz" && c.View().Bypass.Covers("trips", 0) })
			}
		})
	}
}

// refound has a new node begin the records anew, out of the sight of one that has published a limit of 2 and marked y out.
func refound(t *testing.T, founders string, meanwhile func(w *world, founder *Cluster)) (elder, founder *Cluster) {
	w := newWorld(t)
	r := w.newRoute()
	elder = w.joinWith("a", r.addr, file("xy", 1))
	must(t, reload(elder, w.config("a", r.addr, file("xy", 2))))
	must(t, elder.MarkOut(t.Context(), 0, "y", true))
	w.lose(r, func() {
		founder = w.joinWith("b", w.addr(), founders)
		meanwhile(w, founder)
	})
	return elder, founder
}

func bothReach(t *testing.T, a, b *Cluster, originLimit int, bypassed bool) {
	t.Helper()
	for _, c := range []*Cluster{a, b} {
		awaitMembers(t, c, "a:joining b:joining")
		eventually(t, "the settings and the marks are right", func() bool {
			return limit(c) == originLimit && inService(c) == "x" && c.View().Bypass.Covers("trips", 0) == bypassed
		})
	}
}

func TestACommandOutlastsTheRecordsThatGiveWay(t *testing.T) {
	elder, founder := refound(t, file("xy", 1), func(_ *world, founder *Cluster) { must(t, founder.SetBypass(t.Context(), bypassTrips, true)) })
	bothReach(t, elder, founder, 2, true)
}

func TestNoClockDecidesBetweenTwoSetsOfRecords(t *testing.T) {
	var founder *Cluster
	elder, _ := refound(t, file("xy", 3), func(w *world, first *Cluster) {
		first.Close()
		slow := put(editionKey, edition{Founded: time.Now().Add(-time.Hour).UnixMicro()})
		_, err := w.client.Put(t.Context(), "/freshet/"+slow.key, string(slow.value))
		must(t, err)
		founder = w.joinWith("b", w.addr(), file("xy", 3))
	})
	bothReach(t, elder, founder, 2, false)
}

func TestANodeThatReturnsLateBringsItsMarksAndUndoesNoNewFile(t *testing.T) {
	t.Parallel()
	for founders, want := range map[int]int{1: 2, 3: 3} {
		t.Run(fmt.Sprint("the founder's limit is ", founders), func(t *testing.T) {
			elder, founder := refound(t, file("xy", founders), func(w *world, _ *Cluster) {
				_, err := w.client.Delete(t.Context(), "/freshet/"+youngKey) // as its lease would
				must(t, err)
			})
			bothReach(t, elder, founder, want, false)
		})
	}
}

func TestADropReachesANodeThatWasAwayWhoeverRestarts(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a, b := w.join("a"), w.joinWith("b", r.addr, store)
	// b knows of drops that only the nodes' memories held.
	known := protocol.Drop{Table: "trips", Count: 3, Cause: protocol.Distrusted}
	for range 2 {
		r.leadTo("")
		must(t, a.RecordDrops(t.Context(), map[keyspace.Shard]protocol.Drops{0: {{Table: "trips"}}}))
		a.Close()
		a = w.join("a")
		r.leadTo(w.addr())
		eventually(t, "b has news of a drop", func() bool { return b.View().Drops[0].Of("trips").After(known) })
		known = b.View().Drops[0].Of("trips")
	}
}

func TestAPassedOnDropIsRecordedAsItIsAndNeverLowersTheRecord(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	keep := func(drop protocol.Drop) {
		must(t, a.KeepDrops(t.Context(), map[keyspace.Shard]protocol.Drops{0: {drop}}))
	}
	second := protocol.Drop{Table: "trips", Count: 2, Cause: protocol.Distrusted}
	keep(second)
	keep(protocol.Drop{Table: "trips", Count: 1, Cause: protocol.Mismatch})
	if got := w.join("b").View().Drops[0].Of("trips"); got != second {
		t.Errorf("a new node finds %+v, want %+v", got, second)
	}
	must(t, a.RecordDrops(t.Context(), map[keyspace.Shard]protocol.Drops{0: {second}}))
	if got := w.join("c").View().Drops[0].Of("trips"); !got.After(second) || got.Cause != protocol.Asked {
		t.Errorf("after the operator's drop, a new node finds %+v", got)
	}
}
