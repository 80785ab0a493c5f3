package e2e

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/workload"
)

// wideSchema has an out-of-line column. An update that leaves it alone streams no whole row.
const wideSchema = `CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint, body text);
	ALTER TABLE trips ALTER body SET STORAGE EXTERNAL;
	INSERT INTO trips SELECT id, 0, repeat('x', 100000) FROM generate_series(0, 19) id;`

func TestFillFromAStalledReplicaDoesNotOutliveTheChange(t *testing.T) {
	variants(t, map[string]int{"one replica": 1, "both replicas": 2}, func(t *testing.T, stalled int) {
		c := deploy(t, quorum.with(wideSchema, ""))
		s := c.shards[0]
		var releases []func()
		for _, m := range s.Replicas()[:stalled] {
			releases = append(releases, s.stall(m))
		}
		s.exec("UPDATE trips SET rev = 1")
		for id := range 20 {
			_, _ = c.client.Get(t.Context(), tripKey(id)) // may rightly fill the old row
		}
		for _, release := range releases {
			release()
		}
		time.Sleep(bound)
		for id := range 20 {
			for _, read := range c.readers() {
				c.reads(read, tripKey(id), wideRow(id, 1, 100000))
			}
		}
	})
}

func TestFillThatArrivesAfterTheChangeIsNotKept(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := prepare(t, l.with(wideSchema+"UPDATE trips SET body = '' WHERE id = 0", ""))
		s := c.shards[0]
		var (
			gate    sync.RWMutex
			fetched atomic.Bool
		)
		c.interceptFills(s, func(reply []byte) []byte {
			if bytes.Contains(reply, []byte("xxxxxxxx")) {
				fetched.Store(true)
				gate.RLock()
				defer gate.RUnlock()
			}
			return reply
		})
		c.start(l.nodes)
		c.awaitFresh()
		c.warm("trips:0")

		// The old row is held on the wire until the nodes, which have no entry for it, have seen it change.
		for id := 1; id <= 5; id++ {
			func() {
				gate.Lock()
				defer gate.Unlock()
				fetched.Store(false)
				eventually(t, func() error {
					// A reader that soon gives up causes no second fill, which would hide the first.
					ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
					defer cancel()
					_, err := c.client.Get(ctx, tripKey(id))
					return complain(fetched.Load(), "no fill began: %v", err)
				})
				s.exec("UPDATE trips SET rev = $1 WHERE id IN (0, $1)", id)
				c.follows("trips:0", wideRow(0, id, 0))
			}()
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(bound)
		for id := 1; id <= 5; id++ {
			for _, read := range c.readers() {
				c.reads(read, tripKey(id), wideRow(id, id, 100000))
			}
		}
	})
}

func TestCommitOrderWinsOverWriteOrder(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		s := c.shards[0]
		c.warm("trips:1", "trips:2")
		early := pgtest.Connect(t, s.Primary().DSN)
		_, err := early.Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 1 WHERE id IN (1, 3)")
		check(t, err)
		s.setRev(2, 1)
		c.follows("trips:2", tripRow(2, 1))
		// This fill is of a later position than the write that it cannot see yet.
		c.reads(c.client.GetStrict, "trips:3", tripRow(3, 0))
		c.reads(c.client.GetStrict, "trips:1", tripRow(1, 0))

		_, err = early.Exec(t.Context(), "UPDATE trips SET rev = 2 WHERE id = 2; COMMIT")
		check(t, err)
		c.follows("trips:1", tripRow(1, 1))
		c.follows("trips:2", tripRow(2, 2))
		c.follows("trips:3", tripRow(3, 1))
	})
}

func TestKeepalivesOfADelayedStreamProveNothing(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l.watch())
		s := c.shards[0]
		c.warm("trips:1", "trips:2")
		release := s.streams.Delay(time.Hour)
		session := c.client.NewSession()
		s.write(session, "UPDATE trips SET rev = 1 WHERE id IN (1, 2)", "trips:1", "trips:2")
		c.reads(session.Get, "trips:2", tripRow(2, 1))
		c.follows("trips:1", tripRow(1, 1))
		c.awaitStale()
		s.setRev(1, 2)
		c.follows("trips:1", tripRow(1, 2))

		release()
		c.awaitFresh()
		c.reads(c.client.GetStrict, "trips:1", tripRow(1, 2))
	})
}

func TestWriteDuringACutStreamShowsAfterAPromotion(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum.watch())
	s := c.shards[0]
	c.warm("trips:1")
	reconnect := s.streams.Cut()
	s.setRev(1, 1)
	written := time.Now()
	s.failOver()
	reconnect()
	s.streamed(s.Members[1:])
	time.Sleep(bound - time.Since(written))
	c.awaitFresh()
	for _, read := range c.readers() {
		c.reads(read, "trips:1", tripRow(1, 1))
	}
}

func TestNodeThatWasCutOffAnswersNothingOld(t *testing.T) {
	t.Parallel()
	box, err := sandbox.Up(t.Context(), sandbox.Options{Dir: t.TempDir(), Shards: 1, Nodes: 2, Binary: binary(t)})
	check(t, err)
	defer box.Close()
	c, read := newTier(t), overRESP(box.Info().Nodes[0].Addr)
	db := pgtest.Connect(t, box.PrimaryDSN(0))
	write := func(rev int) string {
		_, err := db.Exec(t.Context(), "INSERT INTO trips (id, rev) VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET rev = $1", rev)
		check(t, err)
		time.Sleep(bound)
		return fmt.Sprintf(`{"id":1,"status":null,"body":null,"rev":%d}`, rev)
	}
	c.reads(read, "trips:1", write(1))

	fault, err := workload.ParseFault("{do: node_partition, node: 0, for_s: 6, from: [store, nodes, coordinator]}")
	check(t, err)
	healed := make(chan error, 1)
	go func() { healed <- box.Fault(t.Context(), fault) }()
	eventually(t, func() error {
		_, err := call(box.Info().Nodes[0].Addr, "FCALL_RO", "get_strict", "1", "trips:1", "")
		return complain(err != nil, "the node still has proofs")
	})
	want := write(2)
	for len(healed) == 0 {
		c.reads(read, "trips:1", want)
	}
	check(t, <-healed)
	c.reads(read, "trips:1", want)
}
