package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/freshet/freshet/internal/config/tlstest"
	"github.com/freshet/freshet/internal/model/placement"
)

// evictionTime is long enough for a node that is going to be removed to be so.
const evictionTime = (evictAfter + 3) * renewEvery

func TestNodeTurnsActiveOnlyWhenWarmForTheCurrentTarget(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	alone := a.View().Map.Target
	b := w.join("b")
	awaitMembers(t, a, "a:joining b:joining")
	a.Warm(alone)
	b.Warm(b.View().Map.Target)
	awaitMembers(t, a, "a:joining b:active")
}

func TestNodesThatStartTogetherTakeDistinctSeats(t *testing.T) {
	w := newWorld(t)
	nodes := make([]*Cluster, 20)
	var joining sync.WaitGroup
	for i := range nodes {
		joining.Go(func() { nodes[i] = w.join(fmt.Sprint("n", i)) })
	}
	joining.Wait()
	w.settle(nodes...)
	var taken [20]bool
	for _, n := range nodes[0].View().Map.Nodes {
		if int(n.Seat) >= len(taken) || taken[n.Seat] {
			t.Fatalf("%s has seat %d", n.ID, n.Seat)
		}
		taken[n.Seat] = true
	}
}

func TestDeadNodeIsRemoved(t *testing.T) {
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	w.settle(a, b)
	b.Close()
	w.silent.Store(b.self, true)
	died := time.Now()
	awaitMembers(t, a, "a:active")
	t.Log("removed after", time.Since(died))
}

func TestNodeThatLosesOnlyEtcdOrOnlyItsPeersStays(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a, b, c := w.join("a"), w.joinWith("b", r.addr, store), w.join("c")
	w.settle(a, b, c)
	before := a.View()
	r.leadTo("")
	w.silent.Store(c.self, true)
	eventually(t, "b's liveness key lapses", func() bool { return !w.alive("b") })
	time.Sleep(evictionTime)
	if a.View().Map != before.Map {
		t.Errorf("the members became %s", members(a))
	}
}

func TestANodeThatHearsNobodyRemovesNobody(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a, b, deaf := w.join("a"), w.joinWith("b", r.addr, store), w.join("deaf")
	w.settle(a, b, deaf)
	before := a.View()
	r.leadTo("")
	w.deaf.Store(deaf.self, true)
	eventually(t, "b's liveness key lapses", func() bool { return !w.alive("b") })
	if time.Sleep(evictionTime); a.View().Map != before.Map {
		t.Errorf("the members became %s", members(a))
	}
}

func TestOutageOfEtcdAndItsEndChangeNothing(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a, b := w.joinWith("a", r.addr, store), w.joinWith("b", r.addr, store)
	w.settle(a, b)
	before := a.View()
	r.leadTo("")
	eventually(t, "both notice, and their keys lapse", func() bool {
		return !a.Connected() && !b.Connected() && !w.alive("a") && !w.alive("b")
	})
	if err := a.SetBypass(t.Context(), Bypass{Tables: []string{"trips"}}, false); err == nil {
		t.Error("a change succeeded without etcd")
	}
	r.leadTo(w.addr())
	eventually(t, "both are back", func() bool { return a.Connected() && b.Connected() && w.alive("a") && w.alive("b") })
	time.Sleep(evictionTime)
	if a.View() != before {
		t.Errorf("the members became %s", members(a))
	}
}

func TestRemovedNodeCatchesUpPastACompactionAndJoinsAgain(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a, b := w.join("a"), w.joinWith("b", r.addr, store)
	w.settle(a, b)
	r.leadTo("")
	w.silent.Store(b.self, true)
	awaitMembers(t, a, "a:active")
	must(t, a.MarkOut(t.Context(), 0, "s0m1", true))
	_, err := w.client.Compact(t.Context(), w.etcd.Server.KV().Rev(), clientv3.WithCompactPhysical())
	must(t, err)

	w.silent.Clear()
	r.leadTo(w.addr())
	awaitMembers(t, b, "a:active b:joining")
	if !b.View().Spec.Shards[0].Members[1].Out {
		t.Error("b missed the mark")
	}
	w.settle(a, b)
}

func TestNodesRefillAnEtcdThatLostItsData(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a, b := w.joinWith("a", r.addr, store), w.joinWith("b", r.addr, store)
	w.settle(a, b)
	must(t, reload(a, w.config("a", r.addr, limited(7))))
	must(t, a.MarkOut(t.Context(), 0, "s0m1", true))
	before := a.View()
	r.leadTo("")
	w.startEtcd()
	// A node with the first file finds etcd empty before the others do.
	c := w.join("c")
	r.leadTo(w.addr())
	eventually(t, "the records are back", func() bool { return limit(c) == 7 && inService(c) == "s0m0" })
	for _, node := range []*Cluster{a, b, c} {
		awaitMembers(t, node, "a:active b:active c:joining")
	}
	if after := a.View(); len(after.Spec.Differences(before.Spec)) > 0 || !slices.Equal(after.Map.Nodes[:2], before.Map.Nodes) {
		t.Errorf("the view became %+v", after)
	}
}

