package token

import (
	"encoding/binary"
	"math/bits"
)

// A token is read by each node and each application that it passes, and a position is mostly long runs of digits.
// So those are read eight at a time, for as long as all eight are digits. To count a word's digits instead would be slower:
// the processor can guess where a loop ends, but must wait for a count.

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

// wordAt returns zero if no whole word is left.
func wordAt(text []byte, at int) word {
	if len(text)-at < wordBytes {
		return 0
	}
	return word(binary.LittleEndian.Uint64(text[at:]))
}

// within returns the bytes from first to last, which must be ASCII.
func (w word) within(first, last word) byteSet {
	ascii := w &^ allBytes
	return byteSet((ascii + (0x80-first)*eachByte) &^ (ascii + (0x7f-last)*eachByte) &^ w & allBytes)
}

// decimal returns the value of eight digits. Each step makes one number of two neighbours.
func (w word) decimal() uint64 {
	w = ((w & (0x0f * eachByte)) * (10<<8 + 1) >> 8) & 0x00ff00ff00ff00ff
	w = (w * (100<<16 + 1) >> 16) & 0x0000ffff0000ffff
	return uint64(w * (10_000<<32 + 1) >> 32)
}

// hexadecimal is decimal for base 16. Only letters have the bit 0x40.
func (w word) hexadecimal() uint64 {
	w = w&(0x0f*eachByte) + 9*(w>>6&eachByte)
	w = (w<<4 | w>>8) & 0x00ff00ff00ff00ff
	w = (w<<8 | w>>16) & 0x0000ffff0000ffff
	return uint64(uint32(w<<16 | w>>32))
}

// decimal reads digits. It fails if there are none, or they overflow.
func (s *scanner) decimal() (n uint64) {
	text, at, excess := s.text, s.at, uint64(0)
	for w := wordAt(text, at); w.within('0', '9') == allBytes; w = wordAt(text, at) {
		n, excess = shiftIn(n, 1e8, w.decimal(), excess)
		at += wordBytes
	}
	for ; at < len(text) && text[at]-'0' < 10; at++ {
		n, excess = shiftIn(n, 10, uint64(text[at]-'0'), excess)
	}
	s.at, s.failed = at, s.failed || at == s.at || excess != 0
	return n
}

// shiftIn returns n times scale plus more, and makes excess other than zero if that overflows.
func shiftIn(n, scale, more, excess uint64) (_, _ uint64) {
	high, low := bits.Mul64(n, scale)
	sum, carry := bits.Add64(low, more, 0)
	return sum, excess | high | carry
}

// hexadecimal is decimal for base 16, in either case.
func (s *scanner) hexadecimal() (n uint64) {
	text, at, excess := s.text, s.at, uint64(0)
	for w := wordAt(text, at); w.within('0', '9')|(w|caseBits).within('a', 'f') == allBytes; w = wordAt(text, at) {
		n, excess = n<<32|w.hexadecimal(), excess|n>>32
		at += wordBytes
	}
	for ; at < len(text) && digits[text[at]] != none; at++ {
		n, excess = n<<4|uint64(digits[text[at]]), excess|n>>60
	}
	s.at, s.failed = at, s.failed || at == s.at || excess != 0
	return n
}

// skipSextets passes the characters of base64 for URLs.
func (s *scanner) skipSextets() {
	text, at := s.text, s.at
	for w := wordAt(text, at); w.within('0', '9')|(w|caseBits).within('a', 'z') == allBytes; w = wordAt(text, at) {
		at += wordBytes
	}
	for at < len(text) && sextets[text[at]] != none {
		at++
	}
	s.at = at
}
