package origin

import (
	"fmt"
	"testing"
)

func TestAFilterHasAllItsKeysAndFewOthers(t *testing.T) {
	const keys = 1_000_000
	hash := func(id int) KeyHash { return HashKey(fmt.Append(nil, "trips:", id)) }
	var hashes []KeyHash
	for id := range keys {
		hashes = append(hashes, hash(id))
	}
	filter, others := NewFilter(hashes), 0
	for id := range keys {
		if !filter.Has(hash(id)) {
			t.Fatalf("key %d is missing", id)
		}
		if filter.Has(hash(keys + id)) {
			others++
		}
	}
	if t.Logf("%d of %d other keys are claimed", others, keys); others > keys/1000 {
		t.Fail()
	}
}
