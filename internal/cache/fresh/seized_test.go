package fresh

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/protocol"
)

// withSeizure has shard 0 seize bucket 1 at epoch 3.
func withSeizure(k *Knowledge) *Layout {
	return k.Change(func(l *Layout) {
		l.Tables, l.Owners.Buckets = tableOf(4), []origin.Owner{1: {Seized: origin.Tenure{Epoch: 3}}}
		l.noteSeizures()
		l.View(0).Horizon = clock.Instant(24 * time.Hour)
	})
}

func TestASeizureIsReportedWithNoAccountOfTheRemovedShard(t *testing.T) {
	for _, after := range []time.Duration{0, accountWait, time.Hour} {
		for name, k := range map[string]*Knowledge{"saw it leave": sawLeaveUnheard(0), "started later": startedAfter()} {
			l, r := withSeizure(k), readAfterWrite("t:1", clock.Instant(after))
			_, next, loss := l.Demand(l.View(0), r)
			if loss == "" {
				t.Errorf("after %v, a node that %s passes the write over", after, name)
			}
			if parts, _ := token.Parse(nil, next); len(parts) != 1 || !parts[0].Unread() {
				t.Errorf("the session goes on with %q, which does not cover its other writes", next)
			}
			r.Token = next
			if _, _, loss = l.Demand(l.View(0), r); loss != "" || l.Doubts(l.View(0), r) {
				t.Errorf("the next read is held up, or told %q", loss)
			}
		}
	}
}

func TestASeizureSparesWhatItCannotHaveLeftBehind(t *testing.T) {
	const ours, theirs = keyspace.LeastBadge, keyspace.LeastBadge + 1
	for name, c := range map[string]struct {
		key   string
		badge keyspace.Badge
		epoch keyspace.Epoch
		lost  bool
	}{
		"from before the seizure":        {key: "t:1", badge: ours, epoch: 1, lost: true},
		"for a read of another bucket":   {key: "t:2", badge: ours, epoch: 1},
		"from after it, and moved since": {key: "t:1", badge: ours, epoch: 4},
		"of another store":               {key: "t:1", badge: theirs, epoch: 1},
	} {
		l := withSeizure(startedAfter(protocol.Remains{Shard: 1, Badge: ours, Epoch: 5, Emptied: true}))
		if got := l.leftBehind(&token.Part{Shard: 1, Badge: c.badge, Epoch: c.epoch}, []byte(c.key)); got != c.lost {
			t.Errorf("a part %s: lost is %t", name, got)
		}
	}
}

// A shard that seizes need not know how far the epochs of the one that released had got.
func TestASeizureInPlaceOfATakeIsReportedOnceTheEmptiedShardIsRemoved(t *testing.T) {
	for _, released := range []keyspace.Epoch{2, 5} {
		l := withSeizure(startedAfter(protocol.Remains{Shard: 1, Badge: keyspace.LeastBadge, Epoch: released, Emptied: true}))
		l.Routes, l.Owners.Buckets[1].Released = []Route{1: {Claim: Claim{Epoch: 3, Owned: true}}}, origin.Tenure{Shard: 1, Epoch: released}
		if !l.leftBehind(&token.Part{Shard: 1, Badge: keyspace.LeastBadge, Epoch: released - 1}, []byte("t:1")) {
			t.Errorf("a write from before a release at epoch %d is passed over", released)
		}
	}
}
