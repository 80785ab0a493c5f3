package guard

import (
	"cmp"

	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
)

// secureBound returns how far the log must be secure for a fill's row to be.
func (gd *Guard) secureBound(g *grant) wal.LSN {
	g.end = min(cmp.Or(g.end, wal.Never), gd.stream.RecordEnd(g.fill.Upper, g.member, g.filledAt))
	return g.end
}

// certain reports whether a strict read may see a fill.
func (gd *Guard) certain(g *grant) bool {
	return !gd.ledger.Durability.Secures() || gd.stream.UnchangedSince(gd.ledger.Durability.Certain(), g.lease.Key, gd.secureBound(g))
}

// awaitsCertainty reports whether a fill is held back for a strict read, and asks for the probes that it needs.
// Other reads may be waiting for it too, so it goes out in the end.
func (gd *Guard) awaitsCertainty(now clock.Instant, g *grant) bool {
	if g.demand.need != wal.Never || now.Sub(g.filledAt) >= stream.SecurePatience || gd.certain(g) {
		return false
	}
	gd.prober.WantProof(gd.ledger.Durability.UncertainSince(gd.secureBound(g)))
	return true
}
