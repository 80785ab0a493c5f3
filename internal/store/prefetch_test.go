package store

import (
	"math"
	"testing"
)

// An index that grows takes over memory that held rows, and Prefetch may look before it is cleared.
func TestPrefetchSurvivesACellThatIsReallyPartOfARow(t *testing.T) {
	s := New(partitionBytes)
	defer s.Close()
	key := []byte(name(1))
	p, h := s.locate(key)
	index := p.index()
	stray := cell(math.MaxUint32&^tagMask | h.tag())
	if !stray.matches(h) || stray.offset() < len(p.memory) {
		t.Fatalf("the cell must match the key, and point past the %d bytes of memory", len(p.memory))
	}
	index[home(h.position(), len(index))] = stray
	s.Prefetch([][]byte{key})
}
