package memory

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/freshet/freshet/internal/model/keyspace"
)

type modelEntry struct {
	meta Meta
	row  []byte
}

// model is a map that follows a store. The store may lose an entry only if it counts the loss.
type model struct {
	store   *Memory
	entries map[string]modelEntry
	lost    uint64
	writes  byte
}

func TestStoreAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.IntRange(minPartitionBytes, 12<<10).Draw(t, "limit")
		m := &model{store: NewSeeded(int64(limit), rapid.Uint64().Draw(t, "seed")), entries: map[string]modelEntry{}}
		keys := rapid.Map(rapid.IntRange(0, 300), name)
		sizes := rapid.OneOf(rapid.IntRange(0, 8), rapid.IntRange(0, 40), rapid.IntRange(0, 200), rapid.IntRange(0, limit))
		actions := rapid.SampledFrom([]Action{Write, Write, Write, Write, Keep, Remove, Amend})
		metas := rapid.Custom(func(t *rapid.T) Meta {
			meta := rapid.Make[Meta]().Draw(t, "fields")
			if rapid.Bool().Draw(t, "exact") {
				meta.Upper = meta.Lower
			}
			if rapid.Bool().Draw(t, "noOwnHorizon") {
				meta.OwnHorizon = 0
			}
			return meta
		})
		for range 400 {
			m.update(t, keys.Draw(t, "key"), metas.Draw(t, "meta"), sizes.Draw(t, "size"), actions.Draw(t, "action"))
			m.compare(t)
			m.read(t, keys.Draw(t, "read"))
			checkLayout(t, m.store.partitions[0])
		}
	})
}

func (m *model) update(t *rapid.T, key string, meta Meta, size int, action Action) {
	m.writes++
	row := bytes.Repeat([]byte{m.writes}, size)
	want, exists := m.entries[key]
	m.store.Update(key, func(old Meta, found bool) (Meta, []byte, Action) {
		if found != exists || old != want.meta {
			t.Fatalf("Update saw %v %+v, want %v %+v", found, old, exists, want.meta)
		}
		return meta, row, action
	})
	switch {
	case action == Write:
		m.entries[key] = modelEntry{meta, row}
	case action == Remove:
		delete(m.entries, key)
	case action == Amend && exists:
		m.entries[key] = modelEntry{meta, want.row}
	}
}

func (m *model) read(t *rapid.T, key string) {
	want, exists := m.entries[key]
	ref, found := acquire(m.store, []byte(key))
	if found != exists {
		t.Fatalf("%s found: %v, want %v", key, found, exists)
	}
	if found {
		defer ref.Release()
		if ref.Meta() != want.meta || !bytes.Equal(ref.Stored(), want.row) {
			t.Fatalf("%s holds %+v %v, want %+v", key, ref.Meta(), ref.Stored(), want)
		}
		if slot := keyspace.SlotOf([]byte(key)); ref.Slot() != slot {
			t.Fatalf("%s remembers slot %d, want %d", key, ref.Slot(), slot)
		}
	}
}

func (m *model) compare(t *rapid.T) {
	left := map[string]modelEntry{}
	for cursor, done := Cursor(0), false; !done; {
		cursor, done = m.store.Scan(cursor, func(key []byte, entry Ref) {
			meta, row := entry.Meta(), entry.Stored()
			want, exists := m.entries[string(key)]
			if !exists || meta != want.meta || !bytes.Equal(row, want.row) {
				t.Fatalf("%s holds %+v %v, want %v %+v", key, meta, row, exists, want)
			}
			left[string(key)] = want
		})
	}
	m.lost += uint64(len(m.entries) - len(left))
	m.entries = left
	stats := m.store.Stats()
	if stats.Entries != int64(len(left)) || stats.Bytes > stats.Limit || stats.Evictions+stats.Oversized != m.lost {
		t.Fatalf("got %+v with %d entries, after losing %d", stats, len(left), m.lost)
	}
}

// checkLayout recounts what the partition tracks, from the records themselves.
func checkLayout(t *rapid.T, p *partition) {
	var ranked [wanted + 1]int64
	for _, a := range []*arena{&p.probation, &p.main} {
		live := 0
		for _, span := range [][2]offset{{a.tail, a.end}, {a.start, a.head}} {
			for at := span[0]; at < span[1]; at += p.record(at).size() {
				r := p.record(at)
				if at+r.size() > min(span[1], a.limit) {
					t.Fatalf("the record at %d overruns %+v", at, a)
				}
				if r.dead() {
					continue
				}
				live += r.size()
				if a == &p.main {
					ranked[r.usage().rank()] += int64(r.size())
				}
			}
		}
		if live != a.live {
			t.Fatalf("counted %d live bytes in %+v", live, a)
		}
	}
	if ranked[unwanted] != p.unwantedBytes.Load() {
		t.Fatalf("counted %d unwanted bytes, want %d", ranked[unwanted], p.unwantedBytes.Load())
	}
}
