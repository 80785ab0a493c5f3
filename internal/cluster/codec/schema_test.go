package codec_test

import (
	"errors"
	"reflect"
	"testing"

	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/protocol"
)

type (
	oldRow struct{ Key string }
	old    struct {
		First, Last int
		Rows        []oldRow `codec:"borrowed"`
		Count       uint32
	}
	nextRow struct {
		Part bool
		Key  string
	}
	next struct {
		Last  int
		Hint  *protocol.Message `codec:"ignorable"`
		Rows  []nextRow         `codec:"borrowed"`
		Ask   *struct{ Soon bool }
		Pair  [2]uint64
		Text  string
		Count float32
		First int
	}
)

// pass sends a value twice, to see that the second is found where the first ends.
func pass[From, To any](t *testing.T, d *codec.Decoder, value From, into *To) error {
	t.Helper()
	sender, e := codec.New[From](), new(codec.Encoder)
	sender.Encode(e, &value)
	sender.Encode(e, &value)
	reader, err := codec.New[To]().From(sender.Schema)
	if err != nil {
		t.Fatal(err)
	}
	d.Reset(e.Buf)
	first, second := reader.Decode(d, into), reader.Decode(d, new(To))
	if !errors.Is(first, second) || d.More() {
		t.Fatalf("the same value gave %v and %v, or input is left", first, second)
	}
	return first
}

func TestUnknownFieldsThatAreZeroOrIgnorableArePassedOver(t *testing.T) {
	for seed := range uint64(50) {
		var got old
		err := pass(t, new(codec.Decoder), next{First: 1, Last: -2, Rows: []nextRow{{Key: "a"}, {Key: "b"}}, Hint: new(random(seed))}, &got)
		if want := (old{First: 1, Last: -2, Rows: []oldRow{{"a"}, {"b"}}}); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: got %+v, %v", seed, got, err)
		}
	}
}

func TestAnyOtherUnknownFieldIsReported(t *testing.T) {
	for want, sent := range map[codec.UnknownField]next{
		".Part": {Rows: []nextRow{{Part: true}, {}}}, ".Ask": {Ask: new(struct{ Soon bool })},
		".Pair": {Pair: [2]uint64{1, 0}}, ".Text": {Text: "\x00"}, ".Count": {Count: 1},
	} {
		if err := pass(t, new(codec.Decoder), sent, new(old)); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestFieldsThatTheSenderLacksAreZeroEvenInUsedMemory(t *testing.T) {
	var d codec.Decoder
	var got next
	for range 3 {
		err := pass(t, &d, old{First: 1, Rows: []oldRow{{"a"}}}, &got)
		if want := (next{First: 1, Rows: []nextRow{{Key: "a"}}}); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v", got, err)
		}
		got.Text, got.Rows[0].Part = "used", true
	}
}

func TestASchemaThatCannotBeFollowedIsRefused(t *testing.T) {
	for _, schema := range []string{``, `[]`, `[{"kind":"map"}]`, `[{"kind":"slice"}]`, `[{"kind":"ptr","of":[{"kind":"array","of":[{"kind":"bool"}]}]}]`} {
		if _, err := messages.From(codec.Schema(schema)); err == nil {
			t.Errorf("%s was accepted", schema)
		}
	}
}

// Every later release must read these very bytes.
func TestTheFormOfSchemasAndValuesStays(t *testing.T) {
	const schema = `[{"name":".Rows","kind":"slice","of":[{"name":".Key","kind":"string"},{"name":".Row","kind":"bytes","ignorable":true}]},
		{"name":".Pair","kind":"array","length":2,"of":[{"kind":"uint64"}]},{"name":".Ask","kind":"ptr","of":[{"name":".Soon","kind":"bool"}]},{"name":".Last","kind":"int"}]`
	reader, err := codec.New[next]().From(codec.Schema(schema))
	if err != nil {
		t.Fatal(err)
	}
	var d codec.Decoder
	var got next
	d.Reset([]byte("\x01\x01a\x02{}" + "\x07\x80\x01" + "\x01\x01" + "\x03"))
	want := next{Rows: []nextRow{{Key: "a"}}, Pair: [2]uint64{7, 128}, Ask: &struct{ Soon bool }{true}, Last: -2}
	if err := reader.Decode(&d, &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzSchema(f *testing.F) {
	own := codec.New[next]()
	f.Add([]byte(codec.New[old]().Schema), []byte("\x01\x02\x01\x01a\x00"))
	f.Add([]byte(own.Schema), make([]byte, 9))
	f.Fuzz(func(t *testing.T, schema, input []byte) {
		var d codec.Decoder
		var got next
		d.Reset(input)
		reader, err := own.From(schema)
		if err != nil || reader.Decode(&d, &got) != nil {
			return
		}
		var e codec.Encoder
		own.Encode(&e, &got)
		if d.Reset(e.Buf); own.Decode(&d, new(next)) != nil {
			t.Error("a decoded value does not survive another round")
		}
	})
}
