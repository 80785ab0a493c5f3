package cluster

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// storeOn describes one shard with a member on each host, named by its letter.
func storeOn(acks, hosts string) string {
	text := "tables: [trips]\nacks: " + acks + "\nshards:\n  - members:\n"
	for host := range strings.SplitSeq(hosts, "") {
		text += "      - {name: " + host + ", url: 'postgres://u:secret-" + host + "@" + host + "/app'}\n"
	}
	return text
}

func inService(c *Cluster) (names string) {
	for _, m := range c.View().Spec.Shards[0].Members {
		if !m.Out {
			names += m.Name
		}
	}
	return names
}

func TestOverlapMeansThatNoTwoSetsOfLocksAreDisjoint(t *testing.T) {
	const sets = 1 << 5
	type described struct {
		shard        config.Shard
		servers, min int
	}
	var all []described
	for servers := 1; servers < sets; servers++ {
		var members []config.Member
		for i, host := range "abcde" {
			members = append(members, config.Member{URL: "postgres://" + string(host), Out: servers>>i&1 == 0})
		}
		count := bits.OnesCount(uint(servers))
		all = append(all, described{config.Shard{Acks: config.AcksPrimary, Members: members}, servers, count},
			described{config.Shard{Acks: config.AcksQuorum, Members: members}, servers, count/2 + 1})
	}
	for _, a := range all {
		for _, b := range all {
			want := true
			for first := range sets {
				want = want && (bits.OnesCount(uint(a.servers&first)) < a.min || bits.OnesCount(uint(b.servers&^first)) < b.min)
			}
			if Overlap(a.shard, b.shard) != want {
				t.Fatalf("%d of %05b and %d of %05b: want %t", a.min, a.servers, b.min, b.servers, want)
			}
		}
	}
}

func TestOnlyMarksThatCouldSplitTheLocksWait(t *testing.T) {
	t.Parallel()
	for acks, want := range map[string]error{"primary": nil, "quorum": ErrUnsettled} {
		t.Run(acks, func(t *testing.T) {
			w := newWorld(t)
			a, b := w.joinWith("a", w.addr(), storeOn(acks, "xyz")), w.joinWith("b", w.addr(), storeOn(acks, "xyz"))
			must(t, a.MarkOut(t.Context(), 0, "y", true))
			if err := b.MarkOut(t.Context(), 0, "z", true); !errors.Is(err, want) {
				t.Fatalf("got %v, want %v", err, want)
			}
			must(t, a.MarkOut(t.Context(), 0, "y", true))
			time.Sleep(5 * time.Second)
			must(t, b.MarkOut(t.Context(), 0, "z", true))
		})
	}
}

func TestAChangeThatHadToQueueIsStillTriedAgain(t *testing.T) {
	const patience = time.Second
	w := newWorld(t)
	a := w.join("a")
	must(t, a.changing.Acquire(t.Context(), 1))
	time.AfterFunc(patience+100*time.Millisecond, func() { a.changing.Release(1) })
	tries := 0
	must(t, a.writeMembers(t.Context(), formerShardKey(0), patience, func(r *records) (config.Spec, []change, error) {
		if tries++; tries > 1 {
			return r.markedSpec(), nil, nil
		}
		go func() { _ = a.SetBypass(t.Context(), Bypass{Shards: []keyspace.Shard{0}}, true) }() // any news will do
		return config.Spec{}, nil, ErrUnsettled
	}))
}

func TestMarksAtTwoNodesAtOnceLeaveAMemberIn(t *testing.T) {
	w := newWorld(t)
	nodes := map[string]*Cluster{"s0m0": w.join("a"), "s0m1": w.join("b")}
	var marking sync.WaitGroup
	for member, c := range nodes {
		marking.Go(func() { _ = c.MarkOut(t.Context(), 0, member, true) })
	}
	marking.Wait()
	if left := inService(w.join("c")); left != "s0m0" && left != "s0m1" {
		t.Errorf("in service: %q", left)
	}
}

func TestMarksAtOnceLeaveASingleNodeAMember(t *testing.T) {
	cfg, err := config.Parse("f.yaml", []byte(storeOn("primary", "xy")))
	must(t, err)
	for range 5000 {
		c, err := Join(t.Context(), Options{Config: cfg})
		must(t, err)
		var marking sync.WaitGroup
		for _, member := range []string{"x", "y"} {
			marking.Go(func() { _ = c.MarkOut(t.Context(), 0, member, true) })
		}
		if marking.Wait(); inService(c) == "" {
			t.Fatal("every member is out")
		}
	}
}

