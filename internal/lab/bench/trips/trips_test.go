package trips_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/workload"
)

var content = trips.NewContent(&workload.Workload{Data: workload.Data{RowBytes: []workload.SizeClass{
	{Share: 0.9, Min: 10, Max: 20}, {Share: 0.1, Min: 4000, Max: 5000},
}}})

func TestBodiesFollowTheSizeClasses(t *testing.T) {
	large, sizes := 0, map[int]bool{}
	for id := range trips.ID(10_000) {
		switch size := len(content.Body(id, 1)); {
		case 4000 <= size && size <= 5000:
			large++
		case 10 <= size && size <= 20:
			sizes[size] = true
		default:
			t.Fatalf("row %d has %d bytes", id, size)
		}
	}
	if large < 900 || large > 1100 || len(sizes) != 11 {
		t.Errorf("%d large rows, and %d small sizes", large, len(sizes))
	}
}

func TestSharesDivideTheRowsExactly(t *testing.T) {
	const shards, generators, loaded = 3, 4, 10
	seen := map[trips.ID]bool{}
	for generator := range generators {
		share := trips.Share{Shards: shards, Generator: generator, Generators: generators, Loaded: loaded}
		for key := range trips.Key(shards * 5) {
			id := share.ID(key)
			back, ours := share.KeyOf(id)
			if seen[id] || !ours || back != key || int(id)%shards != share.Shard(key) || share.Initial(key).Present() != (id < shards*loaded) {
				t.Fatalf("generator %d: key %d is row %d", generator, key, id)
			}
			seen[id] = true
		}
	}
}

// Whatever the quick parser lets the checker accept is that row to a real JSON parser too.
func FuzzOnlyTheRightRowIsAccepted(f *testing.F) {
	right := content.AppendJSON(nil, 42, trips.Loaded)
	f.Add(right)
	f.Add(bytes.Replace(right, []byte("42"), []byte(`"42"`), 1))
	f.Add(bytes.Replace(right, []byte("42"), []byte("042"), 1))
	f.Add([]byte(`{"id":,:}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		row, err := trips.Parse(text)
		if err != nil || !content.Is(row, 42, trips.Loaded) {
			return
		}
		var columns struct{ Body string }
		if err := json.Unmarshal(text, &columns); err != nil || columns.Body != content.Body(42, 1) {
			t.Fatalf("accepted %q: %v", text, err)
		}
	})
}
