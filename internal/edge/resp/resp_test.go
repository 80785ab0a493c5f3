package resp

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

const testLimit = 64

var requests = []struct {
	name, input string
	args        []string
	err         error
}{
	{name: "array", input: "*2\r\n$3\r\nGET\r\n$4\r\na\r\nb\r\n", args: []string{"GET", "a\r\nb"}},
	{name: "empty argument", input: "*1\r\n$0\r\n\r\n", args: []string{""}},
	{name: "empty array", input: "*0\r\n"},
	{name: "inline", input: "  get\ttrips:1 \r\n", args: []string{"get", "trips:1"}},
	{name: "inline with quotes", input: `a "" 'b "c"'` + "\n", args: []string{"a", "", `b "c"`}},
	{name: "blank line", input: "\r\n"},
	{name: "open quote", input: "a \"b\n", err: errQuotes},
	{name: "negative count", input: "*-1\r\n", err: errLength},
	{name: "no digits", input: "*\r\n", err: errLength},
	{name: "bare line feed", input: "*1\n", err: errLength},
	{name: "overflowing length", input: "*1\r\n$18446744073709551617\r\n", err: errLength},
	{name: "not a bulk string", input: "*1\r\n:1\r\n", err: errBulk},
	{name: "wrong length", input: "*1\r\n$1\r\nab\r\n", err: errBulk},
	{name: "declared too large", input: "*1\r\n$60\r\n", err: ErrTooLarge},
	{name: "endless line", input: strings.Repeat("a", testLimit), err: ErrTooLarge},
	{name: "too many arguments", input: "*8193\r\n", err: ErrTooManyArgs},
	{name: "HTTP", input: "POST / HTTP/1.1\r\n", err: ErrHTTP},
	{name: "TLS", input: "\x16\x03\x01", err: ErrTLS},
}

func TestParseReadsOrRefusesEachRequest(t *testing.T) {
	for _, c := range requests {
		t.Run(c.name, func(t *testing.T) {
			args, size, err := Parse(nil, []byte(c.input), testLimit)
			if !errors.Is(err, c.err) || fmt.Sprintf("%q", args) != fmt.Sprintf("%q", c.args) {
				t.Fatalf("got %q, %v; want %q, %v", args, err, c.args, c.err)
			}
			if err == nil && size != len(c.input) {
				t.Fatalf("size is %d of %d bytes", size, len(c.input))
			}
		})
	}
}

// FuzzParse checks that a request's meaning does not depend on where packets end, and that it
// survives being written again.
func FuzzParse(f *testing.F) {
	for _, c := range requests {
		f.Add([]byte(c.input))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		args, size, err := Parse(nil, input, testLimit)
		if size > min(len(input), testLimit) || size == 0 && len(args) > 0 || size == 0 && err == nil && len(input) >= testLimit {
			t.Fatalf("got %q of size %d, %v", args, size, err)
		}
		for cut := range min(len(input), testLimit) {
			early, earlySize, earlyErr := Parse(nil, input[:cut], testLimit)
			undecided := earlySize == 0 && earlyErr == nil
			if !undecided && (earlySize != size || !errors.Is(earlyErr, err) || !slices.EqualFunc(early, args, bytes.Equal)) {
				t.Fatalf("the first %d bytes give %q, %v, and all give %q, %v", cut, early, earlyErr, args, err)
			}
		}
		var w Writer
		w.Array(len(args))
		for _, arg := range args {
			w.Bulk(arg)
		}
		if again, size, err := Parse(nil, w.Buf, len(w.Buf)); size != len(w.Buf) || !slices.EqualFunc(again, args, bytes.Equal) {
			t.Fatalf("%q came back as %q, %v", args, again, err)
		}
	})
}

func TestWriterSpeaksBothVersions(t *testing.T) {
	for version, want := range map[Version]string{
		RESP2: "*2\r\n$1\r\nk\r\n$-1\r\n:-1\r\n:407\r\n:1000\r\n",
		RESP3: "%1\r\n$1\r\nk\r\n_\r\n:-1\r\n:407\r\n:1000\r\n",
	} {
		w := Writer{Version: version}
		w.Map(1)
		w.Text("k")
		w.Null()
		for _, n := range []int{-1, 407, 1000} {
			w.Int(n)
		}
		if string(w.Buf) != want {
			t.Errorf("RESP%d: got %q, want %q", version, w.Buf, want)
		}
	}
}

func TestAnErrorCannotForgeAnotherReply(t *testing.T) {
	var w Writer
	w.Error("ERR bad key a\r\n+OK")
	if want := "-ERR bad key a  +OK\r\n"; string(w.Buf) != want {
		t.Fatalf("got %q, want %q", w.Buf, want)
	}
}

// FuzzParseGet checks that the short cut takes only what Parse would, and reads it alike.
func FuzzParseGet(f *testing.F) {
	const get = "*2\r\n$3\r\nGET\r\n$7\r\ntrips:1\r\n"
	if key, size := ParseGet([]byte(get + get)); string(key) != "trips:1" || size != len(get) {
		f.Errorf("got %q and %d bytes from two plain GETs", key, size)
	}
	for i := range get {
		f.Add([]byte(get[:i]))
		f.Add([]byte(get[:i] + "0" + get[i+1:]))
	}
	f.Add([]byte("*2\r\n$3\r\nget\r\n$0\r\n\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		key, size := ParseGet(input)
		if size == 0 {
			return
		}
		args, want, err := Parse(nil, input, 1<<10)
		if err != nil || size != want || len(args) != 2 || !bytes.EqualFold(args[0], []byte("get")) || !bytes.Equal(args[1], key) {
			t.Fatalf("got %q in %d bytes, and Parse %q in %d, %v", key, size, args, want, err)
		}
	})
}
