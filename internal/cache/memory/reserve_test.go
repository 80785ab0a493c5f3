package memory

import (
	"fmt"
	"math"
	"testing"
)

func TestReservingKeepsTheEntriesAndThePartsHaveEachOnce(t *testing.T) {
	const count = 20_000
	for _, hint := range [][2]int64{{count, count * 200}, {math.MaxInt64, math.MaxInt64}, {-1, -1}, {math.MaxInt64, 0}} {
		s := New(40 << 20)
		write := func(from, to int) {
			for i := from; i < to; i++ {
				s.Update(fmt.Sprint("t:", i), func(Meta, bool) (Meta, []byte, Action) { return Meta{}, make([]byte, 150), Write })
			}
		}
		write(0, count/2)
		for part := range s.Parts() {
			s.Reserve(part, hint[0], hint[1])
		}
		write(count/2, count)
		seen := map[string]int{}
		for part := range s.Parts() {
			for at := StartOf(part); at < StartOf(part+1); {
				at, _ = s.Scan(at, func(key []byte, _ Ref) { seen[string(key)]++ })
			}
		}
		for i := range count {
			if key := fmt.Sprint("t:", i); seen[key] != 1 {
				t.Fatalf("with the hint %v, %s was seen %d times", hint, key, seen[key])
			}
		}
		s.Close()
	}
}
