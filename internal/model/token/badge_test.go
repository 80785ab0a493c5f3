package token

import (
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestPartsOfDifferentStoresStayApart(t *testing.T) {
	const ours, theirs = "f1.0.100001.3000000001.1234000000000010", "f1.0.100001.3000000001.abcd000000000008"
	if joined, err := Join(theirs, ours); err != nil || joined != ours+","+theirs {
		t.Errorf("joined to %q (%v)", joined, err)
	}
	parts, err := Parse(nil, []byte(theirs))
	if err != nil || parts[0].Badge != 0xabcd || parts[0].Position.LSN != 8 {
		t.Errorf("parsed to %+v (%v)", parts, err)
	}
}

func TestAPositionThatLeavesNoRoomForABadgeIsKeptWhole(t *testing.T) {
	part := Part{Badge: keyspace.LeastBadge, Incarnation: IncarnationOf(1), Position: wal.Position{Timeline: 1, LSN: 1<<badgeShift + 8}}
	parts, err := Parse(nil, Append(nil, []Part{part}))
	if err != nil || parts[0].Badge != 0 || parts[0].Position != part.Position {
		t.Errorf("parsed to %+v (%v)", parts, err)
	}
}
