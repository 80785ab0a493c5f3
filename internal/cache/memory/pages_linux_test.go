package memory

import (
	"bytes"
	"os"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (m *merger) idle() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.queue) == 0
}

func residentBytes(t *testing.T, memory []byte) int {
	pages := make([]byte, len(memory)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&pages[0])))
	if errno != 0 {
		t.Fatal(errno)
	}
	return bytes.Count(pages, []byte{1}) * os.Getpagesize()
}

func TestOnlyWhatEntriesUseIsResident(t *testing.T) {
	s := New(partitionBytes)
	defer s.Close()
	p := s.partitions[0]
	for i := range 11_000 { // into the third huge page
		put(s, name(i), Meta{}, make([]byte, 400))
	}
	for !p.merger.idle() {
		time.Sleep(time.Millisecond)
	}
	if resident, used := residentBytes(t, p.memory), int(s.Stats().Bytes); p.huge != 2*hugePageBytes || resident > used+used/20 {
		t.Errorf("%d bytes are resident for %d in use, and %d were merged", resident, used, p.huge)
	}
}

func TestMergingPagesLosesNoWrite(t *testing.T) {
	s := New(partitionBytes)
	defer s.Close()
	p := s.partitions[0]
	const keys = 1000
	rowFor := func(i int) []byte { return bytes.Repeat([]byte(strconv.Itoa(1e7+i)), 1500) }
	for i := 0; i < 3*keys || !p.merger.idle(); i++ {
		if i >= keys {
			ref, found := s.Peek([]byte(name(i % keys)))
			if !found {
				t.Fatalf("write %d is lost", i-keys)
			}
			if !bytes.Equal(ref.Row(), rowFor(i-keys)) {
				t.Errorf("write %d has changed", i-keys)
			}
			ref.Release()
		}
		put(s, name(i%keys), Meta{}, rowFor(i))
	}
}

func TestTheIndexPageOfASharedPartitionLiesInsideItsMapping(t *testing.T) {
	for _, limit := range []int64{partitionBytes / 2, partitionBytes + 1, 3*partitionBytes - 4096, 3 * partitionBytes} {
		g := Geometry{Limit: limit}
		mapping := make([]byte, g.Bytes())
		s := NewShared(g, mapping)
		at := func(b *byte) int { return int(uintptr(unsafe.Pointer(b)) - uintptr(unsafe.Pointer(&mapping[0]))) }
		for _, p := range s.partitions {
			page, last := at(&p.indexPage()[0]), at(&p.memory[p.cellCount*wordBytes-1])
			if page%hugePageBytes != 0 || last < page || last >= page+hugePageBytes || page+hugePageBytes > at(&p.memory[0])+partitionBytes {
				t.Errorf("limit %d: the index ends at %d, and its page starts at %d", limit, last, page)
			}
		}
	}
}
