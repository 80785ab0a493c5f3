package edge

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
)

func TestQuestionsAreAnsweredWithoutARead(t *testing.T) {
	shardOf := func(_ clock.Instant, key string) cache.Answer {
		if key == "moving:1" {
			return cache.Answer{Status: cache.Refused, Reason: "because"}
		}
		return cache.Answer{Row: []byte("12")}
	}
	onBothLinks(t, Options{ShardOf: shardOf}, func(t *testing.T, h *harness) {
		c := h.dialFrames("", wire.Reply)
		ask := func(mode read.Mode, key, token string) wire.Answer {
			c.write(wire.AppendGet(nil, &wire.Get{Mode: mode, Key: []byte(key), Token: []byte(token)}))
			return c.answer()
		}
		if got := ask(read.ShardOf, "trips:1", ""); got.Status != read.Found || string(got.Row) != "12" {
			t.Errorf("the shard is %+v", got)
		}
		if got := ask(read.Join, "", "f1.0.1.1.10,f1.0.1.1.20"); got.Status != read.Absent || string(got.Token) != "f1.0.1.1.20" {
			t.Errorf("the short token is %+v", got)
		}
		if got := ask(read.Join, "", "f1.0"); got.Status != read.Invalid {
			t.Errorf("a malformed token gave %+v", got)
		}
		stock := h.dial()
		stock.check("FCALL_RO shard_of 1 trips:1", ":12")
		stock.check("FCALL_RO shard_of 1 moving:1", "-TRYAGAIN because")
		if tries := h.tries.Load(); tries != 0 {
			t.Errorf("the cache was read %d times", tries)
		}
	})
}

func TestAHoldingHasTheSlotsThatItsNodeServes(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dial()
		c.check("FRESHET "+wire.HoldingsVersion, "+OK read")
		var got wire.Holding
		if err := json.Unmarshal(c.frame(wire.KindHolding), &got); err != nil || got.Name != "node0" || len(got.Addrs) != 4 {
			t.Fatalf("got %+v (%v)", got, err)
		}
		for slot := range keyspace.Slot(keyspace.Slots) {
			if r := slot / placement.GroupSlots; (got.Ranges[r/8]>>(r%8)&1 == 1) != h.topology.Load().Serves(0, slot) {
				t.Fatalf("slot %d is wrong", slot)
			}
		}
		h.topology.Store(placement.New(activeNodes(4)[1:]))
		c.write(wire.AppendEmpty(nil, wire.KindPing))
		if err := json.Unmarshal(c.frame(wire.KindHolding), &got); err != nil || got.Group != -1 || len(bytes.Trim(got.Ranges, "\x00")) > 0 {
			t.Fatalf("a node that has left says %+v (%v)", got, err)
		}
	})
}
