package token

import "github.com/freshet/freshet/internal/model/wal"

// Mark tells a shard from the shard of the same number in another store. The set-up draws it at random, and it outlives
// failovers, restores and upgrades. The zero Mark says nothing.
//
// It travels in the top 16 bits of a part's LSN field, where programs that do not know of it carry it unharmed.
// So a part has one only if it names an incarnation, and its position is below 256 TiB.
type Mark uint16

const (
	// LeastMark puts a marked field beyond the reach of any log.
	LeastMark Mark = 0x1000
	markShift uint = 48
)

// lsnField returns a part's LSN field. The SQL function freshet.token does the same.
func (p *Part) lsnField() uint64 {
	lsn := uint64(p.Position.LSN)
	if _, log := p.fields(); log >= 2<<incarnationBits && lsn>>markShift == 0 {
		return uint64(p.Mark)<<markShift | lsn
	}
	return lsn
}

// setLSNField undoes lsnField, once the other fields are set.
func (p *Part) setLSNField(field uint64) {
	if mark := Mark(field >> markShift); p.Incarnation != 0 && mark >= LeastMark {
		p.Mark, field = mark, field%(1<<markShift)
	}
	p.Position.LSN = wal.LSN(field)
}
