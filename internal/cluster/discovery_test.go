package cluster

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
)

const managedStore = `tables: [trips]
patroni: {hosts: [b, c]}
shards: [{patroni: ["a:8008"], url: "postgres://u@/app"}]
`

func membersOn(t *testing.T, shard config.Shard, hosts ...string) (members []config.Member) {
	for _, host := range hosts {
		m, err := shard.Patroni.Member(host, host, 5432)
		must(t, err)
		members = append(members, m)
	}
	return members
}

// joinManaged joins a node whose Patroni lists some hosts, or with none is down.
func (w *world) joinManaged(name, text string, hosts ...string) *Cluster {
	w.t.Helper()
	complete := func(_ context.Context, _ *config.Node, spec config.Spec) (config.Spec, error) {
		if shard := &spec.Shards[0]; shard.Members == nil {
			if shard.Members = membersOn(w.t, *shard, hosts...); hosts == nil {
				return spec, errors.New("no answer")
			}
		}
		return spec, nil
	}
	ctx, cancel := context.WithTimeout(w.t.Context(), 30*time.Second)
	defer cancel()
	cfg := w.config(name, w.addr(), text)
	c, err := Join(ctx, Options{Config: cfg, Logger: slog.New(slog.DiscardHandler), Peers: network{w, cfg}, Complete: complete})
	must(w.t, err)
	w.t.Cleanup(c.Close)
	w.running.Store(c.self, c)
	return c
}

func discover(t *testing.T, c *Cluster, hosts ...string) {
	t.Helper()
	was := c.View().Standing(0)
	must(t, c.ChangeMembers(t.Context(), 0, was, membersOn(t, was.Spec, hosts...)))
}

func awaitServers(t *testing.T, c *Cluster, hosts ...string) {
	t.Helper()
	eventually(t, "the shard is on "+strings.Join(hosts, ", "), func() bool {
		return slices.EqualFunc(c.View().Spec.Shards[0].Members, hosts, func(m config.Member, host string) bool { return m.Server() == host+":5432" })
	})
}

func TestNoReloadRestartOrRolloutUndoesADiscovery(t *testing.T) {
	w := newWorld(t)
	first, second := w.joinManaged("first", managedStore, "a", "b"), w.joinManaged("second", managedStore)
	w.settle(first, second)
	before := first.View()
	discover(t, first, "a", "b", "c")
	awaitServers(t, second, "a", "b", "c")
	if after := first.View(); after.Settings == before.Settings || after.Decisions <= before.Decisions {
		t.Error("a node that missed the discovery could not tell")
	}
	if err := second.ChangeMembers(t.Context(), 0, before.Standing(0), before.Spec.Shards[0].Members[:1]); !errors.Is(err, ErrRecordChanged) {
		t.Errorf("a change to the earlier list: %v", err)
	}

	edited := strings.Replace(managedStore, "u@", "v@", 1)
	must(t, reload(second, w.config("second", w.addr(), edited)))
	eventually(t, "both nodes have the edit", func() bool { return first.View().Settings == second.View().Settings })
	// The new member must not make the old file pass for an edit.
	must(t, reload(first, w.config("first", w.addr(), managedStore)))
	if members := second.View().Spec.Shards[0].Members; len(members) != 3 || members[2].URL != "postgres://v@c:5432/app" {
		t.Fatalf("after a reload the members are %v", members)
	}

	// A discovery in the middle of a rollout must not make the new file an old one.
	third := w.joinManaged("third", edited+"origin_limit: 7\n", "a", "b")
	w.settle(first, second, third)
	discover(t, third, "a", "c")
	for _, old := range []*Cluster{first, second} {
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // It need not wait for a handover.
		must(t, old.Leave(ctx))
		old.Close()
	}
	eventually(t, "the rollout has ended", func() bool { return third.View().Spec.Shards[0].OriginLimit == 7 })
	awaitServers(t, third, "a", "c")
	if differences := third.Differences(third.config.Load().Spec); len(differences) > 0 || third.View().Dispute != "" {
		t.Errorf("the file differs in %v: %s", differences, third.View().Dispute)
	}
}

func TestAFileThatTurnsToPatroniKeepsEveryMember(t *testing.T) {
	w := newWorld(t)
	c := w.joinManaged("n", store, "a")
	must(t, reload(c, w.config("n", w.addr(), managedStore)))
	if shard := c.View().Spec.Shards[0]; shard.Patroni == nil || len(shard.Members) != 2 {
		t.Errorf("the shard is %+v", shard)
	}
}

func TestADiscoveredMemberIsNotNamedUntilEveryNodeHasIt(t *testing.T) {
	w := newWorld(t)
	quick, slow := w.joinManaged("quick", managedStore, "a", "b"), w.joinManaged("slow", managedStore)
	w.settle(quick, slow)
	slow.Following(slow.View())
	discover(t, quick, "a", "b", "c")
	callback := w.config("callback", w.addr(), managedStore)
	if err := OrderThroughEtcd(t.Context(), callback, 0, "c"); !errors.Is(err, ErrUnsettled) {
		t.Errorf("while a node has the old list: %v", err)
	}
	eventually(t, "the new member can be named", func() bool {
		slow.Following(slow.View())
		return OrderThroughEtcd(t.Context(), callback, 0, "c") == nil
	})
}

func TestAMarkStaysWithItsMembersNameUnderPatroni(t *testing.T) {
	w := newWorld(t)
	c := w.joinManaged("n", strings.Replace(managedStore, "[b, c]", "[b, c, d]", 1), "a", "b", "c")
	must(t, c.MarkOut(t.Context(), 0, "c", true))
	list := func(third ...config.Member) {
		t.Helper()
		eventually(t, "the list is changed", func() bool {
			was := c.View().Standing(0)
			return c.ChangeMembers(t.Context(), 0, was, append(membersOn(t, was.Spec, "a", "b"), third...)) == nil
		})
	}
	arrives := func(name, host string, out bool) {
		t.Helper()
		m, err := c.View().Spec.Shards[0].Patroni.Member(name, host, 5432)
		must(t, err)
		if list(m); c.View().Spec.Shards[0].Members[2].Out != out {
			t.Fatalf("%s arrives at %s, and is marked out: %t", name, host, !out)
		}
	}
	arrives("c", "d", true)
	list()
	arrives("spare", "d", false)
	list()
	arrives("c", "c", true)
	list()
	must(t, c.MarkOut(t.Context(), 0, "c", false))
	arrives("c", "c", false)
}

func TestAMarkFollowsItsNameToAnotherMembersAddress(t *testing.T) {
	w := newWorld(t)
	c := w.joinManaged("n", managedStore, "a", "b", "c")
	must(t, c.MarkOut(t.Context(), 0, "c", true))
	for range 2 {
		eventually(t, "the names are swapped", func() bool {
			was := c.View().Standing(0)
			next := slices.Clone(was.Spec.Members)
			next[1].Name, next[2].Name = next[2].Name, next[1].Name
			return c.ChangeMembers(t.Context(), 0, was, next) == nil
		})
		for _, m := range c.View().Spec.Shards[0].Members {
			if m.Out != (m.Name == "c") {
				t.Fatalf("the member is %+v", m)
			}
		}
	}
}
