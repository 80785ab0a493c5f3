package row

import (
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/room"
)

// writer gathers JSON. It never holds more than a row's limit, and takes room before each allocation.
// After its first error it writes nothing.
type writer struct {
	out []byte
	// room is nil for a part of a catalog, which must come out the same each time.
	room *room.Room
	err  error
}

func (w *writer) fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

// allocate returns an empty buffer of a size, or nil.
func (w *writer) allocate(size int) []byte {
	if w.room != nil && !w.room.Take(size) {
		w.fail(room.ErrFull)
		return nil
	}
	return make([]byte, 0, size)
}

// fits reports whether so many bytes may be appended to out, which it grows for them.
func (w *writer) fits(bytes int) bool {
	size := len(w.out) + bytes
	if size > origin.MaxRowBytes {
		w.fail(ErrTooLarge)
	} else if size > cap(w.out) && w.err == nil {
		if larger := w.allocate(min(max(size, 2*cap(w.out)), origin.MaxRowBytes)); larger != nil {
			w.out = append(larger, w.out...)
		}
	}
	return w.err == nil
}

func (w *writer) put(text ...byte) {
	if w.fits(len(text)) {
		w.out = append(w.out, text...)
	}
}

func (w *writer) putWord(word string) { w.put([]byte(word)...) }

// putLabel writes the name of an object's member, after a comma for all but the first.
func (w *writer) putLabel(index int, name string) {
	if index > 0 {
		w.put(',')
	}
	w.putString([]byte(name))
	w.put(':')
}
