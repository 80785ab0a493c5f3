// Package proof turns the answers to probes into proofs of freshness.
//
// A proof says: every write acknowledged before At lies at or below Through, on the ledger's
// history. Under acks: quorum that rests on the operator's declaration that two members hold
// each acknowledged write. Under acks: primary it rests on the interlock: no server takes writes after
// a promotion until the shard's record names it (record.go, naming.go). Without that, the list of members must be complete.
// When the answers do not suffice there is no new proof, and the old ones grow too old to use.
//
// A Ledger is built in layers. Each may ask those before it, and cannot see those after:
//
//   - roster: what did each member answer?
//   - Leadership: which history is the shard's, and who is its primary?
//   - Continuity: is that primary's log still the same, and which replicas have it?
//   - Durability: how much of that log will outlast a failover?
//
// A namer reads a Ledger, and works out what the record should say next.
//
// A Ledger does no I/O and is not safe for concurrent use.
package proof

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Proof ties an instant on the keeper's clock to a position. The zero Proof proves nothing.
type Proof struct {
	At      clock.Instant
	Through wal.LSN
}

// proofs rises strictly in both At and Through: a proof that is both older and further on than
// another is of no use.
type proofs []Proof

func (ps proofs) with(p Proof) proofs {
	if ps.within(p.Through).At >= p.At {
		return ps
	}
	ps = slices.DeleteFunc(ps, func(old Proof) bool {
		return old.At <= p.At && old.Through >= p.Through || p.At.Sub(old.At) > protocol.Bound
	})
	return slices.Insert(ps, ps.count(p.Through), p)
}

func (ps proofs) within(reached wal.LSN) Proof {
	if n := ps.count(reached); n > 0 {
		return ps[n-1]
	}
	return Proof{}
}
