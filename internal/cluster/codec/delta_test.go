package codec_test

import (
	"testing"

	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// tickReport is what a healthy keeper says on a tick, without the commits.
func tickReport(tick int, source *protocol.Source) protocol.Report {
	at, now := wal.LSN(1<<36+tick*12_000), clock.Instant(1e14+tick*2e7)
	mark := origin.Landmark{Through: at, Stamp: origin.StampOf(at, 1)}
	r := protocol.Report{Registered: true}
	r.ProofAge, r.History, r.LooksBack = 3e6, wal.History{System: 7e18, Timeline: 1}, true
	r.Incarnation = protocol.Incarnation{Member: "db-17.internal:5432", Booted: 1.8e15, Resumed: 1 << 30, Held: at, Heritage: 1 << 50,
		NextXID: origin.XID(1<<24 + tick), Segment: 1 << 24, Connection: 1 << 63, Supplied: at, Seen: now}
	r.Unanimous, r.Durable, r.Certain = now, at, at
	r.Version, r.FactsThrough, r.WritersEnded = protocol.FactsVersion{Fingerprint: 1 << 63, Epoch: 1}, at, 1<<30
	r.Source, r.Base, r.Head, r.Began, r.Landmark, r.Restart = source, at-1e7, at, 1e14, mark, origin.Restart{From: 1 << 35, After: 1 << 35}
	r.Feed = &protocol.Feed{Follow: 1, From: at - 12_000, To: at, Bytes: 11_000, Landmark: mark, Before: mark, Last: mark, Horizon: now}
	r.Guard, r.Budget.Rate, r.Tickets, r.TicketStamp = true, 2000, protocol.TicketsSupplied, 1<<63
	return r
}

// BenchmarkTick takes the reports of 640 shards through encoding and decoding, whole or by their changes.
func BenchmarkTick(b *testing.B) {
	const shards = 640
	reports, source := codec.New[protocol.Report](), &protocol.Source{Member: 1, Reaches: "db-17.internal:5432", Timeline: 1, Fingerprint: 1 << 63}
	ticks := [2]protocol.Report{tickReport(0, source), tickReport(1, source)}
	for _, name := range []string{"whole", "changes"} {
		b.Run(name, func(b *testing.B) {
			var e codec.Encoder
			var d codec.Decoder
			var got protocol.Report
			sent, taken := make([]protocol.Report, shards), make([]protocol.Report, shards)
			for i := 0; b.Loop(); i++ {
				var err error
				report := &ticks[i/shards%2]
				e.Buf = e.Buf[:0]
				if name == "whole" {
					reports.Encode(&e, report)
					d.Reset(e.Buf)
					err = reports.Decode(&d, &got)
				} else {
					reports.EncodeChanges(&e, report, &sent[i%shards])
					d.Reset(e.Buf)
					err = reports.DecodeChanges(&d, &taken[i%shards])
					got = taken[i%shards]
				}
				if err != nil || got.Feed.To != report.Feed.To || got.Incarnation.Member != report.Incarnation.Member {
					b.Fatal(err, got)
				}
			}
			b.ReportMetric(float64(len(e.Buf)), "bytes")
		})
	}
}
