package memory

// lately is how many calls of Decay a read counts as recent for. A node makes that a minute.
const lately = 12

// noteSqueezed counts an entry that the main arena has no room for. Rows that are read only once leave from
// probation, and finished ones long after their last read, so neither counts.
func (y *policy) noteSqueezed(u usage, size int) {
	if u.wanted() && y.now()-u.lastUsed() < lately {
		y.shortfall.Add(int64(size))
	}
}

func (y *policy) ageShortfall() { y.shortfall.Add(-y.shortfall.Load() / lately) }

// CopiesThatFit estimates how many copies the cluster has room for, if this node has its share of the present ones.
// It never exceeds those, since memory that is not short fills up with idle rows all the same.
func (s Stats) CopiesThatFit(copies int) int {
	if s.Shortfall <= s.Limit/100 {
		return copies
	}
	return int(int64(copies) * s.Limit / (s.Limit + s.Shortfall))
}
