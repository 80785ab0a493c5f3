package fresh

import (
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// The record keeps only the highest seizure. That was undone, and another may have come before the bucket's return.
func TestAnUndoneSeizureSparesOnlyTheOwnersPresentClaim(t *testing.T) {
	l := &Layout{
		Facts:  []protocol.Facts{{Ownership: &origin.Ownership{Epoch: 5, Claims: []origin.Claim{{Epoch: 5, Owned: true}}}}},
		Routes: []Route{{Claim: Claim{Epoch: 5, Owned: true}}},
		Owners: origin.Owners{Buckets: []origin.Owner{{Seized: origin.Tenure{Shard: 1, Epoch: 9}}}},
	}
	if below := l.seizedBelow(0, 0); below != 5 {
		t.Errorf("parts are lost below epoch %d, want 5", below)
	}
}
