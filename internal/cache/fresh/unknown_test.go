package fresh

import (
	"cmp"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// The node started after the primary's restart, so it does not know the run that the part names.
func TestAnUnknownPartStaysWhileAFailoverCouldDiscardIt(t *testing.T) {
	const first = clock.Instant(time.Hour)
	for _, test := range []struct {
		name        string
		at, settled wal.LSN
		stays       bool
	}{
		{"on the primary alone", 150, 100, true},
		{"on every member", 150, 150, false},
		{"of another cluster's log", 9000, 100, false},
	} {
		var k Knowledge
		shard := new(Shard)
		l := k.Change(func(l *Layout) { l.Resize([]*Shard{shard}) })
		v := &View{Settled: test.settled, Log: lineage.Log{Badge: keyspace.LeastBadge}}
		begins(wal.History{System: 7, Timeline: 1}, protocol.Incarnation{Booted: unseenRun, Resumed: 200}, 200)(v)
		v.Lineage.Unanimous = first
		shard.Store(v)
		part := token.Part{Incarnation: 5, Position: wal.Position{Timeline: 1, LSN: test.at}}
		var unknown UnknownParts
		unknown.shed(l, []token.Part{part}, first)
		if left := unknown.shed(l, []token.Part{part}, first.Add(time.Minute)); (len(left) == 1) != test.stays {
			t.Errorf("of a part that is %s, %v is left", test.name, left)
		}
	}
}

// Each key of a multi-get brings the same token, and the node's other reads wait while it is parsed.
func TestATokenOfTooManyPartsIsParsedOnce(t *testing.T) {
	parts := make([]token.Part, 2000)
	for i := range parts {
		parts[i] = token.Part{Shard: keyspace.Shard(i), Position: wal.Position{Timeline: 1, LSN: 1}}
	}
	var unknown UnknownParts
	var first *overgrown
	for range 3 {
		_, err := new(Layout).Shorten(&unknown, &Read{Key: []byte("t:1"), Mode: read.Session, Token: token.Append(nil, parts)})
		if first = cmp.Or(first, unknown.refused.Load()); err == nil || first == nil || unknown.refused.Load() != first {
			t.Fatalf("the token was accepted, or parsed again: %v", err)
		}
	}
}
