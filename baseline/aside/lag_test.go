package aside

import (
	"testing"
	"time"

	"github.com/freshet/freshet/baseline/entry"
	"github.com/freshet/freshet/baseline/pool"
)

// marked is a server whose second shard's mark is older than the bound, and which has none for the third.
type marked struct{ pool.Conn }

func (marked) Close() {}

func (marked) Lookup(_ pool.Mode, _ []string, each func(int, pool.Item)) error {
	each(0, pool.Item{State: pool.Hit, Entry: entry.Mark(time.Now().Add(time.Hour))})
	each(2, pool.Item{State: pool.Missing})
	each(1, pool.Item{State: pool.Hit, Entry: entry.Mark(time.Now().Add(-markLife))})
	return nil
}

func TestOnlyAShardWithAnOldMarkIsBehind(t *testing.T) {
	l := watchLag(pool.New(t.Context(), pool.Options{Addrs: []string{""}, Dial: func(string) (pool.Conn, error) { return marked{}, nil }}), 3)
	for deadline := time.Now().Add(time.Minute); !l.behind(0, "trips:4"); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the second shard counts as fresh")
		}
	}
	if l.behind(0, "trips:3") || l.behind(0, "trips:5") {
		t.Error("another shard counts as behind")
	}
}
