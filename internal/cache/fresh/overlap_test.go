package fresh

import (
	"testing"

	"github.com/freshet/freshet/internal/model/token"
)

func TestALookUpInASeizedBucketHearsOfALossWhicheverKeyTheWriterNamed(t *testing.T) {
	part := token.Part{Shard: 1, Epoch: 1}
	part.Key, _ = token.EncodeKey(nil, []byte("t:2")) // in a bucket that was not seized
	for _, isLookup := range []bool{false, true} {
		l := withSeizure(startedAfter())
		l.overlapping = map[string]bool{"t": isLookup}
		if lost := l.leftBehind(&part, []byte("t:1")); lost != isLookup {
			t.Errorf("with isLookup %t, lost is %t", isLookup, lost)
		}
	}
}