func TestANodeThatMissedAMarkDoesNotUndoIt(t *testing.T) {
	w := newWorld(t)
	ra, rb := w.newRoute(), w.newRoute()
	a, b := w.joinWith("a", ra.addr, store), w.joinWith("b", rb.addr, store)
	w.settle(a, b)
	rb.leadTo("")
	must(t, a.MarkOut(t.Context(), 0, "s0m1", true))
	ra.leadTo("")
	w.startEtcd()
	rb.leadTo(w.addr())
	eventually(t, "b is back", func() bool { return w.alive("b") && w.has(specKey) })
	// Their records outnumber the changes that b missed.
	nodes := []*Cluster{a, b, w.join("c"), w.join("d"), w.join("e")}
	ra.leadTo(w.addr())
	for _, node := range nodes {
		awaitMembers(t, node, "a:active b:active c:joining d:joining e:joining")
	}
	for _, node := range nodes {
		eventually(t, "the mark is back", func() bool { return inService(node) == "s0m0" })
	}
}

func TestTheLossOfEtcdsDataChangesNoView(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"restarted", "deleted"} {
		t.Run(how, func(t *testing.T) {
			w := newWorld(t)
			r := w.newRoute()
			a, b := w.joinWith("a", r.addr, store), w.joinWith("b", r.addr, store)
			must(t, a.MarkOut(t.Context(), 0, "s0m1", true))
			w.settle(a, b)
			eventually(t, "the list from before the mark is out of use", func() bool { return len(a.View().FormerLists) == 0 })
			before := a.View()
			if how == "restarted" {
				w.startEtcd()
				r.leadTo(w.addr())
			} else {
				_, err := w.client.Delete(t.Context(), "/", clientv3.WithPrefix())
				must(t, err)
			}
			eventually(t, "both are back", func() bool { return w.alive("a") && w.alive("b") })
			if time.Sleep(evictionTime); a.View() != before {
				t.Errorf("the view became %+v", a.View())
			}
			if got := inService(w.join("c")); got != "s0m0" {
				t.Errorf("a new node has %q in service", got)
			}
		})
	}
}

func TestRecordsThatAreLostDuringUpkeepAreNotTakenForARemoval(t *testing.T) {
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	w.settle(a, b)
	for _, c := range []*Cluster{a, b} {
		c.agent.mu.Lock()
		defer c.agent.mu.Unlock()
	}
	before, _ := b.wished()
	_, err := w.client.Delete(t.Context(), "/", clientv3.WithPrefix())
	must(t, err)
	must(t, b.state.await(t.Context(), func(r *records) bool { return r.behind }))
	for _, step := range []func(context.Context) error{b.agent.publishRecord, b.agent.register} {
		err := step(t.Context())
		if after, _ := b.wished(); after != before || !errors.Is(err, errBehind) {
			t.Fatalf("the node wants the record %+v, after %v", after, err)
		}
	}
}

func TestSecondProcessWithOneNameIsRefused(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{0, 3 * objectionTime, (aliveSeconds + 1) * time.Second} {
		t.Run(fmt.Sprint("at another address, and the objection is ", late, " late"), func(t *testing.T) {
			w := newWorld(t)
			w.refusesNamesake(w.join("a"), "peer: 127.0.0.1:7601\n", late)
		})
		t.Run(fmt.Sprint("at the same address on another host, and the objection is ", late, " late"), func(t *testing.T) {
			w := newWorld(t)
			a := w.join("a")
			var file fileRecord
			eventually(t, "the node has its file's record back", func() bool {
				a.state.read(func(r *records) { file = r.files[a.self] })
				return file.Home != ""
			})
			file.Home = "elsewhere " + a.config.Load().PeerAdvertise
			must(t, a.write(t.Context(), nil, recordFile(a.self, file)...))
			w.refusesNamesake(a, "", late)
		})
	}
}

