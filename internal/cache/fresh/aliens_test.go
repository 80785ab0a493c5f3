package fresh

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func TestAPartOfAShardThatIsNotThereHoldsUpNoReadForLong(t *testing.T) {
	const first, own, others = clock.Instant(time.Hour), keyspace.LeastBadge, keyspace.LeastBadge + 1
	var k Knowledge
	shards := []*Shard{new(Shard), new(Shard)}
	for _, shard := range shards {
		shard.Store(new(View))
	}
	l := k.Change(func(l *Layout) {
		l.Resize(shards)
		l.Learn(1, protocol.Facts{Ownership: &origin.Ownership{Shard: 1, Badge: own}})
		l.Resize(shards[:1])
	})
	for badge, stays := range map[keyspace.Badge]bool{own: false, others: true} {
		text := token.Append(nil, []token.Part{{Shard: 1, Badge: badge, Incarnation: token.IncarnationOf(1), Position: wal.Position{Timeline: 1, LSN: 8}}})
		var unknown UnknownParts
		for _, step := range []struct {
			arrived clock.Instant
			need    wal.LSN
		}{{first, wal.Never}, {first.Add(time.Second), wal.Never}, {first.Add(3 * time.Second), 0}} {
			r := &Read{Key: []byte("t:1"), Mode: read.Session, Token: text, Arrived: step.arrived}
			text, _ = l.Shorten(&unknown, r)
			r.Token = text
			if need, _, _ := l.Demand(l.View(0), r); need != step.need {
				t.Errorf("badge %x: after %v the read needs %v", badge, step.arrived.Sub(first), need)
			}
		}
		if (len(text) > 0) != stays {
			t.Errorf("badge %x: the token is %q", badge, text)
		}
	}
}
