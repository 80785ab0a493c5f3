package keeper

import (
	"cmp"

	"github.com/freshet/freshet/internal/keeper/guard"
	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

// describe is the keeper's feed.Describe.
func (k *Keeper) describe(now clock.Instant) (protocol.Health, protocol.GuardState) {
	health := protocol.Health{Proofs: k.proofs(now), ProofAge: now.Sub(k.stream.Proven().At), Stalling: k.stalls.recurring, Aside: k.pace.aside}
	health.TwoPrimaries = k.ledger.TwoPrimaries()
	switch {
	case health.ProofAge > prober.CurrentLag:
		health.Problem = k.problem(now)
	case k.guard.FillProblem() != "":
		health.Problem = "fills fail: " + k.guard.FillProblem()
	case len(k.config.Spec.Members) == 1:
		health.Problem = k.prober.DialProblem(0)
	default:
		health.Problem = k.guard.BoundProblem(now)
	}
	return health, k.guard.State()
}

func (k *Keeper) proofs(now clock.Instant) protocol.Proofs {
	switch age := now.Sub(k.ledger.Newest().At); {
	case age >= guard.MaxProofAge:
		return protocol.Expired
	case age >= prober.StuckAge:
		return protocol.Stalled
	}
	return protocol.Flowing
}

// problem explains a stale horizon.
func (k *Keeper) problem(now clock.Instant) string {
	if now.Sub(k.ledger.Newest().At) > prober.CurrentLag {
		return "no proof of freshness: " + k.prober.ProofProblem(now)
	}
	return cmp.Or(k.guard.LeftoverProblem(now), k.stream.Problem(now))
}