func TestManyShardsChangeTogetherAndSettle(t *testing.T) {
	const shards = 200
	file := func(third string) string {
		text := "tables: [trips]\nacks: quorum\nshards:\n"
		for i := range shards {
			text += fmt.Sprintf("  - members: [postgres://x%[1]d/app, postgres://y%[1]d/app, postgres://%[2]s%[1]d/app]\n", i, third)
		}
		return text
	}
	w := newWorld(t)
	a := w.joinWith("a", w.addr(), file("z"))
	must(t, reload(a, w.config("a", w.addr(), file("spare"))))
	var marking sync.WaitGroup
	for i := range shards {
		marking.Go(func() {
			if err := a.MarkOut(t.Context(), keyspace.Shard(i), fmt.Sprintf("s%dm2", i), true); err != nil {
				t.Error(err)
			}
		})
	}
	marking.Wait()
	eventually(t, "no former roster is left", func() bool {
		left := 0
		a.state.read(func(r *records) {
			for _, rosters := range r.former {
				left += len(rosters)
			}
		})
		return left == 0
	})
}

func TestANodeOutOfTouchHoldsUpWhatItWouldNotOverlap(t *testing.T) {
	w := newWorld(t)
	r, file := w.newRoute(), storeOn("quorum", "xyz")
	a, b := w.joinWith("a", w.addr(), file), w.joinWith("b", r.addr, file)
	w.settle(a, b)
	r.leadTo("")
	must(t, a.MarkOut(t.Context(), 0, "y", true))
	time.Sleep(6 * time.Second)
	if err := a.MarkOut(t.Context(), 0, "z", true); !errors.Is(err, ErrUnsettled) || !strings.Contains(err.Error(), `["b"]`) {
		t.Fatalf("got %v", err)
	}
	w.silent.Store(b.self, true)
	eventually(t, "b's removal lets the mark through", func() bool { return a.MarkOut(t.Context(), 0, "z", true) == nil })
}

func TestAFileChangesMembersAsFarAsTheLocksOverlap(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		from, to string
		want     error
	}{
		"a spare":         {storeOn("quorum", "xyz"), storeOn("quorum", "xyv"), nil},
		"a lone server":   {storeOn("primary", "x"), storeOn("primary", "y"), nil},
		"two replicas":    {storeOn("primary", "x"), storeOn("primary", "xyz"), nil},
		"the declaration": {storeOn("primary", "xyz"), storeOn("quorum", "xyz"), nil},
		"every URL":       {storeOn("quorum", "xyz"), strings.ReplaceAll(storeOn("quorum", "xyz"), "/app", ":5432/app?sslmode=require"), nil},
		"two spares":      {storeOn("quorum", "xyz"), storeOn("quorum", "xvw"), ErrInvalid},
		"a whole quorum":  {storeOn("primary", "x"), storeOn("quorum", "xyz"), ErrInvalid},
		"two marks": {strings.Replace(storeOn("quorum", "xyzv"), "name: v", "out: true, name: v", 1),
			strings.Replace(storeOn("quorum", "xyzv"), "name: z", "out: true, name: z", 1), ErrInvalid},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a := w.joinWith("a", w.addr(), c.from)
			if err := reload(a, w.config("a", w.addr(), c.to)); !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
			for _, m := range a.View().Spec.Shards[0].Members {
				if slices.Collect(a.Logins(m.URL))[0].Password.Reveal() != "secret-"+m.Name {
					t.Errorf("%s has lost its password", m.Name)
				}
			}
		})
	}
}

func TestARestartChangesMembersInItsTurnOrWhenNoOtherNodeRuns(t *testing.T) {
	w := newWorld(t)
	a, b := w.joinWith("a", w.addr(), storeOn("quorum", "xyz")), w.joinWith("b", w.addr(), storeOn("quorum", "xyz"))
	must(t, reload(a, w.config("a", w.addr(), storeOn("quorum", "xyzv"))))
	eventually(t, "b follows", func() bool { return inService(b) == "xyzv" })
	must(t, reload(b, w.config("b", w.addr(), storeOn("quorum", "xyzv"))))
	b.Close()
	b = w.joinWith("b", w.addr(), storeOn("quorum", "xyv"))
	if got := inService(b); got != "xyzv" {
		t.Fatalf("the members became %s at once", got)
	}
	eventually(t, "the file is published", func() bool { return inService(a) == "xyv" })

	must(t, b.Leave(t.Context()))
	elsewhere := storeOn("quorum", "pqr")
	if _, err := w.tryJoin(t.Context(), w.config("b", w.addr(), elsewhere)); !errors.Is(err, ErrInvalid) {
		t.Fatalf("got %v", err)
	}
	must(t, a.Leave(t.Context()))
	if got := inService(w.joinWith("b", w.addr(), elsewhere)); got != "pqr" {
		t.Errorf("the members are %s", got)
	}
}
