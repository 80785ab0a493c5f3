package keeper

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

// Status describes a keeper.
type Status struct {
	// Source is the member being streamed, or -1.
	Source int
	// Primary is the member that leads the shard, or -1.
	Primary int
	// Feeding says that nodes could follow this keeper and serve.
	Feeding bool
	// Proving says that its probes give proofs, whether or not it has a stream.
	Proving bool
	Guard   bool
	// Granted counts the reads of the limit that leases have cost, and Queued the keys that wait for a lease.
	Granted uint64
	Queued  int
	Members []MemberStatus
	// Admission says what holds up the shard's writes, or would make it depend on a node or on every member. It is empty if nothing does.
	Admission string
	// Unlisted names standbys that are no members. A failover to one would take no writes.
	Unlisted []string
	// IdleSlot names a replication slot that keeps tokens from emptying.
	IdleSlot string
	// These are for the proof.Turn of the next keeper.
	WroteAfter, VacantSince clock.Instant
}

// MemberStatus describes a member as the keeper sees it.
type MemberStatus struct {
	Answering, Primary bool
	// Problem says why the member is of no use, or of less than it should be.
	Problem string
}

// Status describes the keeper.
func (k *Keeper) Status(now clock.Instant) Status {
	status := Status{
		Source: -1, Feeding: k.stream.Log().Ready() && now.Sub(k.stream.Proven().At) < protocol.Usable, Guard: k.guard.State().Guard,
		Proving: k.proofs(now) == protocol.Flowing, Primary: k.ledger.Leadership.Primary(),
		Granted: k.guard.Granted(), Queued: k.guard.Queued(), IdleSlot: k.stream.IdleSlot(now),
		Admission: k.prober.AdmissionProblem(now), Unlisted: k.ledger.Unlisted(), WroteAfter: k.ledger.Leadership.WroteAfter(), VacantSince: k.ledger.VacantSince(),
	}
	if k.stream.Open() {
		status.Source = k.stream.Member()
	}
	for i := range k.config.Spec.Members {
		status.Members = append(status.Members, MemberStatus{
			Answering: k.prober.Answering(now, i), Primary: k.ledger.Member(i).Primary, Problem: k.prober.MemberProblem(now, i),
		})
	}
	return status
}
