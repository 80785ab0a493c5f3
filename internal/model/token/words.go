package token

import (
	"encoding/binary"
	"math/bits"
)

// A token is read by each node and each application that it passes, and is nearly all digits. So they are read eight at a time.

// word is eight bytes of text, with the first in the lowest bits.
type word uint64

// byteSet has the top bit of some of a word's bytes.
type byteSet uint64

const (
	wordBytes = 8
	eachByte  = 0x0101010101010101
	allBytes  = 0x80 * eachByte
	// caseBits make each letter a small one.
	caseBits word = 0x20 * eachByte
)

// peek returns the next word, with zeros past the end of the text.
func (s *scanner) peek() word {
	if rest := s.text[s.at:]; len(rest) >= wordBytes {
		return word(binary.LittleEndian.Uint64(rest))
	}
	return s.peekLast()
}

func (s *scanner) peekLast() (w word) {
	if last := len(s.text) - wordBytes; last >= 0 {
		return word(binary.LittleEndian.Uint64(s.text[last:])) >> (8 * uint(s.at-last))
	}
	for i, c := range s.text[s.at:] {
		w |= word(c) << (8 * i)
	}
	return w
}

// within returns the bytes from first to last, which must be ASCII.
func (w word) within(first, last word) byteSet {
	ascii := w &^ allBytes
	return byteSet((ascii + (0x80-first)*eachByte) &^ (ascii + (0x7f-last)*eachByte) &^ w & allBytes)
}

// leading counts the bytes before the first that is not in the set.
func (set byteSet) leading() int { return bits.TrailingZeros64(uint64(allBytes&^set)) / 8 }

// first moves so many bytes to the word's end, behind zeros.
func (w word) first(count int) word { return w << (8 * uint(wordBytes-count)) }

var powersOfTen = [wordBytes + 1]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8}

// decimal reads digits. It fails if there are none, or they overflow.
func (s *scanner) decimal() (n uint64) {
	start, excess := s.at, uint64(0)
	for count := wordBytes; count == wordBytes; s.at += count {
		w := s.peek()
		count = w.within('0', '9').leading()
		// Each step makes one number of two neighbours.
		w = (w & (0x0f * eachByte)).first(count)
		w = (w * (10<<8 + 1) >> 8) & 0x00ff00ff00ff00ff
		w = (w * (100<<16 + 1) >> 16) & 0x0000ffff0000ffff
		w = w * (10_000<<32 + 1) >> 32
		high, low := bits.Mul64(n, powersOfTen[count])
		sum, carry := bits.Add64(low, uint64(w), 0)
		n, excess = sum, excess|high|carry
	}
	s.failed = s.failed || s.at == start || excess != 0
	return n
}

// hexadecimal is decimal for base 16. It takes capitals only if fold is caseBits.
func (s *scanner) hexadecimal(fold word) (n uint64) {
	start, excess := s.at, uint64(0)
	for count := wordBytes; count == wordBytes; s.at += count {
		w := s.peek()
		letters := (w | fold).within('a', 'f')
		count = (w.within('0', '9') | letters).leading()
		w = (w&(0x0f*eachByte) + 9*word(letters>>7)).first(count)
		w = (w<<4 | w>>8) & 0x00ff00ff00ff00ff
		w = (w<<8 | w>>16) & 0x0000ffff0000ffff
		w = (w<<16 | w>>32) & 0xffffffff
		n, excess = n<<(4*uint(count))|uint64(w), excess|n>>(64-4*uint(count))
	}
	s.failed = s.failed || s.at == start || excess != 0
	return n
}

// skipSextets passes the characters of base64 for URLs.
func (s *scanner) skipSextets() {
	for count := wordBytes; count == wordBytes; s.at += count {
		w := s.peek()
		count = ((w | caseBits).within('a', 'z') | w.within('0', '9') | w.within('-', '-') | w.within('_', '_')).leading()
	}
}
