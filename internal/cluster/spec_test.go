package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
)

func limit(c *Cluster) int { return c.View().Spec.Shards[0].OriginLimit }

func TestOnlyAnEditedFileChangesTheCluster(t *testing.T) {
	w := newWorld(t)
	expect := func(c *Cluster, want int, why string) {
		t.Helper()
		if limit(c) != want {
			t.Fatalf("the limit is %d, want %d: %s", limit(c), want, why)
		}
	}
	a := w.join("a")
	oldFile := store + "origin_limit: 5\n"
	b := w.joinWith("b", w.addr(), oldFile)
	expect(b, 1000, "a new node adopts the cluster's Spec")

	must(t, reload(a, w.config("a", w.addr(), store+"origin_limit: 7\n")))
	expect(a, 7, "a reload publishes an edit")
	eventually(t, "b sees it", func() bool { return limit(b) == 7 })

	must(t, reload(b, w.config("b", w.addr(), oldFile)))
	expect(b, 7, "reloading an unchanged file undoes nothing")
	b.Close()
	b = w.joinWith("b", w.addr(), oldFile)
	expect(b, 7, "nor does a restart")
	b.Close()
	expect(w.joinWith("b", w.addr(), store+"origin_limit: 9\n"), 9, "a restart publishes an edit")
}

func TestEtcdHoldsNoPasswordAndEveryRecordHasAFormat(t *testing.T) {
	w := newWorld(t)
	must(t, w.join("a").MarkOut(t.Context(), 0, "s0m1", true))
	reply, err := w.client.Get(t.Context(), "/", clientv3.WithPrefix())
	must(t, err)
	// One with a lease may have expired, and counts from any revision.
	records := map[string]*mvccpb.KeyValue{}
	for revision := range reply.Header.Revision {
		then, err := w.client.Get(t.Context(), "/", clientv3.WithPrefix(), clientv3.WithRev(revision+1))
		must(t, err)
		for _, kv := range then.Kvs {
			if kv.Lease != 0 || revision+1 == reply.Header.Revision {
				records[string(kv.Key)] = kv
			}
		}
	}
	if len(records) != 12 {
		t.Errorf("%d records, want one of each kind", len(records))
	}
	for _, kv := range records {
		if value := string(kv.Value); strings.Contains(value, "hunter2") || !strings.HasPrefix(value, `{"format":1,`) {
			t.Errorf("%s = %s", kv.Key, value)
		}
	}
}

// eachKind runs a test on a single node and on one with etcd.
func eachKind(t *testing.T, test func(t *testing.T, c *Cluster, load func(string) *config.Node)) {
	for _, kind := range []string{"single", "etcd"} {
		t.Run(kind, func(t *testing.T) {
			w := newWorld(t)
			load := func(text string) *config.Node {
				cfg := w.config("a", w.addr(), text)
				if kind == "single" {
					cfg.Etcd = nil
				}
				return cfg
			}
			c, err := w.tryJoin(t.Context(), load(store))
			must(t, err)
			w.settle(c)
			test(t, c, load)
		})
	}
}

func TestBypassIsASetOfTablesAndShards(t *testing.T) {
	eachKind(t, func(t *testing.T, c *Cluster, _ func(string) *config.Node) {
		<-c.Changed()
		before := c.View()
		must(t, c.SetBypass(t.Context(), Bypass{Tables: []string{"trips", "trips"}, Shards: []keyspace.Shard{0}}, true))
		for range 2 {
			must(t, c.SetBypass(t.Context(), Bypass{Shards: []keyspace.Shard{0}}, false))
		}
		if v := c.View(); !v.Bypass.Covers("trips", 0) || v.Bypass.Covers("other", 0) || v.Map != before.Map || len(c.Changed()) == 0 {
			t.Errorf("got %+v", v.Bypass)
		}
		for _, bad := range []Bypass{{}, {Tables: []string{"other"}}, {Shards: []keyspace.Shard{1}}} {
			if err := c.SetBypass(t.Context(), bad, true); !errors.Is(err, ErrInvalid) {
				t.Errorf("%+v: %v", bad, err)
			}
		}
	})
}

func TestOutMarkLastsAsLongAsItsMember(t *testing.T) {
	eachKind(t, func(t *testing.T, c *Cluster, load func(string) *config.Node) {
		isOut := func() bool { return c.View().Spec.Shards[0].Members[1].Out }
		before := c.View()
		must(t, c.MarkOut(t.Context(), 0, "s0m1", true))
		must(t, reload(c, load(store+"origin_limit: 7\n")))
		if !isOut() || before.Spec.Shards[0].Members[1].Out {
			t.Error("the mark must outlast a reload, and leave earlier views alone")
		}
		for _, member := range []string{"s0m0", "nobody"} {
			if err := c.MarkOut(t.Context(), 0, member, true); !errors.Is(err, ErrInvalid) {
				t.Errorf("%s: %v", member, err)
			}
		}
		must(t, reload(c, load("tables: [trips]\nshards: [postgres://u@a/app]\n")))
		must(t, reload(c, load(store)))
		if isOut() {
			t.Error("a new member inherited the mark")
		}
		must(t, c.MarkOut(t.Context(), 0, "s0m1", true))
		must(t, reload(c, load(strings.Replace(store, "@b/", "@spare/", 1))))
		if isOut() {
			t.Error("a spare that took the member's name inherited the mark")
		}
	})
}

