package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/freshet/freshet/internal/lab/bench/trips"
)

type strictRead struct {
	start, end Time
	rev        trips.Rev
	absent     bool
}

func (c *Checker) sampled(k trips.Key) bool {
	// The division keeps the sample from falling on one shard.
	return c.SampleEvery > 0 && int(k)/c.Share.Shards%c.SampleEvery == 0
}

// register is a row whose writes take effect in order of rev. A write of unknown outcome never
// returns, so if the store lost it, it can be placed after its successor, where it does nothing.
var register = porcupine.Model{
	Init: func() any { return trips.Version{} },
	Step: func(state, input, _ any) (bool, any) {
		held, _ := state.(trips.Version)
		switch op := input.(type) {
		case trips.Version:
			if op.Rev > held.Rev {
				held = op
			}
			return true, held
		case strictRead:
			return op.absent == !held.Present() && (op.absent || op.rev == held.Rev), held
		default:
			return false, held
		}
	},
}

// linearize gives a few seconds of one row's history to Porcupine, as a second opinion on the
// rules for strict reads.
func (c *Checker) linearize(k trips.Key, h history) {
	var ops []porcupine.Operation
	for _, w := range h.writes {
		ops = append(ops, porcupine.Operation{Input: w.Version, Call: int64(w.sent), Return: int64(w.acked)})
	}
	for _, r := range h.strict {
		ops = append(ops, porcupine.Operation{Input: r, Call: int64(r.start), Return: int64(r.end)})
	}
	result := porcupine.CheckOperationsTimeout(register, ops, 200*time.Millisecond)
	if result == porcupine.Illegal {
		example := fmt.Sprintf("no order explains the %d strict reads of %s from %.3f s on", len(h.strict), c.Share.ID(k).CacheKey(), h.strict[0].start.Seconds())
		// The register knows of no lost write.
		among := func(l datedLoss) bool {
			return h.writes[0].Rev <= l.Through && l.Kept.Rev < h.writes[len(h.writes)-1].Rev
		}
		c.suspect(suspect{Linearizability, example, h.strict[len(h.strict)-1].end, func() bool { return slices.ContainsFunc(c.losses.rows[k], among) }})
		return
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if result == porcupine.Ok {
		c.findings.Linearized += len(h.strict)
	} else {
		c.findings.Undecided += len(h.strict)
	}
}
