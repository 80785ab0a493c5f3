package board

import "sync/atomic"

// word is one value on the board. Every access is atomic, so a reader that meets a writer is no data race.
type word[T ~uint16 | ~uint32 | ~uint64 | ~int64] struct{ bits atomic.Uint64 }

func (w *word[T]) get() T { return T(w.bits.Load()) }

// set leaves a word alone that has not changed, and so leaves its line in the readers' caches.
func (w *word[T]) set(to T) {
	if w.bits.Load() != uint64(to) {
		w.bits.Store(uint64(to))
	}
}

// count is how much of an array is in use.
type count struct{ n word[uint64] }

func (c *count) set(n int)          { c.n.set(uint64(n)) }
func (c *count) upTo(limit int) int { return int(min(c.n.bits.Load(), uint64(limit))) }

type flag struct{ n word[uint64] }

func (f *flag) get() bool { return f.n.bits.Load() == 1 }

func (f *flag) set(to bool) {
	if to {
		f.n.set(1)
	} else {
		f.n.set(0)
	}
}

// sequence is odd while the words that it guards are being changed, and rises with each change.
type sequence struct{ n atomic.Uint64 }

// Begin comes before a change. Nothing is proved from then until End, even if the writer dies.
func (s *sequence) Begin() { s.n.Add(1) }

// End comes after it.
func (s *sequence) End() { s.n.Add(1) }

// window is the time from a look at a sequence until it next changes.
type window struct {
	of *sequence
	n  uint64
}

func (s *sequence) open() window { return window{s, s.n.Load()} }

// held reports whether all that was read since open is of one moment.
func (w window) held() bool { return w.n%2 == 0 && w.of.n.Load() == w.n }
