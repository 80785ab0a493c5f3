package check

import (
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/freshet/freshet/test/audit/history"
)

// searched is Porcupine's verdict on a register whose writes must take effect in their order.
func searched(writes, reads []op) bool {
	type state struct {
		written int
		rev     history.Rev
	}
	model := porcupine.Model{
		Init: func() any { return state{} },
		Step: func(before, input, output any) (bool, any) {
			s, _ := before.(state)
			if i, isWrite := input.(int); isWrite {
				return i == s.written, state{i + 1, writes[i].rev}
			}
			return output == s.rev, s
		},
	}
	var ops []porcupine.Operation
	for i, w := range writes {
		ops = append(ops, porcupine.Operation{Call: int64(w.start), Return: int64(w.end), Input: i})
	}
	for _, r := range reads {
		ops = append(ops, porcupine.Operation{Call: int64(r.start), Return: int64(r.end), Output: r.rev})
	}
	return porcupine.CheckOperations(model, ops)
}

func TestMisfitAgreesWithPorcupine(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	around := func(i int, rev history.Rev) op {
		start := history.Time(4*i + random.IntN(8))
		return op{start, start + history.Time(random.IntN(8)), rev}
	}
	verdicts := map[bool]int{}
	for range 20_000 {
		var writes, reads []op
		for i := range 1 + random.IntN(5) {
			writes = append(writes, around(i, history.Rev((i+1)*min(1, random.IntN(3))))) // a third are deletes
		}
		for range 1 + random.IntN(6) {
			i := random.IntN(len(writes))
			reads = append(reads, around(i, writes[i].rev))
		}
		legal := searched(writes, reads)
		if _, found := misfit(writes, reads); found == legal {
			t.Fatalf("Porcupine says legal = %v of writes %v and reads %v", legal, writes, reads)
		}
		verdicts[legal]++
	}
	if verdicts[true] < 2000 || verdicts[false] < 2000 {
		t.Errorf("the histories are one-sided: %v", verdicts)
	}
}
