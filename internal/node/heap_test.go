package node

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
)

func TestALargeStoresLogsComeOutOfTheMemorySetting(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		shards       int
		memory, logs int64
	}{{1, 256 * mib, 0}, {64, 4096 * mib, 0}, {128, 4096 * mib, 96 * mib}, {640, 40960 * mib, 864 * mib}, {640, 256 * mib, 16 * mib}} {
		b := budgetOf(&config.Node{Memory: c.memory, Spec: config.Spec{Shards: make([]config.Shard, c.shards)}})
		if b.logs != c.logs || b.heap < b.logs || b.rows+b.heap != c.memory {
			t.Errorf("%d shards divide %d MiB as %+v, want %d MiB of logs", c.shards, c.memory/mib, b, c.logs/mib)
		}
	}
}

func TestOnlyALargeNodeGivesTheCollectorRoomFromItsRows(t *testing.T) {
	const mib = 1 << 20
	for memory, heap := range map[int64]int64{256: 0, 1024: 0, 2048: 128, 4096: 384, 12288: 384} {
		if b := budgetOf(&config.Node{Memory: memory * mib}); b.heap != heap*mib || b.logs != 0 {
			t.Errorf("%d MiB are divided as %+v, want %d MiB for the heap", memory, b, heap)
		}
	}
}

func TestWatchesAndTheirGarbageFitWhatTheNodeMayUse(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ shards, memory, set, want int64 }{
		{1, 256, 0, 10}, {1, 256, 128, 96}, {64, 4096, 0, 138}, {640, 4096, 0, 10}, {64, 4096, 512, 480},
	} {
		b := budgetOf(&config.Node{Memory: c.memory * mib, WatchMemory: c.set * mib, Spec: config.Spec{Shards: make([]config.Shard, c.shards)}})
		if b.watches/mib != c.want || b.rows+2*b.logs+b.watches*3/2 > c.memory*mib+leastForWatches {
			t.Errorf("%+v is divided as %+v", c, b)
		}
	}
}

func TestAHeapThatGrowsKeepsRoomForGarbage(t *testing.T) {
	h := heapBound{room: heapBytes}
	for live := int64(10 << 20); live < 400<<20; live += 5 << 20 {
		if garbage := h.limit(live) - otherBytes - live; garbage < live/4 {
			t.Fatalf("a live heap of %d MiB has %d MiB for garbage", live>>20, garbage>>20)
		}
	}
}
