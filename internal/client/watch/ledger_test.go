package watch

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/watching"
)

const ms = time.Millisecond

// story is one watch, which takes its news only when it is woken.
type story struct {
	Ledger
	now   clock.Instant
	set   *Set
	watch *Watch
	woken bool
	heard []string
}

func newStory() *story {
	s := &story{now: clock.Instant(time.Hour)}
	s.Choose = func(*Watch) (*Set, string) { return s.set, "" }
	s.connect()
	s.watch = s.Add(s.now, "trips:1", "", func() { s.woken = true })
	return s
}

func (s *story) connect() {
	s.set = s.NewSet("node")
	s.set.Keep = func(row []byte, _ string) []byte { return bytes.Clone(row) }
}

func (s *story) listen() {
	for s.woken {
		var news News
		if news, s.woken = s.watch.Next(s.now); news.Kind == Value {
			s.heard = append(s.heard, string(news.Row))
		} else if s.woken {
			s.heard = append(s.heard, "error")
		}
	}
}

func (s *story) pass(d time.Duration) {
	for end := s.now.Add(d); s.now < end; s.listen() {
		s.now = s.now.Add(TickInterval)
		s.Tick(s.now)
	}
}

// reply answers a call at once. An event is a row, or else "refused" or "unchanged".
func (s *story) reply(lease time.Duration, texts ...string) {
	s.set.Call(s.now)
	var events []watching.Event
	for _, text := range texts {
		status := map[string]read.Status{"refused": read.Refused, "unchanged": watching.Unchanged}[text]
		events = append(events, watching.Event{ID: s.watch.id, Status: status, Digest: watching.DigestOf([]byte(text)), Text: []byte(text)})
	}
	s.Take(s.now, s.set, lease, events)
	s.listen()
}

func (s *story) move() {
	s.Drop(s.set, "the node died")
	s.connect()
	s.pass(TickInterval)
}

func TestWhatAWatcherHears(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*story)
		want []string
	}{
		"no node answers":              {func(s *story) { s.pass(firstValueWait) }, []string{"error"}},
		"a lease ends, and is renewed": {func(s *story) { s.reply(900*ms, "a"); s.pass(900 * ms); s.reply(900 * ms) }, []string{"a", "error", "a"}},
		"a lease is cut short":         {func(s *story) { s.reply(900*ms, "a"); s.reply(100 * ms); s.pass(100 * ms) }, []string{"a", "error"}},
		"a row comes with no lease":    {func(s *story) { s.reply(0, "a") }, []string{"error"}},
		"a miss is brief": {func(s *story) {
			s.reply(900*ms, "a")
			s.reply(900*ms, "refused")
			s.pass(800 * ms)
			s.reply(900*ms, "unchanged")
		}, []string{"a"}},
		"a miss lasts":                     {func(s *story) { s.reply(900*ms, "a"); s.reply(5000*ms, "refused"); s.pass(900 * ms) }, []string{"a", "error"}},
		"a move is brief":                  {func(s *story) { s.reply(900*ms, "a"); s.move(); s.reply(5000*ms, "unchanged"); s.pass(2000 * ms) }, []string{"a"}},
		"a move ends under no lease":       {func(s *story) { s.reply(900*ms, "a"); s.move(); s.reply(0, "unchanged") }, []string{"a", "error"}},
		"one reply covers and then misses": {func(s *story) { s.reply(900 * ms); s.reply(900*ms, "a", "refused") }, []string{"error"}},
	} {
		s := newStory()
		if c.play(s); !slices.Equal(s.heard, c.want) {
			t.Errorf("%s: heard %q, want %q", name, s.heard, c.want)
		}
	}
}

func TestAWatcherThatSeesALeaseEndDuringItsRenewalIsWokenAgain(t *testing.T) {
	s := newStory()
	s.reply(900*ms, "a")
	replyTakenAt := s.now.Add(899 * ms)
	s.set.Call(replyTakenAt)
	s.now, s.woken = s.now.Add(900*ms), true
	s.listen()
	s.Take(replyTakenAt, s.set, 900*ms, nil)
	if s.listen(); !slices.Equal(s.heard, []string{"a", "error", "a"}) {
		t.Errorf("heard %q", s.heard)
	}
}

func TestAWatcherThatLooksInTheMiddleOfAReplyGetsNoRowUnderAnEarlierLease(t *testing.T) {
	s := newStory()
	s.reply(900 * ms)
	other := s.Add(s.now, "trips:2", "", func() {})
	s.set.Keep = func(row []byte, key string) []byte {
		if key == other.Key {
			s.woken = true
			s.listen()
		}
		return row
	}
	s.set.Call(s.now)
	s.Take(s.now, s.set, 0, []watching.Event{
		{ID: s.watch.id, Status: read.Found, Digest: watching.Digest{1}, Text: []byte("a")},
		{ID: other.id, Status: read.Found, Digest: watching.Digest{1}},
	})
	if s.listen(); !slices.Equal(s.heard, []string{"error"}) {
		t.Errorf("heard %q", s.heard)
	}
}

func TestALeaseLeavesTimeToTellTheLargestCrowd(t *testing.T) {
	s := newStory()
	for range mostWatches - 1 {
		s.Add(s.now, "trips:2", "", func() {})
	}
	s.reply(1500*ms, "a")
	if s.pass(1500*ms - mostWatches*tellTime); !slices.Equal(s.heard, []string{"a", "error"}) {
		t.Errorf("heard %q when the telling had to begin", s.heard)
	}
	w := New(nil)
	w.ledger = s.Ledger
	if err := w.Follow(t.Context(), "trips:3", "", nil); !errors.Is(err, dispatch.ErrOverloaded) {
		t.Errorf("one watch more got %v", err)
	}
}

func TestALeaseEndsOnTimeWhileADeadNodesWatchesAreMoved(t *testing.T) {
	const watches = 10 * mostPlaced
	s := newStory()
	for range watches - 1 {
		s.Add(s.now, "trips:2", "", func() {})
	}
	s.reply(900*ms, "a")
	s.Drop(s.set, "the node has gone silent")
	s.connect()
	s.Choose = func(*Watch) (*Set, string) {
		s.now = s.now.Add(time.Second / 5 / mostPlaced)
		return s.set, ""
	}
	for end, more := s.now.Add(900*ms), true; more; {
		more = s.Tick(s.now)
		if s.listen(); s.now.Sub(end) > 500*ms && len(s.heard) < 2 {
			t.Fatalf("%v after its lease, the watcher has heard %q", s.now.Sub(end), s.heard)
		}
	}
	if len(s.set.byID) != watches {
		t.Errorf("%d of %d watches have moved", len(s.set.byID), watches)
	}
}

func TestNewWatchesAreSentNoFasterThanTheNodeReplies(t *testing.T) {
	const watches = 20_000
	s, sent := newStory(), 0
	for i := range watches - 1 {
		s.Add(s.now, fmt.Sprint("trips:", i), "", func() {})
	}
	for sent < watches {
		calls := 0
		for entries, due := s.set.Call(s.now); due; entries, due = s.set.Call(s.now) {
			if calls, sent = calls+1, sent+len(entries); len(wire.AppendWatch(nil, entries)) > wire.MaxGetBytes {
				t.Fatalf("a call has %d entries, which no node would take", len(entries))
			}
		}
		if calls == 0 || len(s.set.sent) > watching.MostCalls {
			t.Fatalf("with %d watches sent, %d calls were made and %d are out", sent, calls, len(s.set.sent))
		}
		s.Take(s.now, s.set, time.Second, nil)
	}
}
