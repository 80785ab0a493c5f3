package token_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/token"
)

func randomPart(random *rand.Rand, shards int) string {
	key := []string{"", ".YQ", ".Yg", ".dHJpcHM6MTIzNDU2"}[random.IntN(4)]
	shard, epoch, lsn := random.IntN(shards), 1+random.IntN(2), 8*(1+random.IntN(4))
	if random.IntN(4) == 0 {
		return fmt.Sprintf("f2.p.%x.0.0.%x.1.1.%x.%x%s", shard, epoch, lsn, 1+random.IntN(9), key)
	}
	return fmt.Sprintf("f1.%d.%d00001.%d.%x%s", shard, epoch, 2147483650+random.IntN(2), lsn, key)
}

func TestCompactTokensInterleaveAsTheyJoin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		shards := []int{1, 4, 300}[random.IntN(3)]
		var parts []string
		for range random.IntN(24) {
			parts = append(parts, randomPart(random, shards))
		}
		a, errA := token.Join(parts[:random.IntN(len(parts)+1)]...)
		b, errB := token.Join(parts[random.IntN(len(parts)+1):]...)
		if errA != nil || errB != nil {
			t.Fatal(errA, errB)
		}
		// A long token has given up keys, and may shrink again when it is compacted again.
		again, _ := token.Join(a)
		other, _ := token.Join(b)
		if got, want := token.Interleave(again, other), token.Merge(again, other); got != want {
			t.Fatalf("%s\nand %s\ngave %s\nnot %s", again, other, got, want)
		}
	}
}

func TestCompactsShortCutChangesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 20_000 {
		var text []byte
		for range random.IntN(16) {
			text = append(append(text, randomPart(random, 100)...), ',')
		}
		parts, err := token.Parse(nil, text)
		got, want := token.Append(nil, token.Compact(slices.Clone(parts))), token.Append(nil, token.CompactAny(parts))
		if err != nil || string(got) != string(want) {
			t.Fatalf("%s\ngave %s\nnot %s: %v", text, got, want, err)
		}
	}
}

func TestNumbersOfEachLengthAreSpelledAsTheyWereRead(t *testing.T) {
	numbers := []uint64{math.MaxUint64}
	for n := uint64(1); n < math.MaxUint64/10; n *= 10 {
		numbers = append(numbers, n-1, n, 10*n-1, 10*n)
	}
	for shift := range 64 {
		numbers = append(numbers, 1<<shift-1, 1<<shift)
	}
	for _, n := range numbers {
		text := fmt.Sprintf("f1.%d.%d.1.%x.YQ,f2.p.0.0.0.%x.1.1.8.3", n%60_000, n, n, n>>1)
		parts, err := token.Parse(nil, []byte(text))
		if got := token.Append(nil, parts); err != nil || string(got) != text || token.Length(parts) != len(text) {
			t.Errorf("%s became %s of length %d: %v", text, got, token.Length(parts), err)
		}
	}
}

// A node returns a token as it was brought, which may be in any order.
func FuzzInterleavingWeakensNoToken(f *testing.F) {
	f.Add("f1.3.1.1.5.YQ,f1.0.2.1.4,,f1.0.1.2.FF", "f1.0.2.1.9,f2.p.a.0.0.1.1.1.8.3")
	f.Add("f1.1.1.1.5,f1.01.1.1.6,", "f1.1.1.1.7,f1.2.1.1.7")
	random := rand.New(rand.NewPCG(5, 6))
	for _, count := range []int{2, 8, 60} {
		var a, b []string
		for range count {
			a, b = append(a, randomPart(random, 3)), append(b, randomPart(random, 20))
		}
		f.Add(strings.Join(a, ","), strings.Join(b, ","))
		slices.Sort(a)
		slices.Sort(b) // by their text, which puts shard 10 before shard 2
		f.Add(strings.Join(a, ","), strings.Join(b, ","))
	}
	f.Fuzz(func(t *testing.T, a, b string) {
		parts, err := token.Parse(nil, []byte(a+","+b))
		if err != nil {
			return
		}
		merged, err := token.Parse(nil, []byte(token.Interleave(a, b)))
		if err != nil {
			t.Fatal(err)
		}
		mustKeepPositions(t, merged, parts)
		for _, part := range parts {
			if part.IsTicket() && !standsFor(merged, part) {
				t.Errorf("%s lacks %s", token.Append(nil, merged), token.Append(nil, []token.Part{part}))
			}
		}
	})
}
