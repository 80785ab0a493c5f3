package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/freshet/freshet/internal/config"
)

// machine is a node with a file on disk, which it may or may not have loaded.
type machine struct {
	*Cluster
	w          *world
	name, path string
}

func (w *world) machine(name, file string) *machine {
	m := &machine{w: w, name: name, path: filepath.Join(w.t.TempDir(), "freshet.yaml")}
	m.write(file)
	m.start()
	return m
}

func (m *machine) write(file string) {
	text := fmt.Sprintf("name: %s\netcd: {endpoints: ['http://%s']}\n%s", m.name, m.w.addr(), file)
	must(m.w.t, os.WriteFile(m.path, []byte(text), 0o600))
}

func (m *machine) load() *config.Node {
	cfg, err := config.Flags{}.Load(m.path)
	must(m.w.t, err)
	return cfg
}

func (m *machine) start() {
	var err error
	m.Cluster, err = m.w.tryJoin(m.w.t.Context(), m.load())
	must(m.w.t, err)
}

func (m *machine) stop() {
	must(m.w.t, m.Leave(m.w.t.Context()))
	m.Close()
}

func (m *machine) restart() { m.stop(); m.start() }

// edit reloads a new file, and waits until the other machines have looked at theirs.
func (m *machine) edit(file string, others ...*machine) {
	m.write(file)
	must(m.w.t, reload(m.Cluster, m.load()))
	for _, other := range others {
		eventually(m.w.t, other.name+" has looked at its file", func() (looked bool) {
			m.state.read(func(r *records) { looked = r.files[other.self].Under == r.stamp })
			return looked
		})
	}
}

func (m *machine) keeps(members string, originLimit int) {
	m.w.t.Helper()
	time.Sleep(3 * renewEvery)
	if inService(m.Cluster) != members || limit(m.Cluster) != originLimit {
		m.w.t.Fatalf("the cluster has %s and a limit of %d, want %s and %d", inService(m.Cluster), limit(m.Cluster), members, originLimit)
	}
}

func (m *machine) namesTheCommand() {
	m.w.t.Helper()
	if err := m.Obstacle(); err == nil || !strings.Contains(err.Error(), "freshet reload --publish") {
		m.w.t.Errorf("the obstacle is %v", err)
	}
}

func file(hosts string, originLimit int) string {
	return storeOn("primary", hosts) + fmt.Sprintln("origin_limit:", originLimit)
}

func TestAFileFromBeforeTheLastChangeUndoesNothing(t *testing.T) {
	t.Parallel()
	for name, history := range map[string]func(a, b *machine){
		"it was in force": func(a, b *machine) {
			b.write(file("x", 2))
			a.edit(file("x", 2), b)
			a.edit(file("x", 3), b)
		},
		"it never was": func(a, b *machine) {
			b.write(file("x", 2))
			a.edit(file("x", 3), b)
		},
		"it came late": func(a, b *machine) {
			a.edit(file("x", 2), b)
			a.edit(file("x", 3), b)
			b.write(file("x", 2))
		},
		"the node was away": func(a, b *machine) {
			b.stop()
			b.write(file("x", 2))
			a.edit(file("x", 3))
			b.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a, b := w.machine("a", file("x", 1)), w.machine("b", file("x", 1))
			history(a, b)
			must(t, reload(b.Cluster, b.load()))
			b.restart()
			a.stop()
			b.keeps("x", 3)
			b.namesTheCommand()
			b.edit(file("x", 4))
			b.keeps("x", 4)
		})
	}
}

func TestAFileThatWasCopiedEverywhereCanBeEditedAnywhere(t *testing.T) {
	w := newWorld(t)
	a, b := w.machine("a", file("x", 1)), w.machine("b", file("x", 1))
	b.write(file("xy", 2))
	a.edit(file("xy", 2), b)
	b.edit(file("x", 1))
	b.keeps("x", 1)
}

func TestAnEditOfAnOldFileUnlistsNoMember(t *testing.T) {
	w := newWorld(t)
	a, b := w.machine("a", file("x", 1)), w.machine("b", file("x", 1))
	a.edit(file("xy", 1), b)
	b.edit(file("x", 2))
	b.keeps("xy", 1)
	b.namesTheCommand()

	// Nor does a new machine whose file was made from it, though it outlives the others.
	c := w.machine("c", file("x", 3))
	a.stop()
	b.stop()
	c.keeps("xy", 1)
	c.namesTheCommand()
	must(t, c.Reload(t.Context(), c.load(), Always))
	c.keeps("x", 3)
}

func TestARolloutRemovesAMemberThatARolloutListed(t *testing.T) {
	w := newWorld(t)
	old := w.machine("first", file("x", 1))
	for _, hosts := range []string{"xy", "y"} {
		next := w.machine(hosts+"-node", file(hosts, 1))
		old.stop()
		eventually(t, "the members are "+hosts, func() bool { return inService(next.Cluster) == hosts })
		old = next
	}
}

func TestARestartOfTheOnlyUpToDateNodeIsNoRollback(t *testing.T) {
	w := newWorld(t)
	a, b := w.machine("a", file("x", 1)), w.machine("b", file("x", 1))
	a.edit(file("xy", 1))
	b.stop()
	c := w.machine("c", file("x", 1))
	a.stop()
	c.keeps("xy", 1)
}

