package memory

import (
	"sync"
	"time"
	"unsafe"
)

// A huge page spares most hits a walk of the page tables, but all of it is resident. A half-used
// one in each partition would cost more than the entries' headers do. So memory starts as small
// pages, which are merged once they are all in use.
const (
	hugePageBytes = 2 << 20
	// mergeRest is how many times as long as a merge the pause after it is.
	mergeRest = 19
	// A shared partition's index gets a huge page too, once its entries have filled so many.
	pagesBeforeIndex = 3
)

// enlargePages asks for a merge of the pages that the main arena has filled, or of all pages once
// the partition is full.
func (p *partition) enlargePages() {
	used := p.main.head
	if p.evictions > 0 {
		used = len(p.memory)
	}
	for ; p.huge+hugePageBytes <= used; p.huge += hugePageBytes {
		p.merger.add(merge{p, p.memory[p.huge:][:hugePageBytes]})
		if shared := p.control != &p.own; shared && p.huge == (pagesBeforeIndex-1)*hugePageBytes {
			p.merger.add(merge{p, p.indexPage()})
		}
	}
}

// indexPage returns the huge page in which the index ends. A node looks its keys up in batches, whose
// walks of the page tables overlap, but for a local reader's one key the walk is a fifth of the hit.
// The page may reach past the partition's end, for which only a shared mapping has room.
func (p *partition) indexPage() []byte {
	start := (p.cellCount*wordBytes - 1) &^ (hugePageBytes - 1)
	return unsafe.Slice(&p.memory[start], hugePageBytes)
}

// merger does a store's merges in the background, and paces them: each holds up the readers of its
// page for a copy, and partitions fill evenly, so they all want one at the same time.
type merger struct {
	mu sync.Mutex
	// queue starts with the merge in hand. A goroutine runs while it has any.
	queue []merge
}

type merge struct {
	// owner keeps the pages mapped.
	owner *partition
	pages []byte
}

func (m *merger) add(next merge) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.queue = append(m.queue, next); len(m.queue) == 1 {
		go m.run(next)
	}
}

func (m *merger) run(next merge) {
	for more := true; more; next, more = m.advance() {
		began := time.Now()
		mergePages(next.pages)
		time.Sleep(mergeRest * time.Since(began))
	}
}

func (m *merger) advance() (next merge, more bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.queue = m.queue[1:]; len(m.queue) == 0 {
		m.queue = nil
		return merge{}, false
	}
	return m.queue[0], true
}
