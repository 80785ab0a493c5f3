package memory

// offset is a place in a partition's memory.
type offset = int

// arena is a queue of records with one gap in it. Starting at the oldest record, the order is
// [tail, end) and then [start, head):
//
//	start         head     tail         end        limit
//	| newer ...    |  gap   | older ...  |  unused  |
//
// New records go to head. The gap widens as a sweep takes the record at tail, and either drops it
// or slides it down to head, where it always fits. Once the older part is used up the gap reaches
// to limit, and when that is not enough a new lap makes everything the older part again.
type arena struct {
	start, head, tail, end, limit offset
	// live is the size of the records that are not dead space.
	live int
}

// idleSlack is how much dead space an arena may always gather before it starts a new lap.
const idleSlack = 64 << 10

func newArena(start, limit offset) arena {
	return arena{start: start, head: start, tail: start, end: start, limit: limit}
}

func (a *arena) capacity() int { return a.limit - a.start }
func (a *arena) lapDone() bool { return a.tail == a.end }

// hasRoom reports whether size bytes may go at head. An arena that is mostly dead space says no
// although it has room, so that a few rows rewritten forever do not touch ever more pages.
func (a *arena) hasRoom(size int) bool {
	if !a.lapDone() {
		return a.head+size <= min(a.tail, a.limit)
	}
	return a.head+size <= a.limit && a.head-a.start <= 2*a.live+idleSlack
}

// crowded reports whether size more bytes would leave too little dead space for compaction
// alone to be cheap: below an eighth, it would move over seven bytes for each one gained.
func (a *arena) crowded(size int) bool { return a.live+size > a.capacity()-a.capacity()/8 }

// oldest returns the record at tail. There must be one, if only dead space.
func (a *arena) oldest() offset {
	if a.lapDone() {
		a.head, a.tail, a.end = a.start, a.start, a.head
	}
	return a.tail
}

// push takes size bytes at head for a live record.
func (a *arena) push(size int) offset {
	at := a.head
	a.head += size
	a.live += size
	return at
}

// continuesAt reports whether another record starts where the one at [at, next) ends.
func (a *arena) continuesAt(at, next offset) bool {
	if at < a.head {
		return next < a.head
	}
	return next < a.end
}
