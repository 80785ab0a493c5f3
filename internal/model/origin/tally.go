package origin

// Tally is a primary's own count of the probes that it has answered. The server keeps it in memory, and
// applications do not add to it. So it goes back if the machine is rolled back, however much is written afterwards.
type Tally struct {
	// Since is when the server last began to count anew.
	Since  ServerTime
	Probes uint64
}

// Forgets reports whether the server no longer knows of probes that an earlier tally had.
func (t Tally) Forgets(earlier Tally) bool {
	return t.Since < earlier.Since || t.Since == earlier.Since && t.Probes < earlier.Probes
}
