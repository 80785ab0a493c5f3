package local

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/protocol"
)

func TestATokenThatExpiresDuringAMultiGetLetsNoOldRowPass(t *testing.T) {
	n, r := inProcess(t, 1<<20)
	// The node is cut off, and lacks the session's write.
	session := tokenAt(n.view.Applied + 1)
	n.view.Horizon = clock.Now().Add(300*time.Millisecond - protocol.Usable)
	n.publish()

	batch := r.Begin()
	defer batch.End()
	batch.Expect([]string{"t:other", hotKey})
	batch.Read("t:other", read.Session, session, new([]byte))
	// The caller pauses. Meanwhile the write gets so old that another read of the session drops its token.
	eventually(t, "the node's proof ran out", func() bool { return !answers(r, hotKey) })
	session.Advance(session.Begin(), nil)
	if _, ok := batch.Read(hotKey, read.Session, session, new([]byte)); ok {
		t.Error("the session read a row from before its write")
	}
}
