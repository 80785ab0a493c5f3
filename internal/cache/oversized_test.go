package cache

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// heard is a caller that keeps its answers.
type heard struct{ answers []Answer }

func (h *heard) Answer(a Answer) { h.answers = append(h.answers, a) }

// The row may have shrunk since an old fill found it too large, and the error is not retryable.
func TestAnOversizedFillFailsOnlyTheReadsThatItIsFreshEnoughFor(t *testing.T) {
	ownWrite := token.Append(nil, []token.Part{{Epoch: 1, Incarnation: token.IncarnationOf(1e6), Position: wal.Position{Timeline: 1, LSN: 200}}})
	for name, test := range map[string]struct {
		mode        Mode
		token       []byte
		age         time.Duration
		epoch       keyspace.Epoch
		fingerprint origin.Fingerprint
		fails       bool
	}{
		"a later strict read":                  {Strict, nil, 10 * time.Millisecond, 1, 1, false},
		"a read of a later write":              {Session, ownWrite, 10 * time.Millisecond, 1, 1, false},
		"a read past the bound":                {Bounded, nil, 3 * time.Second, 1, 1, false},
		"a read under another catalog":         {Bounded, nil, 0, 1, 2, false},
		"a read within the bound":              {Bounded, nil, 10 * time.Millisecond, 1, 1, true},
		"an earlier strict read":               {Strict, nil, 0, 1, 1, true},
		"a read of a row too large to receive": {Strict, nil, 0, 0, 1, true},
	} {
		c := newLateFeed()
		c.now += clock.Instant(10 * time.Millisecond)
		var h heard
		c.Await(c.now, &Read{Key: []byte("t:3"), Mode: test.mode, Token: test.token, Arrived: c.now}, c.now.Add(time.Second), &h)
		c.Receive(c.now, "n", protocol.Message{Registration: c.shard(0).keepers.Registration,
			Result: &protocol.Result{Outcome: origin.TooLarge, Certain: true, OwnHorizon: c.now.Add(-test.age), Entry: protocol.Entry{Key: "t:3", TooLarge: true,
				Epoch: test.epoch, System: 1, Timeline: 1, Fingerprint: test.fingerprint, Booted: c.report.Incarnation.Booted, Lower: 100, Upper: 100}}})
		if failed := len(h.answers) > 0; failed != test.fails || failed && h.answers[0].Status != Invalid {
			t.Errorf("%s got %+v", name, h.answers)
		}
	}
}

func TestARowIsRememberedAsOversizedUntilItChanges(t *testing.T) {
	c := newLateFeed()
	for range 3 {
		c.primaryHolds(100, &protocol.Feed{To: 100})
	}
	lease, terms := origin.Lease{Key: "t:3"}, protocol.Terms{System: 1, Timeline: 1, Fingerprint: 1, Booted: c.report.Incarnation.Booted}
	c.Receive(c.now, "n", protocol.Message{Registration: c.shard(0).keepers.Registration,
		Result: terms.Result(lease, origin.Fill{Outcome: origin.TooLarge, Lower: 100}, c.now)})
	expect := func(want Status) {
		t.Helper()
		var answer Answer
		if !c.Try(&Read{Key: []byte("t:3"), Borrows: true, Arrived: c.now}, &answer) || answer.Status != want {
			t.Errorf("got %+v, want status %d", answer, want)
		}
		if want == Found {
			answer.Return()
		}
	}
	for end := c.now.Add(time.Minute); c.now < end; {
		c.primaryHolds(100, &protocol.Feed{To: 100})
	}
	c.feed(110)
	expect(Invalid)
	c.feed(120, changing(120, "t:3"))
	expect(Found)
}
