package edge

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
)

var withSecrets = Options{Auth: config.Auth{Read: config.Secrets{"reader"}, Fill: config.Secrets{"filler"}}}

func TestAWaitingReadDoesNotDelayHits(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dialFrames("", wire.Reply)
		c.write(append(getFrame(1, "miss:1"), getFrame(2, "hit:2")...))
		c.frame(wire.KindPending)
		if got := c.answer(); got.ID != 2 || string(got.Row) != "hit:2" || got.Fresh != time.Second {
			t.Fatalf("the hit is %+v", got)
		}
		read := receive(t, h.awaited)
		if read.wait != maxWait {
			t.Errorf("a wait of a minute became %v", read.wait)
		}
		read.found()
		if got := c.answer(); got.ID != 1 || string(got.Row) != "miss:1" || string(got.Token) != "later" {
			t.Fatalf("the miss is %+v", got)
		}
	})
}

func TestMissesPastTheLimitAreRefusedAndHitsGoOn(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dialFrames("", wire.Reply)
		long := "miss:" + strings.Repeat("x", 1000)
		for taken := 0; h.Stats().Shed == 0; taken++ {
			if taken > waitingBytes/waiterBytes {
				t.Fatal("there is no limit")
			}
			c.write(getFrame(1, long))
			c.frame(wire.KindPending)
			if len(h.awaited) > 0 {
				<-h.awaited
			}
		}
		if got := c.answer(); got.Status != read.Refused || h.Stats().Waiting <= maxWaitingReads {
			t.Fatalf("with %d waiting, the last miss is %+v", h.Stats().Waiting, got)
		}
		c.write(getFrame(2, "hit:2"))
		if got := c.answer(); got.Status != read.Found {
			t.Fatalf("the hit is %+v", got)
		}
	})
}

func TestNoClientCanStoreARow(t *testing.T) {
	onBothLinks(t, withSecrets, func(_ *testing.T, h *harness) {
		const retiredStore wire.Kind = 5
		c := h.dialFrames("filler", wire.Reply)
		c.write(wire.AppendEmpty(nil, retiredStore))
		c.expectEnd()
	})
}

func TestAnOversizedGetIsRefusedFromItsHeader(t *testing.T) {
	onBothLinks(t, Options{}, func(_ *testing.T, h *harness) {
		c := h.dialFrames("", wire.Reply)
		c.write(append(binary.LittleEndian.AppendUint32(nil, 1<<20), byte(wire.KindGet)))
		c.expectEnd()
	})
}

func TestAnIdleClientHearsOfANewPlacement(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dialFrames("", wire.Reply)
		h.topology.Store(placement.New(activeNodes(5)))
		if got, err := wire.ParseTopology(c.frame(wire.KindTopology)); len(got.Nodes) != 5 || got.Self != "node0" {
			t.Fatalf("got %+v, %v", got, err)
		}
	})
}

func TestTheCacheIsToldWhoseAMissIs(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		h.dialFrames("", wire.Reply).write(wire.AppendGet(nil, &wire.Get{Wait: time.Second, Key: []byte("miss:1"), Lot: 7}))
		framed := receive(t, h.awaited)
		h.dial().send("MGET miss:2 miss:3", "GET miss:4")
		first, second, lone := receive(t, h.awaited), receive(t, h.awaited), receive(t, h.awaited)
		if framed.asker.Lot != 7 || framed.asker.Client == 0 || framed.asker.Client == first.asker.Client ||
			first.asker.Lot == 0 || first.asker != second.asker || lone.asker != (read.Asker{Client: first.asker.Client}) || lone.waiting != 2 {
			t.Errorf("got %+v, then %+v, %+v and %+v", framed, first, second, lone)
		}
	})
}

// Close ends the snapshots before the connections, and the cache still has their reads.
func TestTheCacheMayAnswerAReadOfASnapshotThatTheServerHasEnded(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dialFrames("", wire.Reply)
		c.write(wire.AppendGet(nil, &wire.Get{ID: 1, Key: []byte("miss:1"), Mode: read.Snapshot, Wait: patience}))
		c.frame(wire.KindPending)
		late := receive(t, h.awaited)
		h.cancel()
		if answer := c.answer(); answer.Status != cache.Refused {
			t.Fatalf("the snapshot got %+v", answer)
		}
		late.found()
	})
}
