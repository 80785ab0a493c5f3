package memory

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
)

func name(i int) string { return "trips:" + strconv.Itoa(i) }

func put(s *Memory, key string, meta Meta, row []byte) {
	s.Update(key, func(Meta, bool) (Meta, []byte, Action) { return meta, row, Write })
}

func has(s *Memory, key string) bool {
	ref, ok := s.Peek([]byte(key))
	if ok {
		ref.Release()
	}
	return ok
}

// acquire looks a key up as a read does, and counts it.
func acquire(s *Memory, key []byte) (Ref, bool) {
	ref, ok := s.Peek(key)
	if ok {
		ref.CountUse()
	} else {
		s.CountMiss(key)
	}
	return ref, ok
}

// read is a look-aside read: it fills the key on a miss.
func read(s *Memory, key string, row []byte) (hit bool) {
	ref, ok := acquire(s, []byte(key))
	if ok {
		ref.Release()
	} else {
		put(s, key, Meta{}, row)
	}
	return ok
}

func present(s *Memory, from, to int) (n int) {
	for i := from; i < to; i++ {
		if has(s, name(i)) {
			n++
		}
	}
	return n
}

func scanKeys(s *Memory, between func()) (keys []string) {
	for cursor, done := Cursor(0), false; !done; between() {
		cursor, done = s.Scan(cursor, func(key []byte, _ Ref) { keys = append(keys, string(key)) })
	}
	return keys
}

func TestScanOfColdKeysLeavesTheHotOnes(t *testing.T) {
	s, row := NewSeeded(1<<20, 1), make([]byte, 400)
	for i := range 2 * 1500 {
		read(s, name(i%1500), row)
	}
	for i := range 50_000 {
		read(s, name(10_000+i), row)
	}
	if n := present(s, 0, 1500); n != 1500 {
		t.Errorf("%d of 1500 hot keys are left", n)
	}
}

func TestRowsThatNobodyAskedForGoFirst(t *testing.T) {
	s, row := NewSeeded(1<<20, 1), make([]byte, 400)
	for i := range 1600 {
		read(s, name(i), row)
		for j := range 5 {
			put(s, name(10_000+5*i+j), Meta{}, row)
		}
	}
	if n := present(s, 0, 1600); n != 1600 {
		t.Errorf("%d of 1600 keys that were read once are left", n)
	}
}

func TestNewWorkingSetReplacesTheOldOne(t *testing.T) {
	s, row := NewSeeded(1<<20, 1), make([]byte, 400)
	for _, base := range []int{0, 10_000} {
		for i := range 10 * 1700 {
			read(s, name(base+i%1700), row)
		}
	}
	if n := present(s, 10_000, 11_700); n < 1500 {
		t.Errorf("only %d of 1700 keys of the new set got in", n)
	}
}

func TestRewritesEvictNothingWhileTheRowsFit(t *testing.T) {
	s, row, random := NewSeeded(1<<20, 1), make([]byte, 800), rand.New(rand.NewPCG(1, 1))
	const keys = 1600 // about 70% of the limit
	for range 200_000 {
		put(s, name(random.IntN(keys)), Meta{}, row[:random.IntN(len(row))])
	}
	if stats := s.Stats(); stats.Evictions != 0 || stats.Entries != keys {
		t.Errorf("got %+v", stats)
	}
}

func TestRewritingAFewRowsTouchesLittleMemory(t *testing.T) {
	s, row, random := NewSeeded(partitionBytes, 1), make([]byte, 800), rand.New(rand.NewPCG(1, 1))
	for i := range 100_000 {
		key := name(i % 100)
		s.Update(key, func(Meta, bool) (Meta, []byte, Action) { return Meta{}, nil, Remove })
		put(s, key, Meta{}, row[:random.IntN(len(row))])
		if a := s.partitions[0].main; a.head-a.start > 256<<10 {
			t.Fatalf("the arena reached %d bytes for %d live", a.head-a.start, a.live)
		}
	}
}

