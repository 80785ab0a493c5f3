package guard

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// A lone address can lead to two servers, each with its own locks:
//
//  1. The address moves to a standby. One keeper connects anew, and takes both shares' locks there.
//  2. The other keeps its connection to the old primary, and takes the lock that the first has let go.
//  3. The standby is promoted, and both spend the whole limit.
//
// So its locks count only on the primary that the record names, and only while a new connection or a read of the record shows that no other has taken its place.

// DialTerm is how long after a dial a keeper believes that the address still leads where it did. It outlasts the time to the next.
const DialTerm = time.Second

// rightBehindAddress narrows the time for which the keeper has a lone member's lock. It also reports whether that needs reads of the record.
func (gd *Guard) rightBehindAddress(now clock.Instant, held lock) (_ lock, byRecord bool) {
	address, leads := gd.ledger.Leadership.Address()
	if !leads || now >= held.until {
		return lock{}, false
	}
	dialed := address.Dialed.Add(DialTerm)
	// A keeper on the former server may go by its last dial for longer than Handover allows for.
	since := max(held.since, address.Named, address.Heard.Add(DialTerm-LockTerm))
	if gd.config.Sole {
		since = held.since
	}
	return lock{since, min(held.until, max(dialed, address.Read.Add(LockTerm)))}, address.Named != 0 && dialed.Sub(now) < lockRetry
}
