package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// quietCopies is eight nodes with no clients, whose memory has room for so many rows.
func quietCopies(keys, room int) func(*virtual.Loop) Setup {
	return func(*virtual.Loop) Setup {
		return Setup{Shards: []pgmodel.Kind{pgmodel.Quorum}, Nodes: 8, Registered: true,
			Buckets: 4, Keys: keys, OriginLimit: 4000, StoreBytes: int64(room) * 100}
	}
}

// readAll reads every key once, on the node that pick picks, and returns the origin reads that this cost.
func (w *World) readAll(mode cache.Mode, pick func(*pgmodel.Key) *node) int {
	before := w.granted()
	for _, key := range w.store.Keys {
		q := &request{Read: check.Read{Key: key}, mode: mode}
		q.answered = func(answer cache.Answer) {
			if w.judge(q, answer); answer.Status == cache.Refused {
				w.checker.Failf(check.Recovery, "%s was refused: %s", q.Key.Name, answer.Reason)
			}
		}
		w.ask(pick(key), q)
		w.pass(ms)
	}
	w.pass(300 * ms)
	return int(w.granted() - before)
}

func play(t *testing.T, setup func(*virtual.Loop) Setup, story func(*World)) {
	t.Helper()
	for seed := range uint64(3) {
		if violation := (Scenario{Setup: setup, Play: story}).Run(seed, nil).Violation; violation != nil {
			t.Errorf("seed %d: %v", seed, violation)
		}
	}
}

// The monitors also read the origin, about once a second each.
const monitorsReads = 30

func TestASecondOwnerKeepsWhatIsReadOnTheFirst(t *testing.T) {
	t.Parallel()
	const keys, read = 3000, 400
	play(t, quietCopies(keys, 400), func(w *World) {
		_, primary, _, _ := w.firstShard()
		all := w.store.Keys
		write := func(keys []*pgmodel.Key) {
			for _, key := range keys {
				primary.Write([]*pgmodel.Key{key}, func(pgmodel.Receipt) {})
				w.pass(ms)
			}
			w.pass(300 * ms)
		}
		write(all[read:])
		write(all[:read])
		w.store.Keys = all[:read]
		first := w.readAll(cache.Bounded, func(key *pgmodel.Key) *node { return w.holders(key)[0] })
		write(all[read:])
		second := w.readAll(cache.Bounded, func(key *pgmodel.Key) *node { return w.holders(key)[1] })
		// The stream carries some rows only in part, and those need a fill at first.
		if w.store.Keys = all; first > read/4 || second > monitorsReads {
			t.Errorf("among unread rows, %d new ones cost %d origin reads, and %d on their second owners", read, first, second)
		}
	})
}