func TestAddingAShardMustKeepTheRouting(t *testing.T) {
	eachKind(t, func(t *testing.T, c *Cluster, load func(string) *config.Node) {
		grown := store + "  - postgres://u@c/app\n"
		if err := reload(c, load(grown)); !errors.Is(err, ErrInvalid) {
			t.Fatalf("got %v", err)
		}
		must(t, reload(c, load(grown+"routing: {buckets: 1}\n")))
		must(t, reload(c, load(grown+"routing: {buckets: 1, initial_shards: 1}\n")))
		if len(c.View().Spec.Shards) != 2 {
			t.Error("the shard was not added")
		}
	})
}

func TestReloadTakesLimitsAndPasswords(t *testing.T) {
	eachKind(t, func(t *testing.T, c *Cluster, load func(string) *config.Node) {
		must(t, reload(c, load(strings.Replace(store, "hunter2", "rotated", 1)+"origin_limit: 7\n")))
		if got := slices.Collect(c.Logins("postgres://u@a/app"))[0].Password.Reveal(); got != "rotated" || limit(c) != 7 {
			t.Errorf("the password is %q, and the limit %d", got, limit(c))
		}
	})
}

func TestRestartChangesTheRoutingOnlyWhenNoOtherNodeRuns(t *testing.T) {
	w := newWorld(t)
	routed := store + "routing: {buckets: 4}\n"
	a, b := w.joinWith("a", w.addr(), routed), w.joinWith("b", w.addr(), routed)
	must(t, b.Leave(t.Context()))
	rerouted := store + "routing: {buckets: 8}\n"
	if _, err := w.tryJoin(t.Context(), w.config("b", w.addr(), rerouted)); !errors.Is(err, ErrInvalid) {
		t.Fatalf("got %v", err)
	}
	must(t, a.Leave(t.Context()))
	if got := w.joinWith("b", w.addr(), rerouted).View().Spec.Routing.Buckets; got != 8 {
		t.Errorf("%d buckets", got)
	}
}

func TestAStoreTooLargeForEtcdIsRefusedByName(t *testing.T) {
	w := newWorld(t)
	// These pass etcd's own limit, and then those of gRPC.
	for _, shards := range []int{2200, config.MaxShards} {
		var file strings.Builder
		file.WriteString("tables: [trips]\nshards:\n")
		for i := range shards {
			fmt.Fprintf(&file, "  - members: [postgres://u@a%[1]d.%[2]s/app, postgres://u@b%[1]d.%[2]s/app]\n", i, strings.Repeat("zone.", 28))
		}
		cfg := w.config("a", w.addr(), file.String()) // This takes several times as long as the join.
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		_, err := Join(ctx, Options{Config: cfg, Logger: slog.New(slog.DiscardHandler)})
		if cancel(); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "max-request-bytes") {
			t.Errorf("%d shards: %v", shards, err)
		}
	}
}

func TestAFileMustKeepAMemberThatIsNotMarkedOut(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"single", "reload", "restart"} {
		t.Run(kind, func(t *testing.T) {
			w := newWorld(t)
			file := storeOn("quorum", "xy")
			before, after := w.config("a", w.addr(), file), w.config("a", w.addr(), strings.Replace(file, "name: x", "out: true, name: x", 1))
			if kind == "single" {
				before.Etcd, after.Etcd = nil, nil
			}
			c, err := w.tryJoin(t.Context(), before)
			must(t, err)
			must(t, c.MarkOut(t.Context(), 0, "y", true))
			if kind == "restart" {
				must(t, c.Leave(t.Context()))
				_, err = w.tryJoin(t.Context(), after)
			} else {
				err = reload(c, after)
			}
			if !errors.Is(err, ErrInvalid) || inService(c) != "x" {
				t.Errorf("got %v, and %q in service", err, inService(c))
			}
		})
	}
}

// A node can die, or lose etcd, between removing a member and removing its mark.
func TestARebuiltMemberIsNotOutByAMarkThatWasLeftBehind(t *testing.T) {
	w := newWorld(t)
	a, rebuilt := w.joinWith("a", w.addr(), storeOn("primary", "x")), w.config("a", w.addr(), storeOn("primary", "xy"))
	must(t, a.mark(t.Context(), true, outKey(0, rebuilt.Spec.Shards[0].Members[1])))
	must(t, reload(a, rebuilt))
	if got := inService(a); got != "xy" {
		t.Errorf("in service: %q", got)
	}
}
