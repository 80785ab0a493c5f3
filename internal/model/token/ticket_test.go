package token_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

type vectors struct {
	Valid []struct {
		Why, Text, Key      string
		Kind                string
		Writer              bool
		Shard               keyspace.Shard
		Badge               keyspace.Badge
		Database            token.Database
		Timeline            wal.Timeline
		Run                 token.Incarnation
		Epoch               keyspace.Epoch `json:",string"`
		LSN, End, ID, First uint64         `json:",string"`
	}
	UnknownKind []string `json:"unknown_kind"`
	Malformed   []string
	Covers      []struct {
		Why, Part, Other string
		Covers           bool
	}
}

func readVectors(t testing.TB) (v vectors) {
	t.Helper()
	text, err := os.ReadFile("testdata/vectors.json")
	if err == nil {
		err = json.Unmarshal(text, &v)
	}
	if err != nil || min(len(v.Valid), len(v.UnknownKind), len(v.Malformed), len(v.Covers)) == 0 {
		t.Fatalf("no vectors: %v", err)
	}
	return v
}

func onePart(t *testing.T, text string) token.Part {
	t.Helper()
	parts, err := token.Parse(nil, []byte(text))
	if err != nil || len(parts) != 1 {
		t.Fatalf("%s: %v, %v", text, parts, err)
	}
	return parts[0]
}

func TestEachFactHasItsField(t *testing.T) {
	kinds := map[string]token.Kind{"": token.Positional, "p": token.Pending, "c": token.Committed, "m": token.Many}
	for _, v := range readVectors(t).Valid {
		key, _ := token.EncodeKey(nil, []byte(v.Key))
		want := token.Part{
			Kind: kinds[v.Kind], Shard: v.Shard, Badge: v.Badge, Database: v.Database, Epoch: v.Epoch,
			Position: wal.Position{Timeline: v.Timeline, LSN: wal.LSN(v.LSN)}, Incarnation: token.IncarnationOf(0) | v.Run, Exact: v.Writer,
			ID: token.ID(v.ID), First: token.ID(v.First), End: wal.LSN(v.End), Key: key,
		}
		got := onePart(t, v.Text)
		if spelled := token.Append(nil, []token.Part{got}); !reflect.DeepEqual(got, want) || string(spelled) != v.Text {
			t.Errorf("%s: got %+v, which is spelled %s; want %+v", v.Why, got, spelled, want)
		}
		parts, text := make([]token.Part, 0, 1), []byte(v.Text)
		if n := testing.AllocsPerRun(10, func() { _, _ = token.Parse(parts, text) }); n != 0 {
			t.Errorf("%s: %v allocations", v.Why, n)
		}
	}
}

func TestOtherTextIsRefused(t *testing.T) {
	v := readVectors(t)
	for want, texts := range map[error][]string{token.ErrFormat: v.UnknownKind, token.ErrMalformed: v.Malformed} {
		for _, text := range texts {
			if _, err := token.Parse(nil, []byte(text)); !errors.Is(err, want) {
				t.Errorf("%q: got %v, want %v", text, err, want)
			}
		}
	}
}

func TestATicketCoversOnlyWhatItsMarkVouchesFor(t *testing.T) {
	for _, v := range readVectors(t).Covers {
		part, other := onePart(t, v.Part), onePart(t, v.Other)
		if part.Covers(&other) != v.Covers {
			t.Errorf("%s: want %t", v.Why, v.Covers)
		}
		joined := token.Merge(v.Part, v.Other)
		if reverse := token.Merge(v.Other, v.Part); reverse != joined || (joined == v.Part) != v.Covers {
			t.Errorf("%s: they join to %s or %s", v.Why, joined, reverse)
		}
	}
}

// ticketOf spells the ticket of a transaction, whose mark rises with its id.
func ticketOf(shard, epoch, id int, key string) string {
	text := fmt.Sprintf("f2.p.%x.b3c1.1d4c0.%x.1.2f3a9c01.%x.%x", shard, epoch, 1<<24+512*id, id)
	if encoded, ok := token.EncodeKey(nil, []byte(key)); ok {
		text += "." + string(encoded)
	}
	return text
}

