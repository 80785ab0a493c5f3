package clock

// Alarm collects the instants at which the parts of a state machine want its next step, and keeps the earliest.
type Alarm struct{ At Instant }

// By asks for a step no later than an instant.
func (a *Alarm) By(at Instant) { a.At = min(a.At, at) }
