package board

import (
	"bytes"
	"sync"

	"github.com/freshet/freshet/internal/model/token"
)

// Scratch is one goroutine's memory for reads with tokens. The keys of a multi-get all bring the same token, and most
// give the same one back. So it remembers what it has worked out from that text alone, and never a judgement.
type Scratch struct {
	// text is a copy of the last token, and parsed its parts.
	text   []byte
	parsed []token.Part
	// If hasNext, next is that token without the parts in dropped.
	hasNext bool
	dropped partSet
	next    []byte

	// kept is the parts of one read's next token, and key is the read's as they spell it.
	kept []token.Part
	key  []byte
}

// partSet has a bit for each of the first partSetSize parts of a token.
type partSet uint64

const partSetSize = 64

var scratches = sync.Pool{New: func() any { return new(Scratch) }}

// parse reports whether a token is well formed, and then has its parts in parsed.
func (s *Scratch) parse(text []byte) bool {
	if bytes.Equal(text, s.text) {
		return true
	}
	var err error
	s.text, s.hasNext = append(s.text[:0], text...), false
	if s.parsed, err = token.Parse(s.parsed[:0], s.text); err != nil {
		s.text = s.text[:0]
	}
	return err == nil
}

// appendRest is AppendToken for a read that has only dropped some of the parsed parts, and kept the others as they were.
func (s *Scratch) appendRest(dst []byte, dropped partSet) []byte {
	if !s.hasNext || s.dropped != dropped {
		s.next = AppendToken(s.next[:0], s.kept, s.text, len(s.kept) < len(s.parsed))
		s.hasNext, s.dropped = len(s.parsed) <= partSetSize, dropped
	}
	return append(dst, s.next...)
}