// refusesNamesake starts a second process with a node's name and some more settings, to which the node objects late.
func (w *world) refusesNamesake(a *Cluster, settings string, late time.Duration) {
	t := w.t
	w.settle(a)
	// etcd grants such a lease if its elections are slow. No stall of the machine makes it lapse.
	lease, err := w.client.Grant(t.Context(), 600)
	must(t, err)
	a.agent.mu.Lock()
	resume := sync.OnceFunc(a.agent.mu.Unlock)
	defer resume()
	a.agent.lease.replace(lease.ID)
	_, err = w.client.Txn(t.Context()).Then(a.agent.operations([]change{put(aliveKey(a.self), aliveRecord{Process: a.agent.process})})...).Commit()
	must(t, err)
	before := a.View()

	second := w.config(string(a.self), w.addr(), store+"origin_limit: 1\n"+settings)
	joined := make(chan error, 1)
	go func() { _, err := w.tryJoin(t.Context(), second); joined <- err }()
	eventually(t, "the second process asks", func() bool { return a.agent.own().alive.Process != a.agent.process })
	time.Sleep(late)
	resume()
	if err := <-joined; !errors.Is(err, ErrNameInUse) {
		t.Fatalf("got %v", err)
	}
	if after := a.View(); len(after.Spec.Differences(before.Spec)) > 0 || !slices.Equal(after.Map.Nodes, before.Map.Nodes) || len(a.Failed()) > 0 {
		t.Error("the running node was disturbed")
	}
}

func TestNodeThatCrashedMayReturnAtAnotherAddress(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	w.settle(a)
	a.Close()
	w.settle(w.joinWith("a", w.addr(), store+"peer: 127.0.0.1:7601\n"))
}

func TestRestartAfterACrashKeepsTheSeatAndJoinsCold(t *testing.T) {
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	w.settle(a, b)
	b.Close()
	crashed := time.Now()
	b = w.join("b")
	t.Log("joined after", time.Since(crashed))
	if own := b.View().Map.Nodes[1]; own.State != placement.Joining || own.Seat != 1 {
		t.Errorf("got %+v", own)
	}
}

func TestProcessThatWasReplacedWhileAwayFails(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	old := w.joinWith("a", r.addr, store)
	r.leadTo("")
	replacement := w.join("a")
	r.leadTo(w.addr())
	eventually(t, "the old process fails", func() bool { return len(old.Failed()) > 0 })
	must(t, old.Leave(t.Context()))
	w.settle(replacement)
}

func TestOneOfTwoProcessesWithANameFailsThoughObjectionsAreLate(t *testing.T) {
	w := newWorld(t)
	first, second := w.newRoute(), w.newRoute()
	old := w.joinWith("a", first.addr, store)
	first.leadTo("")
	replacement := w.joinWith("a", second.addr, store)
	for _, r := range []*route{first, second} {
		r.delay.Store(int64(objectionTime + 50*time.Millisecond))
	}
	first.leadTo(w.addr())
	eventually(t, "a process fails", func() bool { return len(old.Failed())+len(replacement.Failed()) > 0 })
	time.Sleep(evictionTime)
	if len(old.Failed()) > 0 && len(replacement.Failed()) > 0 {
		t.Error("both failed")
	}
}

func TestLeaveWaitsUntilTheOthersAreWarm(t *testing.T) {
	w := newWorld(t)
	a, b, c := w.join("a"), w.join("b"), w.join("c")
	w.settle(a, b, c)
	left := make(chan error, 1)
	go func() { left <- c.Leave(t.Context()) }()
	for _, other := range []*Cluster{a, b} {
		awaitMembers(t, other, "a:active b:active c:leaving")
		select {
		case err := <-left:
			t.Fatalf("Leave returned %v before the others were warm", err)
		case <-time.After(200 * time.Millisecond):
		}
		other.Warm(other.View().Map.Target)
	}
	must(t, <-left)
	awaitMembers(t, a, "a:active b:active")
}

func TestAllNodesCanLeaveAtOnce(t *testing.T) {
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	w.settle(a, b)
	left := make(chan error, 1)
	go func() { left <- a.Leave(t.Context()) }()
	must(t, errors.Join(b.Leave(t.Context()), <-left))
	awaitMembers(t, a, "")
}

func TestJoinWaitsForEtcd(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	r.leadTo("")
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := w.tryJoin(ctx, w.config("a", r.addr, store)); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
	time.AfterFunc(requestTimeout+time.Second, func() { r.leadTo(w.addr()) })
	w.settle(w.joinWith("a", r.addr, store))
}

func TestRecordsOfAnotherFormatStopAJoinAndNotARunningNode(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	_, err := w.client.Put(t.Context(), "/freshet/spec", `{"format": 3, "value": []}`)
	must(t, err)
	if _, err := w.tryJoin(t.Context(), w.config("b", w.addr(), store)); err == nil || !strings.Contains(err.Error(), "format 3") {
		t.Errorf("got %v", err)
	}
	w.settle(a)
	if len(a.View().Spec.Shards) != 1 {
		t.Error("the running node lost its Spec")
	}
}