func TestAnOldFileOfTheLastReleaseUndoesNothing(t *testing.T) {
	w := newWorld(t)
	for _, c := range []change{
		put(loadedKey("a"), digest(w.config("a", w.addr(), file("x", 1)).Spec)), put(specKey, w.config("a", w.addr(), file("x", 2)).Spec),
	} {
		_, err := w.client.Put(t.Context(), "/freshet/"+c.key, string(c.value))
		must(t, err)
	}
	a := w.machine("a", file("x", 1))
	a.keeps("x", 2)
}

// lose gives the nodes behind a route an empty etcd, in which meanwhile may start others.
func (w *world) lose(r *route, meanwhile func()) {
	r.leadTo("")
	w.startEtcd()
	meanwhile()
	r.leadTo(w.addr())
}

func TestARolloutEndsThoughEtcdLosesItsDataHalfWay(t *testing.T) {
	t.Parallel()
	for _, founder := range []bool{false, true} {
		t.Run(fmt.Sprint("a new node comes first: ", founder), func(t *testing.T) {
			w := newWorld(t)
			r := w.newRoute()
			old := w.joinWith("old", r.addr, file("x", 1))
			var next *Cluster
			if founder {
				w.lose(r, func() { next = w.joinWith("new", w.addr(), file("xy", 1)) })
			} else {
				next = w.joinWith("new", r.addr, file("xy", 1))
				w.lose(r, func() {})
			}
			eventually(t, "the records are back", func() bool { return w.alive("old") && w.alive("new") && old.Connected() && inService(next) == "x" })
			must(t, old.Leave(t.Context()))
			eventually(t, "the file is published", func() bool { return inService(next) == "xy" })
		})
	}
}

func TestAnEditSurvivesARestartIntoAnEmptiedEtcd(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a, b := w.joinWith("a", r.addr, file("x", 1)), w.joinWith("b", r.addr, file("x", 1))
	awaitMembers(t, a, "a:joining b:joining")
	b.Close()
	w.lose(r, func() { w.joinWith("b", w.addr(), file("xy", 1)) })
	eventually(t, "the edit is in force", func() bool { return inService(a) == "xy" })
}

func TestAReloadRightAfterEtcdLostItsDataTakesEffect(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a, b := w.joinWith("a", r.addr, file("x", 1)), w.joinWith("b", r.addr, file("x", 1))
	w.lose(r, func() {})
	w.reloadUntilTaken(b, r, file("xy", 1))
	eventually(t, "the edit is in force", func() bool { return inService(a) == "xy" })
}

// snapshot copies the etcd behind a route, and returns what restores it.
func (w *world) snapshot(r *route) (restore func()) {
	live, copied := w.etcd.Config().Dir, filepath.Join(w.t.TempDir(), "snapshot")
	restart := func(dir string, meanwhile func()) {
		r.leadTo("")
		w.stopEtcd()
		meanwhile()
		w.startEtcd(func(cfg *embed.Config) { cfg.Dir = dir })
		r.leadTo(w.addr())
	}
	restart(live, func() { must(w.t, os.CopyFS(copied, os.DirFS(live))) })
	return func() { restart(copied, func() {}) }
}

// reloadUntilTaken waits out the time in which a node takes etcd to be away.
func (w *world) reloadUntilTaken(c *Cluster, r *route, text string) {
	w.t.Helper()
	cfg := w.config(string(c.self), r.addr, text)
	eventually(w.t, "the file is taken", func() bool { return reload(c, cfg) == nil && len(c.Differences(cfg.Spec)) == 0 })
}

func TestAnUneditedFileUndoesNothingAfterEtcdWasRestored(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a, b := w.joinWith("a", r.addr, file("x", 1)), w.joinWith("b", r.addr, file("x", 1))
	restore := w.snapshot(r)
	w.reloadUntilTaken(a, r, file("x", 2))
	w.reloadUntilTaken(b, r, file("x", 2))
	w.reloadUntilTaken(a, r, file("xy", 2))
	restore()
	b.Close()
	b = w.joinWith("b", r.addr, file("x", 2))
	eventually(t, "the records are back", func() bool { return inService(b) == "xy" })
	if time.Sleep(3 * renewEvery); inService(a) != "xy" {
		t.Errorf("the members are %s", inService(a))
	}
}

func TestAShardCanBeAddedAfterEtcdWasRestoredToBeforeTheSplit(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a := w.joinWith("a", r.addr, store)
	restore := w.snapshot(r)
	const split = "routing: {by: modulo, buckets: 8, initial_shards: 1}\n"
	w.reloadUntilTaken(a, r, store+split)
	restore()
	w.reloadUntilTaken(a, r, store+"  - postgres://u@c/app\n"+split)
}

func TestAnUpgradeThatWasRolledBackLeavesNoRecordThatUndoesAnEdit(t *testing.T) {
	w := newWorld(t)
	of := func(limit int) config.Spec { return w.config("a", w.addr(), file("x", limit)).Spec }
	for _, c := range []change{
		put(fileKey("a"), fileRecord{Digest: digest(of(1))}), put(loadedKey("a"), digest(of(2))), put(specKey, of(3)),
	} {
		_, err := w.client.Put(t.Context(), "/freshet/"+c.key, string(c.value))
		must(t, err)
	}
	a := w.machine("a", file("x", 2))
	a.keeps("x", 3)
}
