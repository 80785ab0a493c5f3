package origin

import "time"

// TallyAge is how long before its probe was sent a sample's tally may have been read.
const TallyAge = 50 * time.Millisecond

// Tally is a primary's own count of the probes of one database. The server keeps it in memory, and
// applications do not add to it. So it goes back if the machine is rolled back, however much is written afterwards.
type Tally struct {
	// Since is when the server last began to count anew. Reset says that it was told to, rather than started.
	Since  ServerTime
	Reset  bool
	Probes uint64
	// Off says that the server counts nothing.
	Off bool
}

// Forgets reports whether the server no longer knows of probes that an earlier tally had.
func (t Tally) Forgets(earlier Tally) bool {
	return t.Since < earlier.Since || t.Since == earlier.Since && t.Probes < earlier.Probes
}

// Hides reports whether the tally would not show a rollback since an earlier one, which is zero if there was none.
func (t Tally) Hides(earlier Tally) bool {
	return t.Off || earlier.Off || t.Reset && earlier.Since != 0 && t.Since > earlier.Since
}

// ConnectionID is drawn at random for each connection of a prober. A server that is rolled back uses its process ids again.
type ConnectionID uint64
