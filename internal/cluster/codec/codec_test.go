package codec_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

var messages = codec.New[protocol.Message]()

// scramble sets every field, so that the tests cover fields that do not exist yet.
func scramble(r *rand.Rand, v reflect.Value) {
	bits := r.Uint64() >> r.IntN(65)
	switch kind := v.Kind(); {
	case v.CanInt():
		v.SetInt(int64(bits) * int64(1-2*r.IntN(2)))
	case v.CanUint():
		v.SetUint(bits)
	case v.CanFloat():
		v.SetFloat(r.NormFloat64())
	case kind == reflect.Bool:
		v.SetBool(r.IntN(2) == 0)
	case kind == reflect.String:
		v.SetString(fmt.Sprint("é", bits)[:r.IntN(4)])
	case kind == reflect.Struct:
		for i := range v.NumField() {
			scramble(r, reflect.NewAt(v.Field(i).Type(), v.Field(i).Addr().UnsafePointer()).Elem())
		}
	case kind == reflect.Pointer && r.IntN(3) > 0:
		v.Set(reflect.New(v.Type().Elem()))
		scramble(r, v.Elem())
	case kind == reflect.Slice && r.IntN(4) > 0:
		length := 1 + r.IntN(3)
		v.Set(reflect.MakeSlice(v.Type(), length, length))
		fallthrough
	case kind == reflect.Array:
		for i := range v.Len() {
			scramble(r, v.Index(i))
		}
	}
}

func random(seed uint64) (m protocol.Message) {
	scramble(rand.New(rand.NewPCG(seed, 0)), reflect.ValueOf(&m).Elem())
	return m
}

func encode(batch ...protocol.Message) []byte {
	var e codec.Encoder
	for i := range batch {
		messages.Encode(&e, &batch[i])
	}
	return e.Buf
}

func TestEveryFieldOfEveryMessageArrives(t *testing.T) {
	var d codec.Decoder
	got := make([]protocol.Message, 2) // reused, like the decoder
	for seed := uint64(0); seed < 2000; seed += 2 {
		want := []protocol.Message{random(seed), random(seed + 1)}
		d.Reset(encode(want...))
		if err := errors.Join(messages.Decode(&d, &got[0]), messages.Decode(&d, &got[1])); err != nil || d.More() || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestOnlyChangesFillsCopiesAndUsesDependOnTheInput(t *testing.T) {
	for seed := range uint64(200) {
		var d codec.Decoder
		var got protocol.Message
		want := random(seed)
		input := encode(want)
		if d.Reset(input); messages.Decode(&d, &got) != nil {
			t.Fatal(seed)
		}
		clear(input)
		// A poll, a report and its feed are lent, but not what their fields hold.
		if got.Poll != nil {
			got.Poll = new(*got.Poll)
		}
		if got.Report != nil {
			got.Report = new(*got.Report)
		}
		if r := want.Report; r != nil && r.Feed != nil {
			got.Report.Feed = new(*got.Report.Feed)
			r.Feed.Listed, got.Report.Feed.Listed = nil, nil
			// A node keeps other parts of a commit, such as its filter.
			got.Report.Feed.Commits = slices.Clone(got.Report.Feed.Commits)
			for i := range r.Feed.Commits {
				r.Feed.Commits[i].Changes, got.Report.Feed.Commits[i].Changes = nil, nil
			}
		}
		want.Result, got.Result, want.Uses, got.Uses = nil, nil, nil, nil
		want.Copy, got.Copy, want.Hints, got.Hints = nil, nil, nil, nil
		if want.WarmReply != nil {
			want.WarmReply.Entries, got.WarmReply.Entries = nil, nil
		}
		if d.Reset(encode(random(seed + 1))); messages.Decode(&d, new(protocol.Message)) != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: the message changed with the input", seed)
		}
	}
}

func TestAMessageThatIsCutShortIsMalformed(t *testing.T) {
	input := encode(random(1))
	for length := range input {
		var d codec.Decoder
		if d.Reset(input[:length]); !errors.Is(messages.Decode(&d, new(protocol.Message)), codec.ErrMalformed) {
			t.Fatalf("%d of %d bytes were accepted", length, len(input))
		}
	}
}

func feed(commits int) protocol.Message {
	f := new(protocol.Feed)
	for i := range commits {
		f.Commits = append(f.Commits, origin.Commit{End: wal.LSN(1<<36 + i), XID: 1 << 24, Changes: []origin.Change{
			{Key: fmt.Sprint("trips:", 1_000_000+i), Slot: 9000, Row: make([]byte, 600)},
		}})
	}
	return protocol.Message{Report: &protocol.Report{FeedState: protocol.FeedState{Feed: f}}}
}

func TestCommitsCostNoAllocation(t *testing.T) {
	var d codec.Decoder
	var m protocol.Message
	allocations := func(commits int) float64 {
		input := encode(feed(commits))
		return testing.AllocsPerRun(100, func() { d.Reset(input); _ = messages.Decode(&d, &m) })
	}
	if many, none := allocations(1000), allocations(0); many != none {
		t.Errorf("%v allocations with commits, and %v without", many, none)
	}
}

func TestASpillingEncoderStaysSmall(t *testing.T) {
	var e codec.Encoder
	var sent []byte
	e.Spill = func() { sent, e.Buf = append(sent, e.Buf...), e.Buf[:0] }
	large := feed(10_000)
	if messages.Encode(&e, &large); cap(e.Buf) > 2*codec.SpillBytes || !bytes.Equal(append(sent, e.Buf...), encode(large)) {
		t.Errorf("the buffer has grown to %d, or the bytes differ", cap(e.Buf))
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encode(random(1)))
	f.Add(encode(feed(2)))
	f.Fuzz(func(t *testing.T, input []byte) {
		var d codec.Decoder
		var first, second protocol.Message
		if d.Reset(input); messages.Decode(&d, &first) != nil {
			return
		}
		again, d := encode(first), codec.Decoder{}
		if d.Reset(again); messages.Decode(&d, &second) != nil || !bytes.Equal(encode(second), again) {
			t.Error("a decoded message does not survive another round")
		}
	})
}

// BenchmarkFeed is a piece of 16 commits, as a shard of 800 a second has in 20 ms.
func BenchmarkFeed(b *testing.B) {
	m := feed(16)
	b.Run("encode", func(b *testing.B) {
		var e codec.Encoder
		for b.Loop() {
			e.Buf = e.Buf[:0]
			messages.Encode(&e, &m)
		}
	})
	b.Run("decode", func(b *testing.B) {
		input, d, into := encode(m), new(codec.Decoder), new(protocol.Message)
		for b.Loop() {
			d.Reset(input)
			_ = messages.Decode(d, into)
		}
	})
}