func TestLargestRowFitsInAFullStore(t *testing.T) {
	s := New(64 << 20)
	defer s.Close()
	for i := range 200_000 {
		put(s, name(i), Meta{}, make([]byte, 400))
	}
	row := bytes.Repeat([]byte("0123456789abcdef"), 4<<20/16)
	put(s, "large", Meta{}, row)
	ref, ok := acquire(s, []byte("large"))
	if !ok {
		t.Fatal("the row was not stored")
	}
	defer ref.Release()
	if !bytes.Equal(ref.Row(), row) {
		t.Error("the row changed")
	}
}

func TestLargestRowFitsWhateverTheLimit(t *testing.T) {
	for _, limit := range []int64{partitionBytes / 2, partitionBytes, partitionBytes + 1, 2*partitionBytes + 1} {
		s := New(limit)
		if put(s, "large", Meta{}, make([]byte, 4<<20)); !has(s, "large") || len(s.partitions[0].memory) > partitionBytes {
			t.Errorf("a limit of %d gave partitions of %d, and %+v", limit, len(s.partitions[0].memory), s.Stats())
		}
		s.Close()
	}
}

func TestRowThatCannotFitRemovesTheOldOne(t *testing.T) {
	s := NewSeeded(16<<10, 1)
	put(s, "k", Meta{}, []byte("old"))
	put(s, "other", Meta{}, []byte("stays"))
	put(s, "k", Meta{}, make([]byte, 16<<10))
	if has(s, "k") || !has(s, "other") || s.Stats().Oversized != 1 {
		t.Errorf("got keys %q and %+v", scanKeys(s, func() {}), s.Stats())
	}
}

func TestEntryCostsAtMost64BytesBeyondKeyAndRow(t *testing.T) {
	s, row := New(partitionBytes), make([]byte, 401)
	empty, payload := s.Stats().Bytes, 0
	for i := 1; i <= 15_000; i++ {
		put(s, name(i), Meta{OwnHorizon: 1}, row)
		payload += len(name(i)) + len(row)
		if extra := int(s.Stats().Bytes-empty) - payload; extra > 64*i {
			t.Fatalf("%d entries cost %d bytes each", i, extra/i)
		}
	}
}

func TestHeatSeparatesRatesAndSurvivesRewrites(t *testing.T) {
	s := NewSeeded(64<<10, 1)
	periods := []int{100, 10, 1} // in tenths of a second
	for step := range 600 {
		if step%50 == 0 {
			s.Decay()
		}
		var heats []uint8
		for _, period := range periods {
			if step%period == 0 {
				read(s, name(period), nil)
			}
			put(s, name(period), Meta{}, make([]byte, step))
			ref, _ := s.Peek([]byte(name(period)))
			heats = append(heats, ref.Heat())
			ref.Release()
		}
		if step > 100 && (heats[1] < heats[0]+2 || heats[2] < heats[1]+2) {
			t.Fatalf("heats at step %d are %v", step, heats)
		}
	}
	for range 12 {
		s.Decay()
	}
	ref, _ := s.Peek([]byte(name(1)))
	defer ref.Release()
	if ref.Heat() != 0 {
		t.Errorf("heat is %d after a minute without reads", ref.Heat())
	}
}

func TestScanSeesLastingKeysOnceWhileTheIndexGrows(t *testing.T) {
	s := New(2 * partitionBytes)
	const lasting = 3000
	added := 0
	add := func(n int) {
		for ; n > 0 && added < 60_000; n-- {
			put(s, name(added), Meta{}, nil)
			added++
		}
	}
	add(lasting)
	seen := map[string]int{}
	for _, key := range scanKeys(s, func() { add(500) }) {
		seen[key]++
	}
	for i := range added {
		if n := seen[name(i)]; n > 1 || n == 0 && i < lasting {
			t.Fatalf("%s was visited %d times", name(i), n)
		}
	}
}

