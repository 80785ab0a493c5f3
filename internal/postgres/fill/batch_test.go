package fill

import (
	"encoding/binary"
	"testing"
)

// The archive may have the rest of a record whose first part the stream brought.
func TestAReplicaWithoutAReceiverMayReplayAnArchiveWhateverItHasReceived(t *testing.T) {
	const replayed = 104
	yes, position := []byte{1}, func(at uint64) []byte { return binary.BigEndian.AppendUint64(nil, at) }
	for _, received := range []uint64{0, replayed, 8192} {
		var r results
		r.takeBounds([][]byte{yes, nil, position(replayed), position(received), yes, nil, yes, yes, nil, nil, nil})
		if !r.archived || r.upper != replayed+1 {
			t.Errorf("with %d received, the bounds are %+v", received, r.bounds)
		}
	}
}
