package edge

import (
	"slices"

	"github.com/freshet/freshet/internal/cache"
)

// minSpliceBytes is the size from which a row would get a system call of its own anyway. Smaller
// ones are cheaper to copy and send together.
const minSpliceBytes = maxUnsentBytes

// maySplice reports whether an answer's row is large, and is next in line for a socket that takes offers.
func (s *session) maySplice(answer *cache.Answer) bool {
	return len(answer.Row) >= minSpliceBytes && answer.Status == cache.Found && s.offer != nil && s.w == &s.out
}

// splice puts a row into the output at an offset, but first offers the result to the socket, and
// so copies only the part of the row that was not taken. The row's entry stays locked meanwhile,
// for a time that depends on the row's size and not on the client.
func (s *session) splice(at int, row []byte) {
	before := s.out.Buf[s.sent:at]
	taken := s.offer([3][]byte{before, row, s.out.Buf[at:]})
	ofRow := min(max(taken-len(before), 0), len(row))
	s.out.Buf = slices.Insert(s.out.Buf, at, row[ofRow:]...)
	s.sent += taken - ofRow
	s.spliced += ofRow
}