func TestEtcdWithTLSAndAPassword(t *testing.T) {
	files := tlstest.New(t)
	w := newWorld(t, func(cfg *embed.Config) {
		cfg.BcryptCost = 4
		cfg.ListenClientUrls[0].Scheme = "https"
		cfg.ClientTLSInfo.CertFile, cfg.ClientTLSInfo.KeyFile = files.Cert, files.Key
		cfg.ClientTLSInfo.TrustedCAFile, cfg.ClientTLSInfo.ClientCertAuth = files.Cert, true
	})
	_, errUser := w.client.UserAdd(t.Context(), "root", "right")
	_, errRole := w.client.UserGrantRole(t.Context(), "root", "root")
	_, errAuth := w.client.AuthEnable(t.Context())
	must(t, errors.Join(errUser, errRole, errAuth))
	file := func(password string) string {
		return store + fmt.Sprintf("etcd: {endpoints: ['https://%s'], user: root, password: %s, tls: %s}", w.addr(), password, files.YAML())
	}
	if _, err := w.tryJoin(t.Context(), w.config("a", "", file("wrong"))); err == nil || !strings.Contains(err.Error(), "etcd.password") {
		t.Errorf("got %v", err)
	}
	w.settle(w.joinWith("a", "", file("right")), w.joinWith("b", "", file("right")))
}

// A snapshot has the nodes' leases, and etcd keeps quiet about a watch on a revision that it has yet to reach.
func TestNodesFollowAnEtcdThatWasRestoredFromASnapshot(t *testing.T) {
	t.Parallel()
	for _, history := range []string{"shorter", "longer"} {
		t.Run(history, func(t *testing.T) {
			w := newWorld(t)
			r := w.newRoute()
			a := w.joinWith("a", r.addr, store)
			live, snapshot := w.etcd.Config().Dir, filepath.Join(t.TempDir(), "snapshot")
			stop := func() { r.leadTo(""); w.stopEtcd() }
			start := func(dir string) { w.startEtcd(func(cfg *embed.Config) { cfg.Dir = dir }) }
			write := func(revisions int) {
				for range revisions {
					_, err := w.client.Put(t.Context(), "/another program", "")
					must(t, err)
				}
			}
			stop()
			must(t, os.CopyFS(snapshot, os.DirFS(live)))
			start(live)
			r.leadTo(w.addr())
			write(100)
			eventually(t, "a later change", func() bool { return a.SetBypass(t.Context(), Bypass{Tables: []string{"trips"}}, true) == nil })

			stop()
			if history == "longer" {
				eventually(t, "the outage is noticed", func() bool { return !a.Connected() })
			}
			start(snapshot)
			mark := put(outKey(0, a.View().Spec.Shards[0].Members[1]), true)
			_, err := w.client.Put(t.Context(), "/freshet/"+mark.key, string(mark.value))
			must(t, err)
			if history == "longer" {
				write(200)
			}
			r.leadTo(w.addr())
			eventually(t, "the node hears of the mark", func() bool { return inService(a) == "s0m0" })
			if !a.View().Bypass.Covers("trips", 0) {
				t.Error("the change that came after the snapshot is lost")
			}
		})
	}
}

func TestANodeKeepsItsNameWhenASnapshotBringsBackItsEarlierRun(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	earlier := w.joinWith("a", r.addr, store)
	live, snapshot := w.etcd.Config().Dir, filepath.Join(t.TempDir(), "snapshot")
	stop := func() { r.leadTo(""); w.stopEtcd() }
	start := func(dir string) {
		w.startEtcd(func(cfg *embed.Config) { cfg.Dir = dir })
		r.leadTo(w.addr())
	}
	stop()
	earlier.Close()
	must(t, os.CopyFS(snapshot, os.DirFS(live)))
	start(live)
	a := w.joinWith("a", r.addr, store)

	stop()
	eventually(t, "the outage is noticed", func() bool { return !a.Connected() })
	start(snapshot)
	eventually(t, "the node has its name back, or has failed", func() bool {
		stored, err := w.client.Get(t.Context(), "/freshet/"+aliveKey("a"))
		must(t, err)
		return len(a.Failed()) > 0 || len(stored.Kvs) == 1 && strings.Contains(string(stored.Kvs[0].Value), a.agent.process)
	})
	if len(a.Failed()) > 0 {
		t.Fatal(<-a.Failed())
	}
}

func TestRecordsThatAreLostAgainAsTheyComeBackAreNotTakenForARemoval(t *testing.T) {
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	w.settle(a, b)
	before, _ := b.wished()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for wipes := 0; ctx.Err() == nil; wipes++ {
		wiped, err := w.client.Delete(ctx, "/", clientv3.WithPrefix())
		if err != nil {
			break
		}
		watching, stop := context.WithCancel(ctx)
		<-w.client.Watch(watching, "/", clientv3.WithPrefix(), clientv3.WithRev(wiped.Header.Revision+1+int64(wipes%4)))
		stop()
		if after, _ := b.wished(); after != before {
			t.Fatalf("the node wants the record %+v", after)
		}
	}
	eventually(t, "the records are back", func() bool { return w.has(editionKey) && w.has(nodeKey("a")) && w.has(nodeKey("b")) })
}
