package origin

// Promotion is what a primary shows of how its timeline began. It is zero on the first timeline, and under a set-up from before the interlock.
type Promotion struct {
	// By is when it was promoted, or a later time.
	By ServerTime
	// Vague says that By may be much later, as that of a restart or a checkpoint.
	Vague bool
	// Inherits says that it has a prepared transaction from before it last left recovery, which another server may have committed meanwhile.
	Inherits bool
}
