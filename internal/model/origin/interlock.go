package origin

// Seal identifies the very triggers that hold writes until a timeline is admitted. All members
// that have replayed their creation show the same one, and none shows it again after they were dropped or disabled.
type Seal uint64

// Interlock is what a member shows of the first condition of the interlock: a promoted server
// acknowledges no write to a cached table until its timeline has been admitted.
type Interlock struct {
	// Seal is zero unless the condition holds for every cached table, and for the shard's buckets.
	Seal Seal
	// Closed says that the member is a primary whose timeline has not been admitted, so it has acknowledged no such write on it.
	Closed bool
	// Leaky says that a copy of this primary could acknowledge a write after a promotion without being
	// admitted, for example by committing a prepared transaction.
	Leaky bool
	// Admitting says that the probe's session holds the admission lock.
	Admitting bool
}
