package origin

// Seal identifies the very triggers that hold writes until a timeline is admitted. All members
// that have replayed their creation show the same one, and none shows it again after they were dropped or disabled.
type Seal uint64

// Seals has the parts of a Seal: each cached table's by its oid, and that of the shard's buckets by Buckets. It is immutable.
type Seals map[uint32]Seal

// Buckets is the key in Seals that is no table's.
const Buckets = 0

// Whole returns the seal that they make, which is zero if any part is, or there are none.
func (s Seals) Whole() (whole Seal) {
	for _, part := range s {
		if part == 0 {
			return 0
		}
		whole = whole ^ part | 1
	}
	return whole
}

// Changed returns the tables that have a new seal, or just Buckets if the two have too little in common to compare.
func (s Seals) Changed(later Seals) (tables []uint32) {
	if s[Buckets] == 0 || s[Buckets] != later[Buckets] {
		return []uint32{Buckets}
	}
	for table, seal := range later {
		if s[table] != seal {
			tables = append(tables, table)
		}
	}
	return tables
}

// Interlock is what a member shows of the first condition of the interlock: a promoted server
// acknowledges no write to a cached table until its timeline has been admitted.
type Interlock struct {
	// Seal is zero unless the condition holds for every cached table, and for the shard's buckets.
	Seal Seal
	// Closed says that the member is a primary that is not admitted, so it acknowledges no such write.
	Closed bool
	// Lapsed says that it is closed although its log has an admission for that timeline, so it may have acknowledged some.
	// It has crashed or moved since, or is a copy of the server that was admitted.
	Lapsed bool
	// Leaky says that a copy of this primary could acknowledge a write after a promotion without being
	// admitted, for example by committing a prepared transaction.
	Leaky bool
	// ClosedBuckets counts those that a primary owns, and a move has closed to writes. It can be a few seconds old.
	ClosedBuckets int
	// Admitting says that the probe's session holds the admission lock.
	Admitting bool
	// Company is looked for only while the keeper's record is not believed, and when the session first relies on it.
	Company Company
	// HomeSlot can be a second old while it is the keeper's own. HomeSlotProblem is why the keeper's could not be made, if that was tried.
	HomeSlot        HomeSlot
	HomeSlotProblem string
}
