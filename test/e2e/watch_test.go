package e2e

import (
	"context"
	"errors"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// watcher follows one trip, and fails the test if its rev ever falls without word of a lost write.
type watcher struct {
	mu   sync.Mutex
	row  freshet.Row
	err  error
	errs []error
}

func (c *tier) watch(session *freshet.Session, key string) *watcher {
	w := &watcher{err: errors.New("the watch has yielded nothing")}
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	c.Cleanup(func() { cancel(); running.Wait() })
	running.Go(func() {
		highest := 0
		for row, err := range session.Watch(ctx, key) {
			if trip, _ := freshet.Decode[struct{ Rev int }](row, err); trip != nil && trip.Rev < highest {
				c.Errorf("%s went back from rev %d to %s", key, highest, row)
			} else if trip != nil {
				highest = trip.Rev
			} else if errors.Is(err, freshet.ErrWriteLost) {
				highest = 0
			}
			w.mu.Lock()
			w.row, w.err, w.errs = row, err, append(w.errs, err)
			w.mu.Unlock()
		}
	})
	return w
}

func (w *watcher) has(want string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return complain(w.err == nil && string(w.row) == want, "the watch has %s (%v), want %s", w.row, w.err, want)
}

// wasTold waits for an error of some kind that has a text.
func (w *watcher) wasTold(t *testing.T, kind error, text string) {
	t.Helper()
	eventually(t, func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		found := slices.ContainsFunc(w.errs, func(err error) bool { return errors.Is(err, kind) && strings.Contains(err.Error(), text) })
		if found {
			w.errs = nil
		}
		return complain(found, "the watch was told %v, want %v with %q", w.errs, kind, text)
	})
}

func TestWatchesFollowWritesThroughFaults(t *testing.T) {
	t.Parallel()
	l := quorum
	l.nodes, l.settings = 3, "copies: 2"
	c, local, _ := deployWithLocal(t, l)
	s := c.shards[0]
	const trips = 24
	var watchers []*watcher
	for id := 1; id <= trips; id++ {
		watchers = append(watchers, c.watch([]*freshet.Client{c.client, local}[id%2].NewSession(), tripKey(id)))
	}
	rev := 0
	write := func() { rev++; s.exec("UPDATE trips SET rev = $1 WHERE id <= $2", rev, trips) }
	allFollow := func() {
		t.Helper()
		write()
		for i, w := range watchers {
			eventually(t, func() error { return w.has(tripRow(i+1, rev)) })
		}
	}
	allFollow()

	// A library repeats a set's first call on another node, and sends the second to the node whose reply it never had.
	_, err := call(c.nodes[0].addr, "FCALL_RO", "watch", "1", "set", "0", "trips:1", "", "")
	check(t, err)
	reply, err := call(c.nodes[1].addr, "FCALL_RO", "watch", "1", "set", "0", "trips:1", "", "")
	check(t, err)
	reply, err = call(c.nodes[0].addr, "FCALL_RO", "watch", "1", "set", reply[1])
	check(t, complain(isReply(err, "NOSET"), "a call after another node's reply got %q, %v", reply, err))

	// A set that is named for a key is redirected by the one node of three that lacks the key.
	redirected := 0
	for _, n := range c.nodes {
		if _, err := call(n.addr, "FCALL_RO", "watch", "1", "{trips:1}set", "0", "trips:1", "", ""); isReply(err, "MOVED") {
			redirected++
		}
	}
	check(t, complain(redirected == 1, "%d nodes redirected a new set", redirected))

	c.watch(c.client.NewSession(), "nothing:1").wasTold(t, freshet.ErrInvalid, "is not cached")
	writer := c.client.NewSession()
	s.write(writer, "DELETE FROM trips WHERE id = 99", "trips:99")
	for row, err := range writer.Watch(t.Context(), "trips:99") {
		if check(t, complain(row == nil, "a watch began with %s, which its session had deleted", row)); err == nil {
			break
		}
	}

	// Nodes that are frozen send nothing, and the client's own timer must speak.
	for _, w := range watchers {
		w.mu.Lock()
		w.errs = nil
		w.mu.Unlock()
	}
	for _, n := range c.nodes {
		n.Signal(syscall.SIGSTOP)
	}
	write()
	for _, w := range watchers {
		w.wasTold(t, freshet.ErrNotCurrent, "")
	}
	for _, n := range c.nodes {
		n.Signal(syscall.SIGCONT)
	}
	allFollow()

	c.nodes[0].Kill()
	allFollow()
	s.failOver()
	allFollow()
}

func TestAStockClientWatchesAndHearsOfALostWrite(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	restore := s.snapshot(s.Primary())
	c.start(1)
	sequence, last := "0", ""
	next := func(set string, triples ...string) ([]string, error) {
		reply, err := call(c.nodes[0].addr, append([]string{"FCALL_RO", "watch", "1", set, sequence}, triples...)...)
		if err == nil {
			last, sequence = sequence, reply[1]
		}
		return reply, err
	}
	// awaitEvent returns the digest and token of the next event that has a status and a text.
	awaitEvent := func(set, status, text string, triples ...string) (digest, token string) {
		t.Helper()
		for deadline := time.Now().Add(patience); time.Now().Before(deadline); triples = nil {
			reply, err := next(set, triples...)
			check(t, err)
			for event := range slices.Chunk(reply[2:], 5) {
				if event[1] == status && event[4] == text {
					return event[2], event[3]
				}
			}
		}
		t.Fatalf("no event was %s %s", status, text)
		return "", ""
	}
	awaitEvent("a", "found", tripRow(1, 0), "trips:1", "", "")
	s.exec(padding)
	written := c.tokenOf(s.Primary(), 1, 1)
	digest, token := awaitEvent("a", "found", tripRow(1, 1))
	sequence = last
	_, err := next("a")
	check(t, complain(isReply(err, "NOSET"), "a repeated call got %v", err))
	sequence = "0"
	awaitEvent("b", "unchanged", "", "trips:1", digest, token)

	restore()
	session := c.resume(written)
	w := c.watch(session, "trips:1")
	w.wasTold(t, freshet.ErrWriteLost, "")
	eventually(t, func() error { return w.has(tripRow(1, 0)) })
	c.reads(session.Get, "trips:1", tripRow(1, 0))
}

func TestAWatchFindsTheNodeThatHasBeenUpgraded(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	s := c.addShard(layout{store: pgtest.Options{Replicas: 1}})
	c.program = released.Format5.Program(t)
	s.exec(output(t, exec.Command(c.program, "setup", "--config", c.writeFile("store.yaml", c.storeConfig()), "--shard", "0")))
	c.start(2)
	var watchers []*watcher
	for id := range 8 {
		watchers = append(watchers, c.watch(c.client.NewSession(), tripKey(id+1)))
	}
	watchers[0].wasTold(t, freshet.ErrNotCurrent, "its release has no watches")

	n := c.nodes[1]
	check(t, complain(n.Stop(syscall.SIGTERM, patience), "%s did not stop", n.name))
	n.Process = c.spawn(n.name, exec.Command(binary(t), "node", "--config", n.file))
	s.exec("UPDATE trips SET rev = 1 WHERE id <= 8")
	for i, w := range watchers {
		eventually(t, func() error { return w.has(tripRow(i+1, 1)) })
	}
}
