package wire_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/span"
)

var someLog = span.Log{Database: 1, Timeline: 2, Run: 3, Catalog: 4}

func TestSpansAndDemandsKeepEveryField(t *testing.T) {
	sent, got := span.Span{Shard: 5, Log: someLog, From: 6, Through: 7, Epoch: 8, Quiet: 9 * time.Millisecond, Ahead: true}, span.Span{}
	if rest, err := wire.CutSpan(append(wire.AppendSpan(nil, &sent), "token"...), &got); err != nil || got != sent || string(rest) != "token" {
		t.Errorf("got %+v and %q (%v)", got, rest, err)
	}
	asked, heard := span.Demand{Log: someLog, At: 5, Proved: true}, span.Demand{}
	if rest, err := wire.CutDemand(append(wire.AppendDemand(nil, &asked), "token"...), &heard); err != nil || heard != asked || string(rest) != "token" {
		t.Errorf("got %+v and %q (%v)", heard, rest, err)
	}
}

func FuzzSpansAndDemandsHaveOneSpelling(f *testing.F) {
	f.Add(wire.AppendSpan(nil, &span.Span{Log: someLog, From: 1}))
	f.Add(wire.AppendDemand(nil, &span.Demand{Log: someLog, Proved: true}))
	f.Add([]byte("short"))
	f.Fuzz(func(t *testing.T, field []byte) {
		var s span.Span
		if rest, err := wire.CutSpan(field, &s); err == nil && !bytes.Equal(append(wire.AppendSpan(nil, &s), rest...), field) {
			t.Errorf("%+v is spelled otherwise", s)
		}
		var d span.Demand
		if rest, err := wire.CutDemand(field, &d); err == nil && !bytes.Equal(append(wire.AppendDemand(nil, &d), rest...), field) {
			t.Errorf("%+v is spelled otherwise", d)
		}
	})
}
