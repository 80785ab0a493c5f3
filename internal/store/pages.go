package store

import (
	"runtime"
	"sync"
	"time"
)

// A huge page spares most hits a walk of the page tables, but all of it is resident. With one
// half-used page for each partition, an entry would cost twice its header again. So memory starts
// as small pages, which are merged once they are all in use.
const (
	hugePageBytes = 2 << 20
	// mergeRest is how many times as long as a merge the pause after it is.
	mergeRest = 19
)

// merging paces the merges. Each holds up the readers of its page for a copy, and partitions fill
// evenly, so they all want one at the same time.
var merging sync.Mutex

// enlargePages has another goroutine merge the pages that the main arena has filled, or all pages
// once the partition is full.
func (p *partition) enlargePages() {
	used := p.main.head
	if p.evictions > 0 {
		used = len(p.memory)
	}
	for ; p.huge+hugePageBytes <= used; p.huge += hugePageBytes {
		go p.merge(p.memory[p.huge:][:hugePageBytes])
	}
}

func (p *partition) merge(pages []byte) {
	merging.Lock()
	defer merging.Unlock()
	began := time.Now()
	mergePages(pages)
	runtime.KeepAlive(p) // and so its mapping
	time.Sleep(mergeRest * time.Since(began))
}
