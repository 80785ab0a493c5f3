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
