package memory

// Cursor is a place in a scan. The zero Cursor is the start.
//
// It holds a partition's number above an index position, and so counts through the space of
// hashes, where an entry stays put however its record and cell move.
type Cursor uint64

// StartOf returns the Cursor at which a part begins. It is also where the part before ends.
func StartOf(part int) Cursor { return Cursor(part) << 32 }

// scanSlots is the size of one piece of a scan. At most two thirds of the slots are in use.
const scanSlots = 256

// Scan visits the entries of one small piece of the store, and counts no use. A scan from the
// zero Cursor until done visits each key at most once, and every key that had an entry
// throughout. visit runs under a lock: it must not call the store, keep the key or Release the entry.
func (s *Memory) Scan(cursor Cursor, visit func(key []byte, entry Ref)) (next Cursor, done bool) {
	const positions = 1 << 32
	last := Cursor(len(s.partitions)) * positions
	if cursor >= last {
		return cursor, true
	}
	p := s.partitions[cursor/positions]
	p.mu.RLock()
	defer p.mu.RUnlock()

	index := p.index()
	from := uint64(cursor % positions)
	to := min(from+positions/uint64(len(index))*scanSlots, positions)
	first, final := home(uint32(from), len(index)), home(uint32(to-1), len(index))
	// Their records lie all over the partition, and are best waited for together.
	for _, c := range index[first : final+1] {
		if c != 0 {
			hintRead(&p.memory[c.offset()], 1)
		}
	}
	// An entry lies at its home or in the unbroken run after it.
	for slot := first; slot < first+len(index); slot++ {
		c := index[slot&(len(index)-1)]
		if c == 0 {
			if slot >= final {
				break
			}
			continue
		}
		if position := uint64(p.hashAt(c.offset()).position()); from <= position && position < to {
			visit(p.record(c.offset()).key(), Ref{p, c.offset(), s.now()})
		}
	}
	next = cursor + Cursor(to-from)
	return next, next == last
}