// standsFor reports whether some part asks for a ticket's transactions, in an epoch no later.
func standsFor(parts []token.Part, ticket token.Part) bool {
	return slices.ContainsFunc(parts, func(p token.Part) bool {
		sameLog := p.IsTicket() && p.Shard == ticket.Shard && p.Incarnation == ticket.Incarnation && p.Position.Timeline == ticket.Position.Timeline
		hasIDs := p.Oldest() <= ticket.Oldest() && ticket.ID <= p.ID
		hasCommit := ticket.Kind == token.Committed && ticket.End <= p.Mark()
		binds := len(p.Key) == 0 || string(p.Key) == string(ticket.Key)
		return sameLog && binds && p.Epoch <= ticket.Epoch && p.Mark() >= ticket.Mark() && (hasIDs || hasCommit)
	})
}

func TestNoNumberOfTicketsOverflowsAToken(t *testing.T) {
	for _, c := range []struct{ shards, epochs, most int }{{1, 1, token.TicketBytes}, {8, 1, token.TicketBytes}, {1, 500, token.TicketBytes}, {64, 9, 8 << 10}} {
		var session token.Session
		var all []token.Part
		for id := 1; id <= 2000; id++ {
			text := ticketOf(id%c.shards, 1+id*c.epochs/2001, id, fmt.Sprint("trips:", id))
			all = append(all, onePart(t, text))
			if err := session.Add(text); err != nil || len(session.Text()) > c.most {
				t.Fatalf("%+v: ticket %d makes %d bytes: %v", c, id, len(session.Text()), err)
			}
		}
		held, _ := token.Parse(nil, []byte(token.WithoutKeys(session.Text())))
		if i := slices.IndexFunc(all, func(p token.Part) bool { return !standsFor(held, p) }); i >= 0 {
			t.Errorf("%+v: %s lacks %+v", c, session.Text(), all[i])
		}
	}
}

func TestATicketReplacesOnlyThoseAcknowledgedBeforeItWasAskedFor(t *testing.T) {
	var session token.Session
	prepared, first, overlapping, last := ticketOf(0, 1, 1, ""), ticketOf(0, 1, 2, ""), ticketOf(0, 1, 3, ""), ticketOf(0, 1, 4, "")
	_ = session.Add(prepared)
	_ = session.AddCommitted(session.BeginWrite(), first)
	write := session.BeginWrite()
	_ = session.AddCommitted(token.Write{}, overlapping)
	_ = session.AddCommitted(write, last)
	if want := strings.Join([]string{prepared, overlapping, last}, ","); session.Text() != want {
		t.Errorf("got %s, want %s", session.Text(), want)
	}
}

func TestASessionThatOnlyWritesKeepsExactTickets(t *testing.T) {
	var session token.Session
	for id := 1; id <= 1000; id++ {
		err := session.AddCommitted(session.BeginWrite(), ticketOf(0, 1, id, fmt.Sprint("trips:", id)))
		if text := session.Text(); err != nil || len(text) > token.CompactBytes || strings.Contains(text, "f2.m") {
			t.Fatalf("after %d writes: %s, %v", id, text, err)
		}
	}
}

func TestALostTicketStaysOutThoughAnotherReadResolvedIt(t *testing.T) {
	var session token.Session
	_ = session.Add("f2.p.0.0.0.1.1.7.100.8")
	slow, told := session.Begin(), session.Begin()
	session.Forget(told, nil)
	if session.Advance(slow, []byte("f2.c.0.0.0.2.1.7.100.8.200")) || session.Text() != "" {
		t.Errorf("the answer stands, or the session holds %q", session.Text())
	}
}

func FuzzNoTicketIsDropped(f *testing.F) {
	v := readVectors(f)
	for _, valid := range v.Valid {
		f.Add(valid.Text)
	}
	for _, c := range v.Covers {
		f.Add(c.Part + "," + c.Other)
	}
	var many []string
	for id := range 60 {
		many = append(many, ticketOf(id%2, id%3, id, "a"))
	}
	for _, text := range append(v.Malformed, strings.Join(many, ",")) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		parts, _ := token.Parse(nil, []byte(text))
		compact, err := token.Parse(nil, token.Append(nil, token.Compact(slices.Clone(parts))))
		for _, part := range slices.DeleteFunc(parts, func(p token.Part) bool { return !p.IsTicket() }) {
			spelled := string(token.Append(nil, []token.Part{part}))
			if !slices.Contains(strings.Split(text, ","), spelled) {
				t.Errorf("%q has no part %q", text, spelled)
			}
			if !standsFor(compact, part) {
				t.Errorf("%s lacks %s: %v", token.Append(nil, compact), spelled, err)
			}
		}
	})
}
