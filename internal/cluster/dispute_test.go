package cluster

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
)

func markedOut(text, member string) string {
	return strings.Replace(text, "name: "+member, "out: true, name: "+member, 1)
}

func withTables(tables string, originLimit int) string {
	return strings.Replace(file("x", originLimit), "[trips]", "["+tables+"]", 1)
}

func tablesOf(c *Cluster) (text string) {
	for _, t := range c.View().Spec.Tables {
		text += fmt.Sprintf("%s=%s ", t.Name, t.Relation)
	}
	return strings.TrimSpace(text)
}

func awaitDispute(t *testing.T, want bool, nodes ...*Cluster) {
	t.Helper()
	for _, c := range nodes {
		eventually(t, fmt.Sprint("there is a dispute: ", want), func() bool {
			return strings.Contains(c.View().Dispute, "freshet reload --publish") == want
		})
	}
}

// roll replaces every node under a new name, and fails if the cluster stops meanwhile.
func (f *fleet) roll(file string) {
	f.t.Helper()
	for range len(f.nodes) {
		f.add(file)
		if dispute := f.nodes[len(f.nodes)-1].View().Dispute; dispute != "" {
			f.t.Fatal("in the middle of a rollout, a node " + dispute)
		}
		f.removeOldest()
	}
}

func (f *fleet) serves(members string) {
	f.t.Helper()
	for _, c := range f.nodes {
		eventually(f.t, "the members are "+members, func() bool { return inService(c) == members && c.View().Dispute == "" })
	}
}

func fleetWith(t *testing.T, file string) *fleet {
	f := &fleet{world: newWorld(t)}
	f.add(file)
	f.add(file)
	return f
}

func (f *fleet) editAll(file string) {
	for _, c := range f.nodes {
		must(f.t, reload(c, f.config(string(c.self), f.addr(), file)))
	}
}

func TestARolloutBringsBackAMemberThatWasOut(t *testing.T) {
	t.Parallel()
	for name, mark := range map[string]func(*fleet, string){"by a rollout": (*fleet).roll, "by an edit": (*fleet).editAll} {
		t.Run(name, func(t *testing.T) {
			f := fleetWith(t, file("xy", 1))
			mark(f, markedOut(file("xy", 1), "y"))
			f.serves("x")
			f.roll(file("xy", 1))
			f.serves("xy")
		})
	}
}

func TestARollbackThatCouldDoHarmStopsTheClusterUntilItIsPublished(t *testing.T) {
	t.Parallel()
	for name, files := range map[string][2]string{
		"another relation":            {withTables("trips", 1), withTables("{name: trips, relation: next}", 1)},
		"one member for another":      {file("xy", 1), file("xz", 1)},
		"a member and a higher limit": {file("xy", 2), markedOut(file("xy", 1), "y")},
	} {
		t.Run(name, func(t *testing.T) {
			f := fleetWith(t, files[0])
			f.editAll(files[1])
			f.roll(files[0])
			awaitDispute(t, true, f.nodes...)

			f.add(files[1])
			awaitDispute(t, false, f.nodes...)
			must(t, f.nodes[2].Leave(t.Context()))
			f.nodes = f.nodes[:2]
			awaitDispute(t, true, f.nodes...)

			cfg := f.nodes[0].config.Load()
			must(t, f.nodes[0].Reload(t.Context(), cfg, Always))
			awaitDispute(t, false, f.nodes...)
			if left := f.nodes[0].Differences(cfg.Spec); len(left) > 0 {
				t.Errorf("still, %v", left)
			}
		})
	}
}

func TestARolloutThatCannotEndStopsTheCluster(t *testing.T) {
	t.Parallel()
	before := storeOn("quorum", "xy")
	for name, files := range map[string][2]string{
		"the files differ":        {storeOn("quorum", "xyz"), storeOn("quorum", "xyz") + "origin_limit: 2\n"},
		"the members change much": {storeOn("quorum", "xyzuv"), storeOn("quorum", "xyzuv")},
	} {
		t.Run(name, func(t *testing.T) {
			f := fleetWith(t, before)
			for _, next := range files {
				f.add(next)
				f.removeOldest()
			}
			awaitDispute(t, true, f.nodes...)
		})
	}
}

