package cache

import (
	"testing"

	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/store"
	"github.com/freshet/freshet/internal/wal"
)

func BenchmarkSession(b *testing.B) {
	l := &layout{slots: new(slots)}
	l.resize(nil, 4)
	for _, s := range l.shards {
		s.next = view{history: wal.History{System: 1, Timeline: 1}, applied: 0x56d17d8, settled: 0x5000000, horizon: 1e9, quorum: true}
		s.next.lineage.follow(protocol.Run{Booted: 1}, 1)
		s.publish()
		l.facts[s.id] = protocol.Facts{Catalog: new(origin.Catalog), Ownership: &origin.Ownership{Epoch: 1}}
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
			s, read := l.shards[0], &Read{Key: []byte("trips:123456"), Token: []byte(c.token), Mode: Session, Arrived: 1e9 + 1}
			v, answer := s.view.Load(), new(Answer)
			e := v.evidence(&store.Meta{Lower: c.version, Upper: c.version, Timeline: 1})
			for b.Loop() {
				if !l.satisfy(s, v, e, read, answer) {
					b.Fatal("not served")
				}
			}
		})
	}
}
