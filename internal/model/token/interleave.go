package token

import (
	"math"
	"strings"
)

// The answers of a multi-get all bring the read's token back, many with a part more. To parse, sort and spell all of that
// for each would take time by the square of the keys. But Compact relates only parts of one shard, until a token is too long.
// So two compact tokens can be merged as text, a shard at a time.

// section is where a part belongs in a compact token: positions by their shards, and then tickets by theirs.
type section uint32

const (
	ticketSections section = 1 << 16
	noSection      section = math.MaxUint32
)

// sectionOf reads no more of a part than its shard. It returns noSection if it cannot.
func sectionOf(part string) section {
	base, radix, at := section(0), section(10), len(prefix)
	if strings.HasPrefix(part, ticketPrefix) {
		base, radix, at = ticketSections, 16, len(ticketPrefix+"p.")
	} else if !strings.HasPrefix(part, prefix) {
		return noSection
	}
	for shard := section(0); at < len(part) && shard < ticketSections; at++ {
		if part[at] == '.' {
			return base + shard
		}
		shard = shard*radix + section(digits[part[at]])
	}
	return noSection
}

// sections walks a token's text.
type sections struct {
	// text has the parts of section at, and rest those that follow.
	text, rest string
	at         section
}

// next moves on, to noSection at the end. It reports false for a part that is unreadable or out of order.
func (s *sections) next() bool {
	if s.rest == "" {
		s.at = noSection
		return true
	}
	all, at := s.rest, sectionOf(s.rest)
	inOrder := s.text == "" || at > s.at
	for more := true; more && sectionOf(s.rest) == at; {
		_, s.rest, more = strings.Cut(s.rest, ",")
	}
	s.text, s.at = strings.TrimSuffix(all[:len(all)-len(s.rest)], ","), at
	return inOrder && at != noSection
}

// interleave is Merge for tokens that are compact already. Of any others it may keep more than Merge does, and never less.
func interleave(a, b string) string {
	if a == "" || b == "" || a == b {
		return Merge(a, b)
	}
	var room [2*CompactBytes + 1]byte
	switch merged, ok := appendInterleaved(room[:0], a, b); {
	case !ok:
		return Merge(a, b)
	case string(merged) == a:
		return a
	case string(merged) == b:
		return b
	default:
		return string(merged)
	}
}

// appendInterleaved reports false if the parts of different shards have to be seen together.
func appendInterleaved(dst []byte, a, b string) (_ []byte, ok bool) {
	first, second := sections{rest: a}, sections{rest: b}
	// Positions and tickets each have CompactBytes to themselves.
	positionsEnd := 0
	for ok = first.next() && second.next(); ok && min(first.at, second.at) != noSection; {
		at, text := min(first.at, second.at), ""
		if first.at == at {
			text = first.text
			ok = first.next()
		}
		if second.at == at {
			ok = ok && (text == second.text || len(text)+len(second.text) < CompactBytes)
			text = Merge(text, second.text)
			ok = ok && second.next()
		}
		if len(dst) > 0 {
			dst = append(dst, ',')
		}
		dst = append(dst, text...)
		if at < ticketSections {
			positionsEnd = len(dst)
		}
		ok = ok && max(positionsEnd, len(dst)-positionsEnd) <= CompactBytes
	}
	return dst, ok
}
