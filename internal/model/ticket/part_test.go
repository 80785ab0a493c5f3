package ticket_test

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

type vectors struct {
	Valid []struct {
		Why, Text, Key string
		Kind           ticket.Kind
		Shard          keyspace.Shard
		Badge          keyspace.Badge
		Database       token.Database
		Timeline       wal.Timeline
		Run            ticket.Run
		Epoch          keyspace.Epoch `json:",string"`
		Mark, End, ID  uint64         `json:",string"`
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

func parse(t *testing.T, text string) ticket.Part {
	t.Helper()
	p, err := ticket.Parse(text)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return p
}

func TestEachFactHasItsField(t *testing.T) {
	for _, v := range readVectors(t).Valid {
		key, _ := token.EncodeKey(nil, []byte(v.Key))
		want := ticket.Part{
			Kind: v.Kind, Shard: v.Shard, Badge: v.Badge, Database: v.Database, Epoch: v.Epoch, Timeline: v.Timeline,
			Run: v.Run, Mark: wal.LSN(v.Mark), ID: ticket.ID(v.ID), End: wal.LSN(v.End), Key: string(key),
		}
		if got := parse(t, v.Text); got != want {
			t.Errorf("%s: got %+v, want %+v", v.Why, got, want)
		}
	}
}

func TestOtherTextIsRefused(t *testing.T) {
	v := readVectors(t)
	for want, texts := range map[error][]string{ticket.ErrKind: v.UnknownKind, ticket.ErrMalformed: v.Malformed} {
		for _, text := range texts {
			if _, err := ticket.Parse(text); !errors.Is(err, want) {
				t.Errorf("%q: got %v, want %v", text, err, want)
			}
		}
	}
}

func TestAPartCoversOnlyWhatItsMarkVouchesFor(t *testing.T) {
	for _, v := range readVectors(t).Covers {
		part, other := parse(t, v.Part), parse(t, v.Other)
		if part.Covers(&other) != v.Covers {
			t.Errorf("%s: want %t", v.Why, v.Covers)
		}
		for _, joined := range [][]ticket.Part{ticket.Add([]ticket.Part{other}, part), ticket.Add([]ticket.Part{part}, other)} {
			if v.Covers && (len(joined) != 1 || joined[0] != part) {
				t.Errorf("%s: they join to %+v", v.Why, joined)
			}
		}
	}
}

func FuzzAPartHasOneSpelling(f *testing.F) {
	v := readVectors(f)
	for _, valid := range v.Valid {
		f.Add(valid.Text)
	}
	for _, text := range v.Malformed {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if p, err := ticket.Parse(text); err == nil && string(p.Append(nil)) != text {
			t.Errorf("%q is written back as %q", text, p.Append(nil))
		}
	})
}
