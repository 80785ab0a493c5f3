package local

import (
	"math/rand/v2"
	"sync"
	"unsafe"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/mapping"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/span"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wake"
)

// tries is how often a read starts again because the node wrote meanwhile. It does not spin: the
// node may have died in mid-write.
const tries = 3

// batchKeys share their waits for memory, and a reading of the clock.
const batchKeys = 32

// Batch is what the reads of one call share. One goroutine uses it, until it calls End.
type Batch struct {
	reader *Reader
	// at is nil while there is no memory to read.
	at *attachment
	// stripe spreads the counts of readers over cache lines.
	stripe int
	hits   uint64
	// ahead has the keys that are expected, unless the read is alone.
	ahead memory.Batch
	keys  [][]byte

	read    board.Read
	pass    board.Pass
	scratch board.Scratch
	glimpse memory.Glimpse
}

var batches = sync.Pool{New: func() any { return &Batch{stripe: rand.IntN(stripes)} }}

// Begin returns a batch that expects no key yet.
func (r *Reader) Begin() *Batch {
	b := batches.Get().(*Batch)
	b.reader, b.pass.Scratch = r, &b.scratch
	return b
}

// Offer calls read for each key in turn, with a batch that expects it.
func (r *Reader) Offer(keys []string, read func(b *Batch, index int)) {
	b := r.Begin()
	defer b.End()
	for i, expected := 0, 0; i < len(keys); i++ {
		if i == expected {
			expected += b.Expect(keys[i:])
		}
		read(b, i)
	}
}

// End gives the batch up.
func (b *Batch) End() {
	if b.hits > 0 {
		b.reader.hits[b.stripe].Add(b.hits)
	}
	clear(b.keys)
	b.ahead.Expect(nil)
	b.ahead.ByBucket = nil
	b.reader, b.at, b.hits, b.keys, b.read, b.glimpse.Row = nil, nil, 0, b.keys[:0], board.Read{}, nil
	batches.Put(b)
}

// Expect says which keys will be read next, and that their reads have begun. It takes the first few, and returns how many.
func (b *Batch) Expect(keys []string) (taken int) {
	clear(b.keys)
	b.keys = b.keys[:0]
	for _, key := range keys[:min(len(keys), batchKeys)] {
		b.keys = append(b.keys, readOnly(key))
	}
	b.ahead.Expect(b.keys)
	b.at, b.read.Arrived = b.reader.attached.Load(), 0
	if b.at != nil {
		b.ahead.ByBucket = b.at.board.Routes()
	}
	return len(b.keys)
}

// noteArrival takes a read's token, and keeps the last reading of the clock only if that followed the same token. Otherwise:
//
//  1. The caller reads the clock just after its session's write, which this node lacks, and then pauses for 2 s.
//  2. Another read of the session drops the write's token, since any read that begins now reflects it.
//  3. The caller takes the empty token. By its old reading the node's proof still holds, and the old row passes.
func (b *Batch) noteArrival(sessionToken string) {
	if b.read.Arrived == 0 || string(b.read.Token) != sessionToken {
		b.read.Arrived = b.reader.clock.NotBeforeNow().Add(b.at.ahead)
	}
	b.read.Token = readOnly(sessionToken)
}

// Read makes a read, which is bounded unless it has a session, and reports whether it could.
// The row is nil if there is none. Otherwise it is a copy in buffer, which grows as needed.
func (r *Reader) Read(key string, mode read.Mode, session *token.Session, buffer *[]byte) (row []byte, ok bool) {
	at := r.attached.Load()
	if at == nil {
		return nil, false
	}
	b := r.Begin()
	b.at = at
	at.entries.Aim(readOnly(key), &b.glimpse)
	row, ok = b.Read(key, mode, session, buffer)
	b.End()
	return row, ok
}

// Read is Reader.Read for the next key that the batch expects.
func (b *Batch) Read(key string, mode read.Mode, session *token.Session, buffer *[]byte) (row []byte, ok bool) {
	var sent token.Sent
	if session != nil {
		sent = session.Begin()
	}
	row, ok = b.prove(key, mode, sent.Text, buffer)
	if ok = ok && (session == nil || session.Advance(sent, b.pass.Token)); ok {
		b.countHit(key)
	}
	return row, ok
}

// ReadSpan is Read for a snapshot's first round. It returns the session's next token, and a row that the caller may keep.
func (b *Batch) ReadSpan(key, sessionToken string, into *span.Span) (row []byte, next string, ok bool) {
	if row, ok = b.prove(key, read.Spanned, sessionToken, new([]byte)); !ok {
		return nil, "", false
	}
	b.countHit(key)
	if *into, next = b.pass.Span, sessionToken; string(b.pass.Token) != next {
		next = string(b.pass.Token)
	}
	return row, next, true
}

// prove reports whether the node's memory answers a read, and leaves the rest of the answer in the batch's pass.
func (b *Batch) prove(key string, mode read.Mode, sessionToken string, buffer *[]byte) (row []byte, ok bool) {
	if b.at == nil {
		return nil, false
	}
	b.read.Key, b.read.Mode = readOnly(key), mode
	b.noteArrival(sessionToken)
	row, ok = b.at.try(b, key, buffer)
	if !b.at.current() {
		ok = false
		wake.Up(b.reader.outdated)
	}
	return row, ok
}

// find reports whether the read's key has an entry. Either way, that counts only if the glimpse holds.
func (b *Batch) find(firstTry bool) bool {
	entries := b.at.entries
	if alone := len(b.keys) == 0; firstTry && !alone {
		if entries.GlimpseNext(&b.ahead, b.read.Key, &b.glimpse) {
			return true
		}
		entries.Aim(b.read.Key, &b.glimpse)
	}
	return entries.Find(b.read.Key, &b.glimpse)
}

// try reads the row and all that proves it in one window, in which the entry did not change. So it
// cannot pass an old row for a position that the node reached by replacing it.
func (at *attachment) try(b *Batch, key string, buffer *[]byte) (row []byte, ok bool) {
	// A record that is read in mid-change can point anywhere.
	defer func() { ok = recover() == nil && ok }()
	g := &b.glimpse
	for try := range tries {
		found := b.find(try == 0)
		if !g.Held() {
			continue
		} else if !found {
			return nil, false
		}
		if _, proved := at.board.Hit(g.Slot, &g.Meta, &b.read, &b.pass); !proved {
			return nil, false
		}
		var copied []byte
		if b.pass.Status == read.Found {
			copied, *buffer = at.label(*buffer, g.Row, key)
		}
		if g.Held() {
			return copied, true
		}
	}
	return nil, false
}

func (b *Batch) countHit(key string) {
	b.hits++
	if rand.Uint32()%mapping.SampleEvery == 0 {
		b.reader.sampled.add(key)
	} else if b.glimpse.AtRisk() {
		b.reader.atRisk.add(key)
	}
}

// readOnly lends a string to a function that takes bytes and neither changes nor keeps them.
func readOnly(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
