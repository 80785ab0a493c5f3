package compare

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"testing"
	"time"
)

type base struct{ ID int64 }

type row struct {
	base
	At     time.Time
	Ended  sql.NullTime
	Doc    json.RawMessage
	Tags   []string
	Big    *big.Int
	Ratio  float64
	Note   *string
	Parent *row
	UUID   [2]byte
	Extra  map[string]any
	hidden time.Time
}

func TestOnlyWhatARowMeansIsCompared(t *testing.T) {
	now, cyclic := time.Now(), new(row)
	cyclic.Parent = cyclic
	there := now.In(time.FixedZone("", 3600))
	for _, c := range []struct {
		a, b *row
		want string
	}{
		{&row{At: now, Ended: sql.NullTime{Time: now, Valid: true}}, &row{At: there, Ended: sql.NullTime{Time: there, Valid: true}}, "[]"},
		{&row{Doc: []byte(`{"a": 1, "b": [2]}`)}, &row{Doc: []byte(`{"b":[2],"a":1}`)}, "[]"},
		{&row{Doc: []byte(`null`), Tags: []string{}, Ratio: math.NaN()}, &row{Ratio: math.NaN()}, "[]"},
		{&row{hidden: now}, &row{hidden: there}, "[]"},
		{&row{hidden: now}, &row{}, "[.hidden]"},
		{cyclic, cyclic, "[]"},
		{&row{At: now}, &row{At: now.Add(time.Microsecond)}, "[.At]"},
		{&row{base: base{1 << 60}}, &row{base: base{1<<60 + 1}}, "[.base.ID]"},
		{&row{Doc: []byte(`{"a":9007199254740993}`)}, &row{Doc: []byte(`{"a":9007199254740992}`)}, "[.Doc[a]]"},
		{&row{Tags: []string{"a", "b"}}, &row{Tags: []string{"a"}}, "[.Tags .Tags[1]]"},
		{&row{Extra: map[string]any{"n": 4.0, "s": "a"}}, &row{Extra: map[string]any{"n": json.Number("4"), "s": "a"}}, "[.Extra[n]]"},
		{&row{Big: big.NewInt(1)}, &row{Big: big.NewInt(2)}, "[.Big]"},
		{&row{Note: new(""), UUID: [2]byte{0, 1}}, &row{}, "[.Note .UUID[1]]"},
	} {
		a, b := FieldsOf(c.a), FieldsOf(c.b)
		if got := fmt.Sprint(NewDispute(a, b).Open()); got != c.want || Equal(a, b) != (got == "[]") {
			t.Errorf("%v and %v differ in %s, want %s", a, b, got, c.want)
		}
	}
}

func BenchmarkFieldsOf(b *testing.B) {
	b.ReportAllocs()
	r := &row{base: base{42}, At: time.Now(), Tags: []string{"a", "b"}, Note: new("note")}
	for b.Loop() {
		FieldsOf(r)
	}
}

// money decodes itself.
type money struct {
	cents int64
	at    time.Time
}

func (*money) UnmarshalJSON([]byte) error { return nil }

func TestTheUnexportedFieldsOfATypeThatDecodesItselfAreCompared(t *testing.T) {
	now := time.Now()
	fare := func(cents int64, at time.Time) Fields { return FieldsOf(map[string]any{"fare": money{cents, at}}) }
	if Equal(fare(1, now), fare(101, now)) || !Equal(fare(1, now), fare(1, now.UTC())) || !fare(1, now).Whole() {
		t.Errorf("got %v", fare(1, now))
	}
	if FieldsOf(row{hidden: now}).Whole() {
		t.Error("another type's unexported field counts as compared")
	}
}
