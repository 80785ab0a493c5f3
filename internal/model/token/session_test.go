package token_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/token"
)

const (
	at100 = "f1.0.100001.2147483650.100"
	at90  = "f1.0.100001.2147483650.90"
	other = "f1.1.100001.2147483650.5"
)

func holding(t testing.TB, text string) *token.Session {
	t.Helper()
	s := new(token.Session)
	if err := s.Add(text); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAnAnswerDoesNotLowerWhatAnotherReadReliedOn(t *testing.T) {
	for _, answers := range [][]string{{at90, at100}, {at100, at90}, {"", at100}, {at100, ""}} {
		s := holding(t, at100)
		sent := s.Begin()
		for _, next := range answers {
			s.Advance(sent, []byte(next))
		}
		if s.Text() != at100 {
			t.Errorf("the answers %q left %q", answers, s.Text())
		}
		if s.Advance(s.Begin(), []byte(at90)); s.Text() != at90 {
			t.Errorf("a later read's answer left %q", s.Text())
		}
	}
}

// The second commit was flushed before the first one's token was taken, so their tokens are equal.
func TestAnAnswerDoesNotLowerACommitThatCameDuringItsRead(t *testing.T) {
	s := holding(t, at100)
	sent := s.Begin()
	if err := s.Add(at100); err != nil {
		t.Fatal(err)
	}
	if s.Advance(sent, []byte(at90)); s.Text() != at100 {
		t.Errorf("the session has %q", s.Text())
	}
}

func TestALostPartIsNotBroughtBackByAnotherRead(t *testing.T) {
	for _, lostFirst := range []bool{true, false} {
		s := holding(t, at100+","+other)
		sent := s.Begin()
		if lostFirst {
			s.Forget(sent, []byte(other))
		}
		s.Advance(sent, []byte(sent.Text))
		if !lostFirst {
			s.Forget(sent, []byte(other))
		}
		if s.Text() != other {
			t.Errorf("the session has %q", s.Text())
		}
	}
}

func TestASessionThatIsNeverIdleShedsItsParts(t *testing.T) {
	const overlap = 50
	s := holding(t, at100)
	var underWay []token.Sent
	for read := range 4 * overlap {
		if underWay = append(underWay, s.Begin()); len(underWay) > overlap {
			s.Advance(underWay[0], fmt.Appendf(nil, "f1.1.100001.2147483650.%x", read))
			underWay = underWay[1:]
		}
	}
	if strings.Contains(s.Text(), at100) || s.Text() == "" {
		t.Errorf("the session has %q", s.Text())
	}
}

func BenchmarkSessionAdvance(b *testing.B) {
	const (
		one = "f1.0.100001.2147483650.56d1000.dHJpcHM6MTIzNDU2"
		two = "f1.1.100001.2147483650.56d1000.dHJpcHM6NjU0MzIx"
	)
	// Each key of a multi-get brings the read's parts back, and one of its own.
	var wide [][]byte
	for shard := range 6 {
		wide = append(wide, fmt.Appendf(nil, "%s,%s,f1.%d.100001.2147483650.56d1000.dHJpcHM6MTIzNDU2", one, two, 10+shard))
	}
	for name, answers := range map[string][][]byte{
		"multi-get of six": wide,
		"empty":            {nil}, "unchanged": {[]byte(one)}, "multi-get of two": {[]byte(one), []byte(two)},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			s := new(token.Session)
			for b.Loop() {
				sent := s.Begin()
				for _, next := range answers {
					s.Advance(sent, next)
				}
			}
		})
	}
}

// BenchmarkSessionVisit is what a request does with a session that came in a header.
func BenchmarkSessionVisit(b *testing.B) {
	var parts []string
	for i := range 10 {
		parts = append(parts, fmt.Sprintf("f1.%d.100001.2147483650.56d1000.dHJpcHM6MTIzNDU2", i))
	}
	for _, count := range []int{1, 10} {
		text := strings.Join(parts[:count], ",")
		next := []byte(text)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				s := new(token.Session)
				if s.Add(text) != nil {
					b.Fatal("refused")
				}
				if s.Advance(s.Begin(), next); s.Text() != text {
					b.Fatal(s.Text())
				}
			}
		})
	}
}

func TestNotesReachOtherServicesButNoNode(t *testing.T) {
	s, now := new(token.Session), time.Now().Truncate(time.Millisecond)
	s.Note(0x9000, token.FromPrimary, now)
	s.Return(token.Sent{}, at100)
	sent := s.Begin()
	if s.Advance(sent, nil); sent.Text != at100 {
		t.Errorf("a node got %q", sent.Text)
	}
	resumed := holding(t, token.WithoutKeys(s.Carry().Text))
	own, _ := resumed.Notes(0x9000, 0)
	if others, _ := resumed.Notes(0x9001, 0); !own[token.FromPrimary].Equal(now) || !own[token.FromCache].IsZero() || others != (token.Notes{}) {
		t.Errorf("%q has the notes %v", resumed.Text(), own)
	}
}

func TestALostPartThatIsAddedAgainIsReportedAgain(t *testing.T) {
	s := holding(t, at100)
	s.Forget(s.Begin(), nil)
	if err := s.Add(at100); err != nil || s.Text() != at100 {
		t.Errorf("the session has %q, %v", s.Text(), err)
	}
}

func TestOnlyASessionWithAnUnknownPastIsAheadInEveryStore(t *testing.T) {
	for s, want := range map[*token.Session]bool{new(token.Session): false, holding(t, ""): true, holding(t, at100): true} {
		past := s.Past()
		s.NoteNow(0x9000, token.FromReplica)
		if others, _ := s.Notes(0x9001, 0); others[token.FromPrimary].IsZero() == want {
			t.Errorf("with past %d, another store has the notes %v", past, others)
		}
	}
}

func TestAReadByAServiceThatMakesNoNotesOutlastsAnOverlappingPoll(t *testing.T) {
	s := new(token.Session)
	for range 3 {
		s.NoteNow(0x9000, token.FromReplica)
		poll, before := s.Carry(), s.Past()
		parts, _ := token.Parse(nil, []byte(poll.Text))
		for i := range parts {
			parts[i].SpoilSalt()
		}
		if s = holding(t, string(token.Append(nil, parts))+","+poll.Text); before != token.Noted || s.Past() != token.Unknown {
			t.Errorf("its past went from %d to %d", before, s.Past())
		}
	}
}

// While a stream is late, a session's tickets stay pending, and each answer brings all of them back.
func BenchmarkAnswerWithManyTickets(b *testing.B) {
	var session token.Session
	var underWay [8]token.Sent
	for id := range 32 {
		_ = session.Add(ticketOf(0, 1, 1+id, ""))
		underWay[id%len(underWay)] = session.Begin()
	}
	for b.Loop() {
		var s token.Session
		for _, sent := range underWay {
			_ = s.Add(sent.Text)
			s.Begin()
		}
		for _, sent := range underWay {
			s.Advance(token.Sent{}, []byte(sent.Text))
		}
	}
}
