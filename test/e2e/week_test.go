package e2e

import (
	"context"
	"flag"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

var wholeWeek = flag.Bool("week", false, "run all of an operator's week, with Patroni's default timeouts")

// week is a loaded shard whose members come from Patroni, and whose cache nobody attends to.
type week struct {
	*patroniShard
	traffic *load
	// running has the members that Patroni should list.
	running []*managed
	// unanswered adds up the time in which reads of a warm key failed.
	unanswered atomic.Int64
}

func startWeek(t *testing.T, acks, dcs string) *week {
	program := optional(t, "patroni")
	c := newTier(t)
	if c.acks = acks; acks == "primary" {
		dcs += ", synchronous_mode: false, synchronous_mode_strict: false"
	}
	c.plan(3)
	w := &week{patroniShard: startPatroni(c, program, dcs)}
	w.running = slices.Clone(w.members)
	for _, m := range w.members {
		c.shards[0].patroni = append(c.shards[0].patroni, m.api)
	}
	w.awaitStore()
	w.launch(w.leader.Load())
	w.put("freshet.yaml", "") // The callback is no default, so it must do nothing.
	w.traffic = c.startLoad(func(int) string { return w.leader.Load().dsn })
	c.warm("trips:100")
	var reading sync.WaitGroup
	reading.Go(func() {
		for t.Context().Err() == nil {
			began := time.Now()
			time.Sleep(10 * time.Millisecond)
			if _, err := c.client.Get(t.Context(), "trips:100"); err != nil && t.Context().Err() == nil {
				if spent := int64(time.Since(began)); w.unanswered.Add(spent) == spent {
					t.Logf("%s: %v", time.Now().Format(time.TimeOnly), err)
				}
			}
		}
	})
	c.Cleanup(reading.Wait)
	return w
}

// awaitStore waits until one running member is the primary, and all the others stream from it.
func (w *week) awaitStore() {
	w.Helper()
	leads := func(m *managed) (whole bool) {
		ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
		defer cancel()
		conn, err := pgx.Connect(ctx, m.dsn)
		if err != nil {
			return false
		}
		defer conn.Close(ctx)
		err = conn.QueryRow(ctx, `SELECT (SELECT count(*) FROM pg_stat_replication WHERE application_name ~ '^m' AND state = 'streaming') = $1
			AND current_setting('synchronous_standby_names') <> '*' WHERE NOT pg_is_in_recovery()`, len(w.running)-1).Scan(&whole)
		if err == nil {
			w.leader.Store(m)
		}
		return whole
	}
	eventually(w.T, func() error {
		time.Sleep(100 * time.Millisecond)
		return complain(slices.ContainsFunc(w.running, leads), "no primary has all the replicas")
	})
}

// event makes something happen, and waits until the cache has caught up with it.
func (w *week) event(name string, happen func()) {
	w.Helper()
	w.unanswered.Store(0)
	began := time.Now()
	happen()
	w.awaitStore()
	var names []string
	for _, m := range w.running {
		names = append(names, m.name)
	}
	w.awaitListed(names...)
	w.awaitFresh()
	w.traffic.flows()
	w.Logf("%s: %s: took %.0f s, unanswered for %.1f s", began.Format(time.TimeOnly), name,
		time.Since(began).Seconds(), time.Duration(w.unanswered.Load()).Seconds())
}

// replica returns the oldest one.
func (w *week) replica() *managed {
	return w.running[slices.IndexFunc(w.running, func(m *managed) bool { return m != w.leader.Load() })]
}

func (w *week) forget(gone *managed) {
	w.running = slices.DeleteFunc(w.running, func(m *managed) bool { return m == gone })
}

func (w *week) order(m *managed, action string) {
	reply, err := http.Post("http://"+m.api+"/"+action, "application/json", strings.NewReader("{}"))
	check(w.T, err)
	check(w.T, reply.Body.Close())
	check(w.T, complain(reply.StatusCode == http.StatusOK, "%s %s: %s", action, m.name, reply.Status))
}

func (w *week) addReplica() { w.running = append(w.running, w.addMember()) }

func (w *week) loseReplica() {
	lost := w.successor()
	w.crash(lost)
	w.forget(lost)
}

func (w *week) retireReplica() {
	retired := w.replica()
	retired.patroni.Signal(syscall.SIGTERM)
	eventually(w.T, func() error { return complain(!retired.patroni.Alive(), "%s still runs", retired.name) })
	w.forget(retired)
}

func (w *week) rebuildReplica() {
	m := w.replica()
	db := pgtest.Connect(w.T, m.dsn)
	w.order(m, "reinitialize")
	eventually(w.T, func() error { return complain(db.Ping(w.Context()) != nil, "%s still runs", m.name) })
}

// successor returns the synchronous replica, or else the newest.
func (w *week) successor() *managed {
	var successor string
	check(w.T, pgtest.Connect(w.T, w.leader.Load().dsn).QueryRow(w.Context(), `SELECT application_name FROM pg_stat_replication
		WHERE application_name ~ '^m' ORDER BY sync_state = 'sync' DESC, 1 DESC`).Scan(&successor))
	return w.running[slices.IndexFunc(w.running, func(m *managed) bool { return m.name == successor })]
}

func (w *week) promoteSuccessor() { w.switchOver(w.leader.Load(), w.successor().name) }

func TestAReplicaThatPatroniAddsTakesOverWithNoEdit(t *testing.T) {
	t.Parallel()
	w := startWeek(t, "primary", briskly)
	w.event("replace a replica", func() { w.retireReplica(); w.addReplica() })
	w.event("switch over", w.promoteSuccessor)
	if leader := w.leader.Load().name; leader != "m3" {
		t.Errorf("the primary is %s, and not the new member", leader)
	}
	w.event("rebuild a replica", w.rebuildReplica)

	// A move waits for this many, and the set-up counted two.
	w.event("remove a replica", w.retireReplica)
	db := pgtest.Connect(t, w.leader.Load().dsn)
	eventually(t, func() error {
		var replicas int
		check(t, db.QueryRow(t.Context(), "SELECT freshet.replicas()").Scan(&replicas))
		return complain(replicas == 1, "the shard counts %d replicas", replicas)
	})
}

// The log has each event's cost.
func TestAnOperatorsWeekNeedsNoOperator(t *testing.T) {
	if !*wholeWeek {
		t.Skip("it takes four minutes; pass -week")
	}
	variants(t, map[string]string{"primary": "primary", "quorum": "quorum"}, func(t *testing.T, acks string) {
		w := startWeek(t, acks, "ttl: 30, loop_wait: 10, retry_timeout: 10")
		w.event("restart a replica", func() { w.order(w.replica(), "restart") })
		w.event("rebuild a replica", w.rebuildReplica)
		w.event("stop a replica for 15 s", func() {
			m := w.replica()
			w.retireReplica()
			time.Sleep(15 * time.Second)
			w.boot(m)
			w.running = append(w.running, m)
		})
		w.event("lose a replica for good", w.loseReplica)
		w.event("add a replica", w.addReplica)
		w.event("restart the new replica", func() { w.order(w.members[3], "restart") })
		w.event("switch over", w.promoteSuccessor)
		dead := w.leader.Load()
		w.event("lose the primary's machine", func() { w.crashLevel(dead, w.traffic); w.forget(dead) })
		w.event("bring it back", func() { w.boot(dead); w.running = append(w.running, dead) })
		w.event("switch over again", w.promoteSuccessor)
		w.event("take a base backup", func() {
			output(t, w.install.Command("pg_basebackup", "-d", w.leader.Load().dsn, "-D", w.home+"/backup", "-c", "fast", "--no-sync"))
		})
		for _, change := range []string{"ADD note int", "ALTER note TYPE bigint", "ADD twice bigint GENERATED ALWAYS AS (2 * id) STORED"} {
			w.event(change, func() {
				_, err := pgtest.Connect(t, w.leader.Load().dsn).Exec(t.Context(), "ALTER TABLE trips "+change)
				check(t, err)
			})
		}
		w.event("restart the nodes in turn", func() {
			for _, n := range w.nodes {
				w.cycle(syscall.SIGTERM, n)
			}
		})
		w.event("stop all nodes", func() { w.cycle(syscall.SIGTERM, w.nodes...) })
		w.event("kill all nodes", func() { w.cycle(syscall.SIGKILL, w.nodes...) })
	})
}
