package memory

import "unsafe"

// Parts is the number of partitions. Work on different ones can go on side by side.
func (s *Memory) Parts() int { return len(s.partitions) }

// Reserve makes one part ready for its share of some entries that are about to come, such as saved rows. It gets the pages
// from the system, and sizes the index, which together would be a third of the cost of storing them. It is only advice.
func (s *Memory) Reserve(part int, entries, bytes int64) {
	p, parts := s.partitions[part], int64(len(s.partitions))
	p.lock()
	capacity, closed := int64(p.main.capacity()), p.closed
	bytes = min(max(bytes/parts, 0), capacity*3/4)
	entries = min(entries/parts, bytes/leastEntryBytes)
	for !closed && entries*3 > int64(p.slots())*2 {
		p.growIndex()
	}
	p.unlock()
	if !closed && len(p.memory) >= hugePageBytes {
		populate(p.memory[:bytes], p.control == &p.own)
		missesAt := uintptr(unsafe.Pointer(&p.misses[0])) - uintptr(unsafe.Pointer(&p.memory[0]))
		populate(p.memory[missesAt&^(largestSmallPage-1):], false)
	}
}

const (
	// leastEntryBytes is less than any entry takes, and keeps a wrong count from giving the index over a quarter of the bytes.
	leastEntryBytes = 48
	// largestSmallPage is a multiple of every system's page.
	largestSmallPage = 64 << 10
)