func TestAStaleMachineThatOutlivesALargerClusterBringsNoMemberBack(t *testing.T) {
	f := fleetWith(t, file("xy", 1))
	f.editAll(file("x", 1))
	f.add(file("xy", 1))
	f.removeOldest()
	f.removeOldest()
	awaitDispute(t, true, f.nodes...)
	f.add(file("x", 1))
	f.serves("x")
}

func TestAStaleFileBringsBackNoTableAndNoRelation(t *testing.T) {
	t.Parallel()
	const was = "trips, secrets"
	for change, is := range map[string]string{"a relation": "{name: trips, relation: next}, secrets", "a table": "trips"} {
		for way, arrive := range map[string]func(a, b *machine) *machine{
			"edited": func(_, b *machine) *machine {
				b.write(withTables(was, 2))
				b.restart()
				return b
			},
			"on a new machine": func(a, b *machine) *machine {
				a.stop()
				b.stop()
				return a.w.machine("c", withTables(was, 2))
			},
		} {
			t.Run(change+", "+way, func(t *testing.T) {
				w := newWorld(t)
				a, b := w.machine("a", withTables(was, 1)), w.machine("b", withTables(was, 1))
				a.edit(withTables(is, 1), b)
				want := tablesOf(a.Cluster)
				stale := arrive(a, b)
				if stale.keeps("x", 1); tablesOf(stale.Cluster) != want {
					t.Fatalf("the tables are %s", tablesOf(stale.Cluster))
				}
				stale.namesTheCommand()
				stale.edit(withTables(is+", added", 3))
				stale.keeps("x", 3)
			})
		}
	}
}

func TestAnEditOfAFileFromBeforeTheUpgradeBringsBackNoTable(t *testing.T) {
	w := newWorld(t)
	for _, c := range []change{
		put(loadedKey("a"), digest(w.config("a", w.addr(), withTables("trips, secrets", 1)).Spec)), put(specKey, w.config("a", w.addr(), file("x", 1)).Spec),
	} {
		_, err := w.client.Put(t.Context(), "/freshet/"+c.key, string(c.value))
		must(t, err)
	}
	a := w.machine("a", withTables("trips, secrets", 1))
	a.edit(withTables("trips, secrets", 2))
	a.keeps("x", 1)
}

// emptied returns two stopped machines and an empty etcd. The second machine's file lacks an edit of the first's.
func emptied(t *testing.T, was, is string) (current, stale *machine) {
	w := newWorld(t)
	current, stale = w.machine("a", was), w.machine("b", was)
	current.edit(is, stale)
	current.stop()
	stale.stop()
	w.startEtcd()
	for m, text := range map[*machine]string{current: is, stale: was} {
		m.write(text) // for etcd's address
		must(t, os.Chtimes(m.path, time.Time{}, time.Now().Add(-time.Minute)))
	}
	return current, stale
}

func TestFilesThatContradictEachOtherAfterEtcdWasEmptiedStopTheCluster(t *testing.T) {
	t.Parallel()
	for name, files := range map[string][2]string{
		"a member":   {file("x", 1), file("xy", 1)},
		"a relation": {file("x", 1), withTables("{name: trips, relation: next}", 1)},
		"a table":    {withTables("trips, secrets", 1), file("x", 1)},
	} {
		for _, chosen := range []string{"a", "b"} {
			t.Run(name+", settled for "+chosen, func(t *testing.T) {
				current, stale := emptied(t, files[0], files[1])
				stale.start()
				current.start()
				awaitDispute(t, true, stale.Cluster, current.Cluster)
				right := map[string]*machine{"a": current, "b": stale}[chosen]
				must(t, right.Reload(t.Context(), right.load(), Always))
				for _, m := range []*machine{current, stale} {
					m.restart()
					if left := m.Differences(right.load().Spec); len(left) > 0 || m.View().Dispute != "" {
						t.Errorf("%s has %v, and the dispute %q", m.name, left, m.View().Dispute)
					}
				}
			})
		}
	}
}

func TestAFileFromBeforeEtcdWasEmptiedIsNoRollout(t *testing.T) {
	current, stale := emptied(t, file("x", 1), file("xy", 1))
	current.start()
	stale.start()
	current.stop()
	stale.keeps("xy", 1)
	awaitDispute(t, false, stale.Cluster)
}

