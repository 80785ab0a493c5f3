package memory

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

const (
	benchKeys = 1_000_000
	benchRow  = 400
)

// draws returns keys in the order of a workload, laid out one after another as in a request.
func draws(next func() int) [][]byte {
	keys := make([][]byte, 1<<21)
	for i := range keys {
		keys[i] = []byte(name(next()))
	}
	return keys
}

func uniformKeys() [][]byte {
	random := rand.New(rand.NewPCG(1, 1))
	return draws(func() int { return random.IntN(benchKeys) })
}

func skewedKeys() [][]byte {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, benchKeys-1)
	return draws(func() int { return int(zipf.Uint64() * 7919 % benchKeys) })
}

func loaded(b *testing.B, limit int64) *Memory {
	s, row := New(limit), make([]byte, benchRow)
	b.Cleanup(s.Close)
	for i := range benchKeys {
		put(s, name(i), Meta{}, row)
	}
	return s
}

func copyRow(s *Memory, batch *Batch, key, out []byte) {
	var g Glimpse
	if s.GlimpseNext(batch, key, &g) {
		copy(out, g.Row)
		s.CountGlimpsed(batch, &g)
	} else if ref, ok := s.Peek(key); ok {
		ref.CountUse()
		if !ref.Meta().Absent {
			copy(out, ref.Row())
		}
		ref.Release()
	}
}

func BenchmarkHit(b *testing.B) {
	s, out := loaded(b, 1<<30), make([]byte, benchRow)
	for label, keys := range map[string][][]byte{"uniform": uniformKeys(), "skewed": skewedKeys()} {
		for _, batch := range []int{1, 8, 64} {
			b.Run(label+"/batch="+strconv.Itoa(batch), func(b *testing.B) {
				b.ReportAllocs()
				var expected Batch
				for i := 0; b.Loop(); i = (i + 1) % len(keys) {
					if i%batch == 0 {
						expected.Expect(keys[i : i+batch])
					}
					copyRow(s, &expected, keys[i], out)
				}
			})
		}
	}
}

// BenchmarkMapHit is the plain alternative, for comparison.
func BenchmarkMapHit(b *testing.B) {
	type entry struct {
		meta Meta
		row  []byte
	}
	var mu sync.RWMutex
	entries, out := map[string]*entry{}, make([]byte, benchRow)
	for i := range benchKeys {
		entries[name(i)] = &entry{row: slices.Clone(out)}
	}
	for label, keys := range map[string][][]byte{"uniform": uniformKeys(), "skewed": skewedKeys()} {
		b.Run(label, func(b *testing.B) {
			for i := 0; b.Loop(); i = (i + 1) % len(keys) {
				mu.RLock()
				if e := entries[string(keys[i])]; !e.meta.Absent {
					copy(out, e.row)
				}
				mu.RUnlock()
			}
		})
	}
	b.Run("collection", func(b *testing.B) {
		for b.Loop() {
			runtime.GC()
		}
	})
	runtime.KeepAlive(entries)
}

func BenchmarkHotKeyFromAllCores(b *testing.B) {
	s, key := New(64<<20), []byte(name(1))
	put(s, name(1), Meta{}, make([]byte, benchRow))
	b.RunParallel(func(pb *testing.PB) {
		for out := make([]byte, benchRow); pb.Next(); {
			copyRow(s, nil, key, out)
		}
	})
}

// BenchmarkWrite writes rows of changing size, into a store that is half full and one that evicts.
func BenchmarkWrite(b *testing.B) {
	keys, row := uniformKeys(), make([]byte, benchRow+50)
	for label, limit := range map[string]int64{"roomy": 1 << 30, "evicting": 256 << 20} {
		b.Run(label, func(b *testing.B) {
			s, random := loaded(b, limit), rand.New(rand.NewPCG(2, 2))
			var took []time.Duration
			for i := 0; b.Loop(); i = (i + 1) % len(keys) {
				start := time.Now()
				put(s, string(keys[i]), Meta{}, row[random.IntN(100):])
				took = append(took, time.Since(start))
			}
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)*9999/10000].Microseconds()), "p99.99-µs")
			b.ReportMetric(float64(took[len(took)-1].Microseconds()), "max-µs")
		})
	}
}

// BenchmarkHitRatio reads through a store with room for a tenth of the keys, with and without a
// scan that makes one cold read for each ordinary one.
func BenchmarkHitRatio(b *testing.B) {
	keys, row := skewedKeys(), make([]byte, benchRow)
	for label, scan := range map[string]bool{"alone": false, "scan": true} {
		b.Run(label, func(b *testing.B) {
			hits := 0
			for b.Loop() {
				s := NewSeeded(48<<20, 1)
				hits = 0
				for i, key := range keys {
					if read(s, string(key), row) && i >= len(keys)/2 {
						hits++
					}
					if scan {
						read(s, name(benchKeys+i), row)
					}
				}
				s.Close()
			}
			b.ReportMetric(200*float64(hits)/float64(len(keys)), "hit-%")
		})
	}
}

func BenchmarkNewSmallStore(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		put(NewSeeded(16<<10, 1), "k", Meta{}, nil)
	}
}