func TestSeededStoresBehaveAlike(t *testing.T) {
	run := func() []string {
		s, random := NewSeeded(8<<10, 7), rand.New(rand.NewPCG(1, 1))
		for range 5000 {
			read(s, name(random.IntN(500)), make([]byte, 30))
		}
		return scanKeys(s, func() {})
	}
	if a, b := run(), run(); len(a) == 0 || !slices.Equal(a, b) {
		t.Errorf("one run left %q and another %q", a, b)
	}
}

func TestRowsStayOffTheHeapAndHitsDoNotAllocate(t *testing.T) {
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before := heap()
	s, row := New(64<<20), make([]byte, 4000)
	defer s.Close()
	for i := range 10_000 {
		put(s, name(i), Meta{}, row)
	}
	if grown := heap() - before; grown > 1<<20 {
		t.Errorf("the heap grew by %d bytes", grown)
	}
	key, keys := name(1), [][]byte{[]byte(name(1)), []byte(name(2))}
	if n := testing.AllocsPerRun(100, func() {
		s.prefetch(keys, make([]guess, prefetchGroup))
		ref, _ := acquire(s, keys[0])
		ref.Release()
		put(s, key, Meta{}, row)
	}); n != 0 {
		t.Errorf("a hit and a rewrite allocate %v times", n)
	}
}

func TestClosedStoreIsEmpty(t *testing.T) {
	for _, limit := range []int64{0, 16 << 10, 16 << 20} {
		s := New(limit)
		put(s, "before", Meta{}, nil)
		s.Close()
		read(s, "after", nil)
		s.prefetch([][]byte{[]byte("before"), []byte("after")}, make([]guess, prefetchGroup))
		if keys := scanKeys(s, func() {}); has(s, "before") || has(s, "after") || len(keys) > 0 {
			t.Errorf("a closed store of %d bytes holds %q", limit, keys)
		}
	}
}

func TestReadersNeverSeeAHalfWrittenEntry(t *testing.T) {
	s := New(64 << 10)
	rowFor := func(key string, version wal.LSN) []byte {
		return bytes.Repeat(fmt.Appendf(nil, "%s@%d;", key, version), int(version%20))
	}
	var workers sync.WaitGroup
	for worker := range uint64(8) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(worker, 1))
			var batch Batch
			for range 10_000 {
				key := name(random.IntN(600))
				batch.Expect([][]byte{[]byte(key), []byte("other")})
				if g := new(Glimpse); s.GlimpseNext(&batch, []byte(key), g) {
					if row := cloneUnlocked(g.Row); g.Held() && !bytes.Equal(row, rowFor(key, g.Meta.Lower)) {
						t.Errorf("without its lock, %s at %d holds %q", key, g.Meta.Lower, row)
					}
					s.CountGlimpsed(&batch, g)
				}
				if ref, ok := s.Peek([]byte(key)); !ok {
					s.CountMiss([]byte(key))
				} else {
					ref.CountUse()
					if !bytes.Equal(ref.Row(), rowFor(key, ref.Meta().Lower)) {
						t.Errorf("%s at %d holds %q", key, ref.Meta().Lower, ref.Row())
					}
					ref.Release()
				}
				s.Update(key, func(old Meta, _ bool) (Meta, []byte, Action) {
					return Meta{Lower: old.Lower + 1, OwnHorizon: clock.Instant(old.Lower % 2)}, rowFor(key, old.Lower+1), Write
				})
			}
		})
	}
	workers.Wait()
}

// cloneUnlocked is unseen by the race detector, which does not know that Held makes up for the lock.
//
//go:norace
func cloneUnlocked(row []byte) []byte {
	clone := make([]byte, len(row))
	for i := range len(row) { // the detector sees any call of copy
		clone[i] = row[i]
	}
	return clone
}