// TF6 stays open where nothing that runs remembers what etcd has lost.
func TestAStaleNodeThatIsAloneInAnEmptiedEtcdDoesNotServe(t *testing.T) {
	_, stale := emptied(t, file("x", 1), file("xy", 1))
	stale.start()
	var broken error
	if inService(stale.Cluster) != "xy" && stale.View().Dispute == "" {
		broken = errors.New("the cluster serves without a member that can be promoted")
	}
	knownbug.Assumed(t, "TF6", broken)
}

// marking returns a node behind a route, which has marked a member out and keeps a tripwire.
func marking(t *testing.T) (*world, *route, *Cluster) {
	w := newWorld(t)
	r := w.newRoute()
	a := w.joinWith("a", r.addr, file("xy", 1))
	must(t, a.MarkOut(t.Context(), 0, "y", true))
	eventually(t, "there is a tripwire", func() (kept bool) {
		a.state.read(func(r *records) { kept = r.tripwire.Late > 0 })
		return kept
	})
	return w, r, a
}

func TestAMarkDoesNotComeBackWithASnapshotWhileNoNodeRuns(t *testing.T) {
	t.Parallel()
	for members, out := range map[string]bool{"xy": false, "x": true} {
		t.Run(members, func(t *testing.T) {
			w, r, a := marking(t)
			restore := w.snapshot(r)
			eventually(t, "y is marked in", func() bool { return a.MarkOut(t.Context(), 0, "y", false) == nil })
			a.Close()
			restore()
			a = w.joinWith("a", r.addr, file("xy", 1))
			if dispute := a.View().Dispute; !strings.Contains(dispute, "freshet member in 0 y") {
				t.Fatalf("the cluster has %s, and the dispute %q", inService(a), dispute)
			}
			eventually(t, "the word is taken", func() bool { return a.MarkOut(t.Context(), 0, "y", out) == nil })
			if inService(a) != members || a.View().Dispute != "" {
				t.Errorf("the cluster has %s, and the dispute %q", inService(a), a.View().Dispute)
			}
		})
	}
}

func TestAMarkStandsIfEtcdOrSomeNodeHasRunThroughout(t *testing.T) {
	w, r, a := marking(t)
	stands := func(c *Cluster) {
		t.Helper()
		if inService(c) != "x" || c.View().Dispute != "" {
			t.Fatalf("the cluster has %s, and the dispute %q", inService(c), c.View().Dispute)
		}
	}
	a.Close()
	a = w.joinWith("a", r.addr, file("xy", 1))
	stands(a)
	w.snapshot(r) // which restarts etcd
	stands(w.joinWith("b", r.addr, file("xy", 1)))
}

func TestEditsOnBothSidesOfAMoveToAnotherEtcdStopTheCluster(t *testing.T) {
	w := newWorld(t)
	first, way := w.addr(), w.newRoute()
	a, b := w.joinWith("a", way.addr, file("x", 1)), w.joinWith("b", first, file("x", 1))
	w.startEtcd()
	move := func(c *Cluster) {
		must(t, c.Reconnect(t.Context(), w.config("a", w.addr(), store).Etcd))
		eventually(t, "the node has moved", func() bool { return w.alive(string(c.self)) })
	}
	way.leadTo("") // or else it would close the old etcd, which would take no edit
	move(a)
	for c, members := range map[*Cluster]string{a: "xy", b: "xz"} {
		eventually(t, "the edit is taken", func() bool {
			return reload(c, w.config(string(c.self), first, file(members, 1))) == nil && inService(c) == members
		})
	}
	move(b)
	awaitDispute(t, true, a, b)
	eventually(t, "the operator's word is taken", func() bool { return a.Reload(t.Context(), w.config("a", first, file("xyz", 1)), Always) == nil })
	for _, c := range []*Cluster{a, b} {
		eventually(t, "all members are listed", func() bool { return inService(c) == "xyz" })
	}
	if time.Sleep(3 * renewEvery); a.View().Dispute != "" {
		t.Error("a node still " + a.View().Dispute)
	}
}

