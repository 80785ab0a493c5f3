package saved

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// fedCache returns a lone node's, to which each shard's feed has brought one row and a landmark.
func fedCache(entries *memory.Memory, shards int, row []byte) *cache.Cache {
	now, registrations := clock.Instant(time.Hour), map[keyspace.Shard]protocol.Registration{}
	c := cache.New(cache.Options{Self: "n", Memory: entries, Send: func(_ placement.NodeID, m protocol.Message) { registrations[m.Shard] = m.Registration }})
	c.Configure(now, cache.Config{Map: placement.New([]placement.Node{{ID: "n", State: placement.Active}}), Spec: config.Spec{Shards: make([]config.Shard, shards)}})
	c.Tick(now)
	table := keyspace.Table{Name: "t", Key: []keyspace.KeyType{keyspace.Int64}, Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: shards}}
	hear := func(shard keyspace.Shard, feed *protocol.Feed) {
		facts := &protocol.Facts{
			Catalog:   &origin.Catalog{Fingerprint: 1, Tables: []origin.Table{{Table: table}}},
			Ownership: &origin.Ownership{Epoch: 1, Claims: []origin.Claim{{Bucket: keyspace.Bucket(shard), Epoch: 1, Owned: true}}},
		}
		run := protocol.Incarnation{Member: "m", Booted: 1, Held: feed.To, Seen: now}
		c.Receive(now, "n", protocol.Message{Shard: shard, Registration: registrations[shard], Report: &protocol.Report{
			LogIdentity: protocol.LogIdentity{History: wal.History{System: 1, Timeline: 1}, Incarnation: run},
			FactsState:  protocol.FactsState{Facts: facts, Version: facts.Version()},
			FeedState:   protocol.FeedState{Source: new(protocol.Source), Head: feed.To, Restart: origin.Restart{From: 1, After: 1}, Feed: feed},
		}})
	}
	for shard := range keyspace.Shard(shards) {
		hear(shard, &protocol.Feed{To: 90, Horizon: now})
	}
	for shard := range keyspace.Shard(shards) {
		key := fmt.Sprint("t:", shard)
		change := origin.Change{Key: key, Slot: keyspace.SlotOf([]byte(key)), Bucket: keyspace.Bucket(shard), Row: row}
		hear(shard, &protocol.Feed{From: 90, To: 100, Horizon: now, Commits: []origin.Commit{{End: 100, Changes: []origin.Change{change}}},
			Landmark: origin.Landmark{Through: 100, Stamp: 7}})
		hear(shard, &protocol.Feed{From: 100, To: 100, Horizon: now})
	}
	return c
}

// A last save has a scanner for most of the processors, so what one keeps must not grow with the shards.
func TestAScannerKeepsNoLargeRowForEachShard(t *testing.T) {
	const shards, rowBytes = 24, 500_000
	entries := memory.NewSeeded(16<<20, 1)
	defer entries.Close()
	save := BeginSave(fedCache(entries, shards, make([]byte, rowBytes)))
	save.Create(owner, noon, noon, func(keyspace.Shard) (io.Writer, error) { return io.Discard, nil })
	scanner := save.Scanner()
	for done := false; !done; {
		_, done = scanner.Step()
	}
	kept := 0
	for shard := range shards {
		if file := &save.Files[shard]; file.Err != nil || file.Rows != 1 {
			t.Fatalf("shard %d has %d saved rows: %v", shard, file.Rows, file.Err)
		}
		kept += cap(scanner.pending[shard].Buf)
	}
	var broken error
	if kept > bufferBytes {
		broken = fmt.Errorf("one scanner keeps %d bytes of blocks that it has written", kept)
	}
	knownbug.Expect(t, "L803", broken)
}
