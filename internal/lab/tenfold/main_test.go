//go:build linux

package main

import (
	"os"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config/tlstest"
	"github.com/freshet/freshet/internal/model/keyspace"
)

func TestMain(m *testing.M) {
	runIfNode()
	os.Exit(m.Run())
}

func TestARowsVersionIsTheLastCommitThatWroteIt(t *testing.T) {
	s := newStore(Options{Shards: 3, Rows: 900})
	const shard = keyspace.Shard(2)
	last := map[rowID]commit{}
	for c := s.loaded + 1; c < 5000; c++ {
		last[s.written(shard, c)] = c
		for rank := range s.ranks + 1 {
			if id := s.id(shard, rank); s.version(id, c) != last[id] {
				t.Fatalf("after commit %d row %d has version %d, want %d", c, id, s.version(id, c), last[id])
			}
		}
	}
	if len(last) != int(s.ranks) {
		t.Errorf("%d of %d rows were written", len(last), s.ranks)
	}
}

func TestTheCheckKnowsEachKindOfWrongRow(t *testing.T) {
	s := newStore(Options{Shards: 1, Rows: 100})
	id := s.written(0, 50)
	older, garbled := s.version(id, 49), rowOf(id, 50)
	garbled[100]++
	for want, row := range map[string][]byte{
		"": rowOf(id, 50), "stale": rowOf(id, older), "not the key's": rowOf(id+1, 50), "no commit": rowOf(id, 51), "garbled": garbled,
	} {
		if got := s.fault(id, row, 50, 60); !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("the fault is %q, want %q", got, want)
		}
	}
}

func TestAnswersAreRightUntilTheNodeOverlooksChanges(t *testing.T) {
	o := defaultOptions()
	o.Nodes, o.Shards, o.Rows, o.Memory, o.Misses, o.Clients, o.Threads, o.OwnWrites = 4, 8, 8000, "64MiB", 400, 4, 1, 0.05
	c, err := start(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	c.set(stage{changes: 2000, misses: o.Misses, reads: 3000})
	var hits, wrong int64
	await := func(what string, done func() bool) {
		t.Helper()
		err := c.await(t.Context(), what, func() bool {
			more := c.clients.take()
			hits, wrong = hits+more.answered-more.waited, wrong+more.wrong
			return done()
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	count := func(of counter) int64 { return c.world.counters[of].Load() }
	await("hits, changes and fills", func() bool {
		return hits > 2000 && count(changesTaken) > o.Rows+1000 && count(fillsUsed) > 20 && count(fillsMade) > 20
	})
	if wrong > 0 {
		t.Fatalf("%d answers were wrong: %s", wrong, c.clients.firstWrong())
	}
	c.world.deaf.Store(true)
	await("a wrong answer", func() bool { return wrong > 0 })
	if first := c.clients.firstWrong(); !strings.Contains(first, "stale") {
		t.Errorf("the first wrong answer is not stale: %s", first)
	}
}

func TestTheWholeNodeRestartsFromItsSavedRowsUnderTLS(t *testing.T) {
	o, certificate := defaultOptions(), tlstest.New(t)
	o.Nodes, o.Shards, o.Rows, o.Memory, o.Clients, o.Threads = 3, 2, 4000, "64MiB", 4, 1
	o.SaveRows, o.Passwords, o.Cert, o.Key = true, true, certificate.Cert, certificate.Key
	c, err := start(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	r, err := c.restart(t.Context(), stage{changes: 200, reads: 1000})
	if err != nil {
		t.Fatal(err)
	}
	if log := c.logTail(0); r.wrong > 0 || r.firstHit == 0 || !strings.Contains(log, "loaded the saved rows") {
		t.Errorf("%d answers were wrong. %v\n%s", r.wrong, r, log)
	}
}
