package fresh

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// BenchmarkHearingEveryShard times what a starting node does with each shard's first facts.
func BenchmarkHearingEveryShard(b *testing.B) {
	const tables, bucketsEach = 10, 4
	for _, shards := range []int{64, 128, 640} {
		var configured []config.Table
		catalog := &origin.Catalog{Fingerprint: 1}
		for n := range tables {
			table := keyspace.Table{Name: fmt.Sprint("t", n), Key: []keyspace.KeyType{keyspace.Int64}, Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: shards * bucketsEach}}
			configured = append(configured, config.Table{Name: table.Name})
			catalog.Tables = append(catalog.Tables, origin.Table{Table: table, Confined: true, Source: table.Name})
		}
		b.Run(fmt.Sprint(shards, " shards"), func(b *testing.B) {
			for b.Loop() {
				k, all := new(Knowledge), make([]*Shard, shards)
				for id := range all {
					all[id] = new(Shard)
					all[id].Store(&View{Shard: keyspace.Shard(id)})
				}
				k.Change(func(l *Layout) { l.Resize(all); l.Expect(configured) })
				for id := range keyspace.Shard(shards) {
					own, ownership := *catalog, &origin.Ownership{Shard: id, Epoch: 1}
					for n := range bucketsEach {
						ownership.Claims = append(ownership.Claims, origin.Claim{Bucket: keyspace.Bucket(n*shards + int(id)), Epoch: 1, Owned: true})
					}
					all[id].SeeFacts(noon)
					k.Change(func(l *Layout) { l.Learn(id, protocol.Facts{Catalog: &own, Ownership: ownership}) })
					k.Recall(origin.Owners{})
				}
				if doubt := k.Layout().DoubtsAbsence([]byte("t0:1")); doubt != "" {
					b.Fatal(doubt)
				}
			}
		})
	}
}
