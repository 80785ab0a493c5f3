package edge

import (
	"bytes"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/span"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const fedAt = clock.Instant(time.Hour)

// fedCache is a real cache of one shard with the tables t and u, whose keeper is the test.
type fedCache struct {
	*cache.Cache
	placed       *placement.Map
	registration protocol.Registration
	applied      wal.LSN
	types        atomic.Pointer[column.Type]
	// tries counts the reads that did not take the short cut.
	tries atomic.Int64
}

func newFedCache() *fedCache {
	c := &fedCache{placed: placement.New(activeNodes(1))}
	c.Cache = cache.New(cache.Options{Self: "node0", Memory: memory.New(8 << 20), Send: func(_ placement.NodeID, m protocol.Message) {
		c.registration = m.Registration
	}})
	c.Configure(fedAt, cache.Config{Map: c.placed, Spec: config.Spec{Shards: []config.Shard{{Acks: config.AcksQuorum, Members: make([]config.Member, 3)}}}})
	c.Tick(fedAt)
	c.retype("first")
	return c
}

func (c *fedCache) Try(read *cache.Read, answer *cache.Answer) bool {
	c.tries.Add(1)
	return c.Cache.Try(read, answer)
}

func (c *fedCache) retype(name string) {
	row := column.Type{Members: map[string]column.Type{name: {}}}
	c.types.Store(&column.Type{Members: map[string]column.Type{"t": row, "u": row}})
}

// commit stores a row under each key. An empty one is deleted.
func (c *fedCache) commit(row string, keys ...string) {
	facts := &protocol.Facts{Catalog: &origin.Catalog{Fingerprint: 1}, Ownership: &origin.Ownership{Epoch: 1, Claims: []origin.Claim{{Epoch: 1, Owned: true}}}}
	for _, name := range []string{"t", "u"} {
		facts.Catalog.Tables = append(facts.Catalog.Tables, origin.Table{Table: keyspace.Table{
			Name: name, Key: []keyspace.KeyType{keyspace.Int64}, Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 1}}})
	}
	commit := origin.Commit{End: c.applied + 8}
	for _, key := range keys {
		change := origin.Change{Key: key, Slot: keyspace.SlotOf([]byte(key)), Row: []byte(row)}
		if row == "" {
			change.Op, change.Row = origin.Delete, nil
		}
		commit.Changes = append(commit.Changes, change)
	}
	c.Receive(fedAt, "node0", protocol.Message{Registration: c.registration, Report: &protocol.Report{
		LogIdentity: protocol.LogIdentity{History: wal.History{System: 1, Timeline: 1}, Incarnation: protocol.Incarnation{Member: "m0", Booted: 1e6}},
		FactsState:  protocol.FactsState{Facts: facts, Version: facts.Version()},
		FeedState: protocol.FeedState{Source: new(protocol.Source), Head: commit.End,
			Feed: &protocol.Feed{From: c.applied, To: commit.End, Horizon: fedAt, Commits: []origin.Commit{commit}}},
	}})
	c.applied = commit.End
}

// connect returns a function that runs some input on a new connection, and returns its output.
func (c *fedCache) connect(t *testing.T, hits *cache.Cache) func(input []byte) []byte {
	server := New(Options{Cache: c, Hits: hits, Self: "node0", Topology: func() *placement.Map { return c.placed }, Types: c.types.Load})
	server.wallClock = func() time.Time { return time.Unix(1, 0) }
	t.Cleanup(server.Close)
	s := newConnection(server, fedAt)
	s.mailbox.wake = func() {}
	return func(input []byte) []byte {
		s.step(fedAt, input)
		defer s.markSent(len(s.output()))
		return bytes.Clone(s.output())
	}
}

func TestTheShortCutForHitsRepliesAsTheLongWayDoes(t *testing.T) {
	c := newFedCache()
	c.commit(`{"a":1}`, "t:1", "t:2", "u:1", "u:2")
	c.commit("", "t:2")
	many := strings.Repeat(" t:1 u:1 t:2", 2*prefetchBatch)
	commands := encode("GET t:1", "GET t:2", "MGET u:1 t:2 t:1", "EXISTS t:1 t:2", "FCALL_RO get 1 u:2", "FCALL_RO get_many 0  t:1 t:2", "HELLO 3", "GET t:2", "MGET"+many)
	frames := bytes.Join([][]byte{getFrame(1, "t:1"), getFrame(2, "t:2"), getFrame(3, "u:1"), getFrame(4, "t:1"),
		wire.AppendGet(nil, &wire.Get{ID: 5, Mode: cache.Session, Key: []byte("u:2")}),
		wire.AppendGet(nil, &wire.Get{ID: 6, Mode: read.Spanned, Key: []byte("u:2"), Token: wire.AppendDemand(nil, new(span.Demand))})}, nil)

	quick, long := c.connect(t, c.Cache), c.connect(t, nil)
	compare := func(what string, input []byte, mostTries int64) {
		t.Helper()
		want := long(input)
		c.tries.Store(0)
		if got := quick(input); !bytes.Equal(got, want) || c.tries.Load() > mostTries {
			t.Errorf("%s: %d reads went the long way, and the reply is\n%.500q, not\n%.500q", what, c.tries.Load(), got, want)
		}
	}
	compare("commands", commands, 0)
	compare("the upgrade", wire.AppendUpgrade(nil, ""), 0)
	compare("the first frames", frames, 1)
	compare("frames whose types are known", frames, 0)
	c.retype("second")
	compare("frames after a change of type", frames, 1)
}

func TestAReplyIsTakenBackIfItsRowChangesWhileItIsWritten(t *testing.T) {
	c := newFedCache()
	rows := []string{strings.Repeat("a", 12_000), strings.Repeat("b", 12_000)}
	c.commit(rows[0], "t:1")
	var done atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer done.Store(true)
	writer.Go(func() {
		for i := 0; !done.Load(); i++ {
			c.commit(rows[i%2], "t:1")
		}
	})
	commands, frames := c.connect(t, c.Cache), c.connect(t, c.Cache)
	frames(wire.AppendUpgrade(nil, ""))
	frames(getFrame(1, "t:1"))
	for range 20_000 {
		for around, reply := range map[int][]byte{len("$12000\r\n\r\n"): commands(encode("GET t:1")), len(wire.AppendAnswer(nil, new(wire.Answer))): frames(getFrame(1, "t:1"))} {
			whole := bytes.Count(reply, []byte("a")) >= len(rows[0]) || bytes.Count(reply, []byte("b")) >= len(rows[0])
			if !whole || len(reply) != around+len(rows[0]) {
				t.Fatalf("a reply of %d bytes has %d of the first row", len(reply), bytes.Count(reply, []byte("a")))
			}
		}
	}
}