func TestARoutingCanBeRolledBackAsTheRefusalsAdvise(t *testing.T) {
	w := newWorld(t)
	routed := func(buckets int) string { return store + fmt.Sprintf("routing: {buckets: %d}\n", buckets) }
	w.machine("a", routed(4)).stop()
	w.machine("b", routed(8)).stop()
	c := w.machine("c", routed(4))
	c.namesTheCommand()
	if err := c.Reload(t.Context(), c.load(), Always); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "stopped") {
		t.Fatalf("got %v", err)
	}
	c.stop()
	if got := w.machine("d", routed(4)).View().Spec.Routing.Buckets; got != 4 {
		t.Errorf("%d buckets", got)
	}
}

func TestARolloutAfterAnEditReplacesAMember(t *testing.T) {
	t.Parallel()
	for name, edits := range map[string][]string{
		"the edit was of a limit":      {file("xy", 2)},
		"the edits added another, too": {file("xyw", 1), file("xyw", 2)},
	} {
		t.Run(name, func(t *testing.T) {
			f := fleetWith(t, file("xy", 1))
			for _, edit := range edits {
				f.editAll(edit)
			}
			members := strings.Replace(inService(f.nodes[len(f.nodes)-1]), "y", "z", 1)
			f.roll(file(members, 2))
			f.serves(members)
		})
	}
}

func TestARolloutReplacesAMemberThatAnEditAddedOnceThatIsMarkedOut(t *testing.T) {
	f := fleetWith(t, file("x", 1))
	f.editAll(file("xy", 1))
	eventually(t, "y is marked out", func() bool { return f.nodes[0].MarkOut(t.Context(), 0, "y", true) == nil })
	f.roll(file("xz", 1))
	f.serves("xz")
}

func TestARolloutUndoesNoSafeguardOfAnEarlierEdit(t *testing.T) {
	f := fleetWith(t, file("x", 1))
	f.editAll(file("xy", 1))
	f.editAll(file("xy", 2))
	f.roll(file("xz", 2))
	awaitDispute(t, true, f.nodes...)
}

func TestAFileThatIsWrittenAtEachStartStillContradictsAStaleFounder(t *testing.T) {
	next := withTables("{name: trips, relation: next}", 1)
	current, stale := emptied(t, file("x", 1), next)
	stale.start()
	current.write(next)
	current.start()
	awaitDispute(t, true, stale.Cluster, current.Cluster)
	stale.stop()
	eventually(t, "the file that is left is published", func() bool { return tablesOf(current.Cluster) == "trips=next" && current.View().Dispute == "" })
}

func TestARolloutShowsNoColumnsOfATableThatAnEditAddedWithoutThem(t *testing.T) {
	f := fleetWith(t, withTables("trips, riders", 1))
	f.editAll(withTables("riders", 1))
	f.editAll(withTables("{name: trips, columns: [id]}, riders", 1))
	stale := f.config("c", f.addr(), withTables("trips, riders", 2)).Spec
	f.nodes[0].state.read(func(r *records) {
		if !r.undoesEdits(stale) {
			t.Errorf("a file that shows all columns undoes none of %q", r.edited)
		}
	})
}

func TestADoubtedMarkIsNamedAsItsMemberIsNow(t *testing.T) {
	member := config.Member{Name: "s0m2", URL: "postgres://y/app"}
	mark := outKey(0, member)
	member.Name = "s0m1"
	r := &records{spec: &config.Spec{Shards: []config.Shard{{Members: []config.Member{member}}}}, marks: map[string]bool{mark: true}, doubted: doubts{mark: 0}}
	if doubt := r.doubt(); !strings.Contains(doubt, "member out 0 s0m1") {
		t.Error(doubt)
	}
}

func TestAMarkDoesNotComeBackWithASnapshotFromBeforeItsTripwire(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a := w.joinWith("a", r.addr, file("xy", 1))
	must(t, a.MarkOut(t.Context(), 0, "y", true))
	a.Close()
	restore := w.snapshot(r)
	a = w.joinWith("a", r.addr, file("xy", 1))
	eventually(t, "y is marked in", func() bool { return a.MarkOut(t.Context(), 0, "y", false) == nil })
	a.Close()
	restore()
	if a = w.joinWith("a", r.addr, file("xy", 1)); inService(a) != "xy" && a.View().Dispute == "" {
		t.Error("the cluster serves under a mark that was withdrawn")
	}
}
