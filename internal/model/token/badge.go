package token

import (
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

// A part's badge travels in the top 16 bits of its LSN field, beyond the reach of any log, where programs that do not
// know of it carry it unharmed. A part has one only if it names an incarnation, and its position is below 256 TiB.
const badgeShift = 48

// lsnField returns a part's LSN field. The SQL function freshet.token does the same.
func (p *Part) lsnField() uint64 {
	lsn := uint64(p.spelledLSN())
	if _, log := p.fields(); log >= 2<<incarnationBits && lsn>>badgeShift == 0 {
		return uint64(p.Badge)<<badgeShift | lsn
	}
	return lsn
}

// setLSNField undoes lsnField, once the other fields are set.
func (p *Part) setLSNField(field uint64) {
	if badge := keyspace.Badge(field >> badgeShift); p.Incarnation != 0 && badge >= keyspace.LeastBadge {
		p.Badge, field = badge, field%(1<<badgeShift)
	}
	p.Position.LSN = wal.LSN(field)
}
