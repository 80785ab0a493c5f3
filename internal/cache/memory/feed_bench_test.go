package memory

import (
	"math"
	"math/rand/v2"
	"testing"
)

const (
	feedRows = 2_000_000
	// pieceChanges is what one shard commits in a tick.
	pieceChanges = 12
)

// tramlineRow draws a row's size.
func tramlineRow(random *rand.Rand) int {
	if random.IntN(5) == 0 {
		return 700 + random.IntN(1100)
	}
	return 200 + random.IntN(500)
}

type write struct {
	key      string
	rowBytes int
}

func writeAll(s *Memory, writes []write, row []byte) {
	keys := make([]string, 0, PrefetchKeys)
	for _, w := range writes {
		keys = append(keys, w.key)
	}
	s.Prefetch(keys)
	for _, w := range writes {
		put(s, w.key, Meta{}, row[:w.rowBytes])
	}
}

// BenchmarkFeed writes uneven keys a piece at a time. Three changes in ten give their row another size.
func BenchmarkFeed(b *testing.B) {
	s, random, row := New(8<<30), rand.New(rand.NewPCG(1, 1)), make([]byte, 2000)
	b.Cleanup(s.Close)
	sizes := make([]int, feedRows)
	for i := range sizes {
		sizes[i] = tramlineRow(random)
		put(s, name(i), Meta{}, row[:sizes[i]])
	}
	writes := make([]write, b.N)
	for i := range writes {
		rank := int(feedRows * math.Pow(random.Float64(), 1/0.3)) // Zipf's law, with an exponent of 0.7
		if random.IntN(10) < 3 {
			sizes[rank] = tramlineRow(random)
		}
		writes[i] = write{key: name(rank), rowBytes: sizes[rank]}
	}
	b.ResetTimer()
	for i := 0; i < b.N; i += pieceChanges {
		writeAll(s, writes[i:min(i+pieceChanges, b.N)], row)
	}
}

// BenchmarkColdFills writes new keys into an empty store. Give it millions, as with -benchtime 3000000x.
func BenchmarkColdFills(b *testing.B) {
	s, random, row := New(4<<30), rand.New(rand.NewPCG(1, 1)), make([]byte, 2000)
	b.Cleanup(s.Close)
	writes := make([]write, b.N)
	for i := range writes {
		writes[i] = write{key: name(i), rowBytes: tramlineRow(random)}
	}
	b.ResetTimer()
	for i := 0; i < b.N; i += pieceChanges {
		writeAll(s, writes[i:min(i+pieceChanges, b.N)], row)
	}
}
