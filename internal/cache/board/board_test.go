package board

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"unsafe"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestABoardIsOnlyWords(t *testing.T) {
	var visit func(reflect.Type)
	visit = func(of reflect.Type) {
		switch of.Kind() {
		case reflect.Struct:
			for field := range of.Fields() {
				visit(field.Type)
			}
		case reflect.Array:
			visit(of.Elem())
		case reflect.Uint64:
		default:
			t.Errorf("a board has a %s", of)
		}
	}
	visit(reflect.TypeFor[mapped]())
}

func TestNoContentOfABoardMakesAHitPanic(t *testing.T) {
	mapping := make([]byte, Bytes)
	b, random := In(mapping), rand.New(rand.NewPCG(1, 2))
	meta := memory.Meta{Lower: 5, Upper: 5, Timeline: 1}
	r := Read{Key: []byte("t:1"), Mode: read.Session, Token: []byte("f1.0.1.2147483650.5,f1.1.1.2147483650.5")}
	if _, ok := b.Hit(0, &meta, &r, new(Pass)); ok {
		t.Error("a board of zeroes proves a hit")
	}
	hits := 0
	for range 20_000 {
		b.n.Store(0)
		b.SetShards(2)
		b.held[0].set(1)
		b.slotsChanged.set(0)
		b.SetRoute(0, 0, 0)
		b.SetBarred([]Table{{Name: "u"}})
		for id := range keyspace.Shard(2) {
			*b.Record(id) = Record{}
			b.Record(id).Set(&State{Usual: true, Applied: 9, Horizon: 1, History: wal.History{Timeline: 2, Forks: []wal.Position{{Timeline: 1, LSN: 9}}},
				Runs: []Run{{Name: token.IncarnationOf(1), Timeline: 1, Kept: 9}}})
		}
		start := []uintptr{0, unsafe.Offsetof(Layout{}.routes), unsafe.Sizeof(Layout{}), unsafe.Sizeof(Layout{}) + unsafe.Offsetof(Record{}.confirmed)}[random.IntN(4)]
		binary.NativeEndian.PutUint64(mapping[int(start)+8*random.IntN(24):], random.Uint64()>>random.IntN(64))
		if _, ok := b.Hit(0, &meta, &r, new(Pass)); ok {
			hits++
		}
	}
	if hits == 0 {
		t.Error("no read got to the end")
	}
}

func TestATableKeepsItsCutoffHoweverManyHaveOne(t *testing.T) {
	var all []Table
	var posted tables
	for n := range wal.LSN(2 * tablePlaces) {
		all = append(all, Table{Name: fmt.Sprint("t", uint64(n)), Entries: Cutoff{Floor: n + 1}})
		posted.set(all)
		for i, table := range all {
			key := []byte(table.Name + ":1")
			if posted.spare(key, &memory.Meta{Lower: table.Entries.Floor - 1}, 1) {
				t.Fatalf("among %d tables, %s has lost its floor", len(all), table.Name)
			}
			if i < maxTables && !posted.spare(key, &memory.Meta{Lower: table.Entries.Floor}, 1) {
				t.Fatalf("among %d tables, %s has another's floor", len(all), table.Name)
			}
		}
	}
}
