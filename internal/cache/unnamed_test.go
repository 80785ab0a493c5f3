package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// If a part names no incarnation, its number may be of a log that a restore or a second
// promotion began. That the node has applied as much says nothing.
func TestAPartWithNoIncarnationWaitsForANewProof(t *testing.T) {
	for _, lsn := range []wal.LSN{50, 100} {
		t.Run(fmt.Sprint("at ", uint64(lsn)), func(t *testing.T) {
			c := newLateFeed()
			prove := func() { c.hear(&protocol.Feed{From: 100, To: 100, Horizon: c.now}, nil) }
			prove()
			c.expect(t, "with the incarnation named", "t:2", lsn, true)

			var answer Answer
			read := &Read{Key: []byte("t:2"), Mode: Session, Arrived: c.now.Add(time.Millisecond),
				Token: fmt.Appendf(nil, "f1.0.1.1.%x", uint64(lsn))}
			if c.Try(read, &answer) {
				t.Fatal("it was served by a proof from before the read")
			}

			c.now = read.Arrived
			prove()
			if !c.Try(read, &answer) || answer.Status != Found {
				t.Fatalf("it was not served by a new proof: %+v", answer)
			}
			next := &Read{Key: read.Key, Mode: Session, Arrived: c.now.Add(time.Millisecond), Token: answer.Token}
			if parts, err := token.Parse(nil, next.Token); err != nil || len(parts) == 0 || !c.Try(next, new(Answer)) {
				t.Errorf("the session's next token %q is empty, or waits again (%v)", next.Token, err)
			}
		})
	}
}
