package token_test

import (
	"fmt"
	"math/rand/v2"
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

// A node returns a token as it was brought, which may be in any order.
func FuzzInterleavingWeakensNoToken(f *testing.F) {
	f.Add("f1.3.1.1.5.YQ,f1.0.2.1.4,,f1.0.1.2.FF", "f1.0.2.1.9,f2.p.a.0.0.1.1.1.8.3")
	f.Add("f1.1.1.1.5,f1.01.1.1.6,", "f1.1.1.1.7,f1.2.1.1.7")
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
	})
}
