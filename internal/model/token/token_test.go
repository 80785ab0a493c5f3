package token_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestCompactGivesTheShortestEquivalent(t *testing.T) {
	for text, want := range map[string]string{
		",,":                          "",
		"f1.3.1.2.0000ABc":            "f1.3.1.2.abc",
		"f1.0.1.1.5.YQ,f1.0.1.1.4.YQ": "f1.0.1.1.5.YQ",
		"f1.0.1.1.5.YQ,f1.0.1.1.6":    "f1.0.1.1.6",
		"f1.0.1.1.7.YQ,f1.0.1.1.6":    "f1.0.1.1.6,f1.0.1.1.7.YQ",
		"f1.0.2.1.5.YQ,f1.0.1.1.6":    "f1.0.1.1.6,f1.0.2.1.5.YQ",
		"f1.0.1.2.9,f1.0.1.1.6":       "f1.0.1.1.6,f1.0.1.2.9",
		"f1.1.1.1.5.YQ,f1.0.1.1.9":    "f1.0.1.1.9,f1.1.1.1.5.YQ",
		"f1.0.100001.2147483652.9,f1.0.100001.2147483650.6": "f1.0.100001.2147483650.6,f1.0.100001.2147483652.9",
		"f1.0.100001.2147483651.9,f1.0.100001.2147483650.6": "f1.0.100001.2147483650.6,f1.0.100001.2147483651.9",
		"f1.0.100001.2147483650.9,f1.0.100001.2147483650.6": "f1.0.100001.2147483650.9",
		"f1.65535.0.0.ffffffffffffffff.YWI":                 "f1.65535.0.0.ffffffffffffffff.YWI",
	} {
		parts, err := token.Parse(nil, []byte(text))
		if got := string(token.Append(nil, token.Compact(parts))); err != nil || got != want {
			t.Errorf("%q became %q, %v; want %q", text, got, err, want)
		}
	}
}

func TestMalformedTokensAreRefused(t *testing.T) {
	for _, text := range []string{
		"f1.", "f1.0.1.1", "f1.0.1.1.", "f1.0.1.1.5.", "f1.65536.1.1.5", "f1.a.1.1.5", "f1.-1.1.1.5", "f1.0.1.4294967296.5",
		"f1.0.1.1.10000000000000000", "f1.0.18446744073709551616.1.5", "f1.0.1.1.5.YR", "f1.0.1.1.5.Y\nQ", "f1.0.1.1.5.YQ.YQ",
		"f1.0.1.1.5.Y", "f1.0.1.1.5.YWJ", "f1.0.1.1.5x", "f1.0.1.1.5.,", "f1.0.18446744073709551615.2147483650.5",
		"f1.0.1.1.5." + strings.Repeat("A", 132),
	} {
		if _, err := token.Parse(nil, []byte(text)); !errors.Is(err, token.ErrMalformed) {
			t.Errorf("%q: %v", text, err)
		}
	}
	if _, err := token.Parse(nil, []byte("f3.0.1.1.5")); !errors.Is(err, token.ErrFormat) {
		t.Errorf("another format: %v", err)
	}
	if _, err := token.Parse(nil, bytes.Repeat([]byte{','}, token.MaxBytes+1)); !errors.Is(err, token.ErrTooLong) {
		t.Errorf("too long: %v", err)
	}
}

func TestBothFormatsAreReadAndWritten(t *testing.T) {
	at := wal.Position{Timeline: 2, LSN: 0x16b3748}
	for text, want := range map[string]token.Part{
		"f1.3.7.2.16b3748":               {Shard: 3, Epoch: 7, Position: at},
		"f1.3.700002.2147483658.16b3748": {Shard: 3, Epoch: 7, Position: at, Incarnation: token.IncarnationOf(1<<40 + 5)},
		"f1.3.700002.2147483659.16b3748": {Shard: 3, Epoch: 7, Position: at, Incarnation: token.IncarnationOf(5), Exact: true},
	} {
		parts, err := token.Parse(nil, []byte(text))
		if written := token.Append(nil, []token.Part{want}); err != nil || !reflect.DeepEqual(parts[0], want) || string(written) != text {
			t.Errorf("%s was read as %+v (%v), and written as %s", text, parts, err, written)
		}
	}
	late := token.Part{Epoch: 7, Position: wal.Position{Timeline: 100_000}, Incarnation: token.IncarnationOf(5)}
	if got := string(token.Append(nil, []token.Part{late})); got != "f1.0.7.100000.0" {
		t.Errorf("a timeline that cannot share a field was written as %s", got)
	}
}

func manyKeys(shards, keys int) []byte {
	var text []byte
	for i := range keys {
		text = fmt.Appendf(text, ",f1.%d.1.1.%x.", i%shards, 1000+i)
		text, _ = token.EncodeKey(text, fmt.Appendf(nil, "trips:%d", i))
	}
	return text
}

