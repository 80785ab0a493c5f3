package fresh

import (
	"testing"

	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func BenchmarkSession(b *testing.B) {
	l := new(Layout)
	l.Resize([]*Shard{{}, {}, {}, {}})
	for id := range keyspace.Shard(len(l.Shards)) {
		v := &View{Shard: id, Applied: 0x56d17d8, Settled: 0x5000000, Log: lineage.Log{History: wal.History{System: 1, Timeline: 1}, Horizon: 1e9, Quorum: true}}
		v.Lineage.Fork(v.History)
		v.Lineage.Follow(protocol.Incarnation{Booted: 1})
		l.Shards[id].Store(v)
		l.Facts[id] = protocol.Facts{Catalog: new(origin.Catalog), Ownership: &origin.Ownership{Epoch: 1}}
	}
	const own, other = "f1.0.100001.2147483650.56d1000.dHJpcHM6MTIzNDU2", "f1.1.100001.2147483650.56d1000.dHJpcHM6NjU0MzIx"
	for _, c := range []struct {
		name, token string
		version     wal.LSN
	}{
		{"empty", "", 1}, {"gains a part", "", 0x56d1000}, {"drops a part", "f1.1.100001.2147483650.4000000.dHJpcHM6NjU0MzIx", 1},
		{"keeps a part", other, 1}, {"reads its write", own, 0x56d1000}, {"swaps a part", "f1.1.100001.2147483650.4000000.dHJpcHM6NjU0MzIx", 0x56d1000},
		{"keeps three", own + "," + other + ",f1.2.100001.2147483650.56d1000.dHJpcHM6NjU0MzIy", 1},
	} {
		b.Run(c.name, func(b *testing.B) {
			r := &Read{Key: []byte("trips:123456"), Token: []byte(c.token), Mode: read.Session, Arrived: 1e9 + 1}
			v, pass := l.View(0), new(Pass)
			e := new(Evidence)
			v.Evidence(r.Key, &memory.Meta{Lower: c.version, Upper: c.version, Timeline: 1}, e)
			for b.Loop() {
				if !l.Satisfy(v, e, r, pass) {
					b.Fatal("not served")
				}
			}
		})
	}
}

// BenchmarkOwnWrite is the board's part in a hit that brings the token of the row's own write.
func BenchmarkOwnWrite(b *testing.B) {
	k, s, v := usualShard()
	v.Applied, v.Tickets.Present.Run = 0x56d17d8, v.Lineage.Current
	v.Tickets.Present.List(ticket.Commit{ID: 0x2f4, End: 0x56d1000})
	s.Store(&v)
	for name, text := range map[string]string{
		"position":        "f1.0.1.2147483651.56d1001.dHJpcHM6MTIzNDU2",
		"pending ticket":  "f2.p.0.0.0.0.1.1.56d0e00.2f4.dHJpcHM6MTIzNDU2",
		"resolved ticket": "f2.c.0.0.0.0.1.1.56d0e00.2f4.56d1000.dHJpcHM6MTIzNDU2",
	} {
		b.Run(name, func(b *testing.B) {
			r, pass := &Read{Key: []byte("trips:123456"), Token: []byte(text), Mode: read.Session, Arrived: 2}, new(Pass)
			meta := &memory.Meta{Lower: 0x56d1000, Upper: 0x56d1000, Timeline: 1, Generation: k.Layout().Generation}
			for b.Loop() {
				if _, hit := k.Board.Hit(0, meta, r, pass); !hit {
					b.Fatal("no hit")
				}
			}
		})
	}
}
