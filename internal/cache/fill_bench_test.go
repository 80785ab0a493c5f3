package cache

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// BenchmarkOthersFills times decoding and storing a million new rows of 700 bytes that other holders asked for.
// In a cold start with twenty copies, those are nineteen fills in twenty.
func BenchmarkOthersFills(b *testing.B) {
	const rows, perPacket = 1 << 20, 32
	messages, row, batch := codec.New[protocol.Message](), make([]byte, 700), make([]protocol.Message, perPacket)
	var encoder codec.Encoder
	var decoder codec.Decoder
	for b.Loop() {
		c, random := newLateFeedIn(memory.New(1<<30), nil), rand.New(rand.NewPCG(1, 1))
		c.hear(&protocol.Feed{From: 100, To: 100, Horizon: c.now}, nil)
		sent := protocol.Message{Registration: c.shard(0).keepers.Registration, Result: &protocol.Result{Outcome: origin.Found, OwnHorizon: c.now,
			Entry: protocol.Entry{Row: row, Epoch: 1, System: 1, Timeline: 1, Fingerprint: 1, Booted: c.report.Incarnation.Booted, Lower: 100, Upper: 100}}}
		for range rows / perPacket {
			encoder.Buf = encoder.Buf[:0]
			for range batch {
				sent.Result.Entry.Key = "t:" + strconv.Itoa(random.Int())
				messages.Encode(&encoder, &sent)
			}
			decoder.Reset(encoder.Buf)
			for i := range batch {
				if err := messages.Decode(&decoder, &batch[i]); err != nil {
					b.Fatal(err)
				}
			}
			c.ReceiveAll(c.now, "n", batch)
		}
		if stored := c.memory.Stats().Entries; stored < rows*9/10 {
			b.Fatalf("%d rows were stored", stored)
		}
		c.memory.Close()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/fill")
}