func TestALongTokenFoldsIntoShards(t *testing.T) {
	for _, shards := range []int{1, 4, 30} {
		parts, err := token.Parse(nil, manyKeys(shards, 40))
		if text := token.Append(nil, token.Compact(parts)); err != nil || len(text) > token.CompactBytes {
			t.Errorf("%d shards: %d bytes, %v", shards, len(text), err)
		}
	}
}

// A node compacts tokens on the thread that answers every session.
func TestNoTokenCostsMuchMoreThanAnotherOfItsLength(t *testing.T) {
	cost := func(format string) time.Duration {
		var text []byte
		for log := 0; len(text) < token.MaxBytes-100; log++ {
			text = fmt.Appendf(text, format, log)
		}
		least := time.Hour
		for range 20 {
			began := time.Now()
			parts, err := token.Parse(nil, text)
			if err != nil {
				t.Fatal(err)
			}
			token.Compact(parts)
			least = min(least, time.Since(began))
		}
		return least
	}
	if plain, folded := cost("f1.0.0.%d.1,"), cost("f1.0.0.%d.1.AA,f1.0.0.%[1]d.1.AQ,"); folded > 5*plain {
		t.Errorf("a token took %v, and one with as many logs to fold as fit took %v", plain, folded)
	}
}

func TestTheReadPathDoesNotAllocate(t *testing.T) {
	text, parts, out := manyKeys(4, 40), make([]token.Part, 0, 40), make([]byte, 0, 1024)
	if allocations := testing.AllocsPerRun(10, func() {
		parsed, _ := token.Parse(parts, text)
		token.Append(out, token.Compact(parsed))
	}); allocations > 0 {
		t.Fatalf("%v allocations", allocations)
	}
}

func FuzzNothingWeakensAToken(f *testing.F) {
	f.Add([]byte("f1.0.1.1.5.YQ,f1.0.2.1.4,,f1.0.1.2.FF"))
	f.Add([]byte("f1.0.100001.2147483650.5.YQ,f1.0.200001.2147483651.4,f1.0.100002.2147483650.FF"))
	f.Add(manyKeys(3, 30))
	f.Fuzz(func(t *testing.T, text []byte) {
		parts, err := token.Parse(nil, text)
		if err != nil {
			return
		}
		if again, err := token.Parse(nil, token.Append(nil, parts)); err != nil || !reflect.DeepEqual(parts, again) {
			t.Fatalf("%v became %v, %v", parts, again, err)
		}
		mustKeepPositions(t, token.Compact(slices.Clone(parts)), parts)
	})
}

func mustKeepPositions(t *testing.T, compact, parts []token.Part) {
	for _, part := range parts {
		if _, ok := token.DecodeKey(nil, part.Key); !ok {
			t.Fatalf("%q passed for a key", part.Key)
		}
		if part.IsTicket() {
			continue // FuzzNoTicketIsDropped has those.
		}
		if !slices.ContainsFunc(compact, func(c token.Part) bool {
			return !c.IsTicket() && c.Shard == part.Shard && c.Position.Timeline == part.Position.Timeline && c.Epoch >= part.Epoch &&
				c.Incarnation == part.Incarnation && c.Exact == part.Exact &&
				token.SpelledLSN(&c) >= token.SpelledLSN(&part) && (len(c.Key) == 0 || bytes.Equal(c.Key, part.Key))
		}) {
			t.Fatalf("%v lost %v", compact, part)
		}
	}
}

func TestLoweringAPartNeitherMakesNorLosesItsRecord(t *testing.T) {
	for _, backing := range []token.Backing{token.Flushed, token.Recorded} {
		for _, to := range []wal.LSN{400, 401} {
			part := token.Part{Incarnation: token.IncarnationOf(1), Exact: true, Backing: backing, Position: wal.Position{Timeline: 1, LSN: 800}}
			if part.Lower(to); part.Asks() != 400 || part.Recorded() != (backing == token.Recorded) {
				t.Errorf("backing %d to %d: got %+v", backing, to, part)
			}
		}
	}
}

func BenchmarkParse(b *testing.B) {
	for name, text := range map[string]string{
		"position": "f1.17.14321000000000100001.2938475610.9c4100000a56d1f8.dHJpcHM6MTIzNDU2",
		"ticket":   "f2.p.11.9c41.22f6a.1.1.1793a4cd.a56d1f8.3b91c2.dHJpcHM6MTIzNDU2",
	} {
		b.Run(name, func(b *testing.B) {
			var parts []token.Part
			var err error
			for bytes := []byte(text); b.Loop(); {
				if parts, err = token.Parse(parts[:0], bytes); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
