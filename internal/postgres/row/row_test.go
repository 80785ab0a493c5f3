package row

import (
	"bytes"
	"encoding/json"
	"errors"
	"runtime"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/room"
)

// The form of each type is tested against a real server, in package fill.

func encode(t Type, text []byte) ([]byte, error) {
	var kept room.Room
	defer kept.Release()
	return NewEncoder([]Column{{"v", t}}).Encode([][]byte{text}, []int{0}, &kept)
}

var pair = Type{Form: Object, Fields: []Column{{"a", Type{}}, {"b", Type{Form: Bytes}}}}

func TestACompositeOfAnotherShapeIsAnError(t *testing.T) {
	for _, text := range []string{``, `(a)`, `(a,,c)`, `("a,)`, `(a,b)`} {
		if got, err := encode(pair, []byte(text)); err == nil {
			t.Errorf("%s: got %s", text, got)
		}
	}
}

func TestTheLimitAppliesToTheJSONForm(t *testing.T) {
	if _, err := encode(Type{}, bytes.Repeat([]byte{1}, origin.MaxRowBytes/5)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("text that grows past the limit: %v", err)
	}
	if _, err := encode(Type{Form: Bytes}, append([]byte(`\x`), bytes.Repeat([]byte("0"), origin.MaxRowBytes+2)...)); err != nil {
		t.Errorf("bytea that shrinks below the limit: %v", err)
	}
}

func FuzzTextSurvivesAndNothingPanics(f *testing.F) {
	for _, text := range []string{"a\"\\\x00\u2028", `{"(\"a\"\"\",\"\\\\x00\")",NULL}`, `[1:1]={"`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		_, _ = encode(Type{Form: Array, Element: &pair}, text)
		if !utf8.Valid(text) {
			return
		}
		var decoded struct{ V string }
		encoded, err := encode(Type{}, text)
		if err := errors.Join(err, json.Unmarshal(encoded, &decoded)); err != nil || decoded.V != string(text) {
			t.Errorf("%q became %s (%v)", text, encoded, err)
		}
	})
}

func BenchmarkEncode(b *testing.B) {
	number := Type{Form: Number}
	encoder := NewEncoder([]Column{{"id", number}, {"status", Type{}}, {"body", Type{}}, {"rev", number}})
	values, at := [][]byte{[]byte("1234567"), []byte("riding"), bytes.Repeat([]byte("x"), 400), []byte("7")}, []int{0, 1, 2, 3}
	b.ReportAllocs()
	for b.Loop() {
		var kept room.Room
		if _, err := encoder.Encode(values, at, &kept); err != nil {
			b.Fatal(err)
		}
		kept.Release()
	}
}

func TestEncodingAllocatesLittleMoreThanTheLimitAndOneCopy(t *testing.T) {
	const size = 4_000_000
	list := Type{Form: Array, Element: &Type{}}
	for name, c := range map[string]struct {
		Type
		text string
	}{
		"escapes": {Type{}, strings.Repeat("\x01", size)},
		"bytea":   {Type{Form: Bytes}, `\x` + strings.Repeat("00", size)},
		"array":   {list, `{"\"` + strings.Repeat("\x01", size) + `"}`},
		"nested":  {Type{Form: Object, Fields: []Column{{"a", list}}}, `("{""\\""` + strings.Repeat("\x01", size) + `""}")`},
	} {
		text := []byte(c.text)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := encode(c.Type, text)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrTooLarge) || used > 3*origin.MaxRowBytes || string(text) != c.text {
			t.Errorf("%s: allocated %d bytes (%v), or changed its input", name, used, err)
		}
	}
}
