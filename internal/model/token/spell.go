package token

import (
	"math/bits"
	"slices"
)

// A token is spelled again wherever it gains a part. These functions write in place, and tell a length without writing.

const hexDigits = "0123456789abcdef"

func hexLength(n uint64) int { return (bits.Len64(n|1) + 3) / 4 }

func decimalLength(n uint64) int {
	length := bits.Len64(n|1) * 1233 >> 12 // by the logarithm of 2, and so one short at most
	if n|1 >= powersOfTen[length] {
		length++
	}
	return length
}

var powersOfTen = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19}

// openField appends a dot, and returns the room for so many digits behind it.
func openField(dst []byte, length int) (extended, room []byte) {
	at := len(dst)
	dst = slices.Grow(dst, 1+length)[:at+1+length]
	dst[at] = '.'
	return dst, dst[at+1:]
}

// appendHex appends a dot and a number.
func appendHex(dst []byte, n uint64) []byte {
	dst, room := openField(dst, hexLength(n))
	for i := len(room) - 1; i >= 0; i-- {
		room[i], n = hexDigits[n&15], n>>4
	}
	return dst
}

// appendDecimal appends a dot and a number.
func appendDecimal(dst []byte, n uint64) []byte {
	dst, room := openField(dst, decimalLength(n))
	i := len(room)
	for ; i >= 2; i -= 2 {
		*(*[2]byte)(room[i-2:]), n = digitPairs[n%100], n/100
	}
	if i == 1 {
		room[0] = '0' + byte(n)
	}
	return dst
}

var digitPairs = func() (pairs [100][2]byte) {
	for n := range byte(100) {
		pairs[n] = [2]byte{'0' + n/10, '0' + n%10}
	}
	return pairs
}()

func (p *Part) appendTo(dst []byte) []byte {
	if p.IsTicket() {
		fields, count := p.ticketFields()
		dst = append(append(dst, ticketPrefix...), letters[p.Kind])
		for _, n := range fields[:count] {
			dst = appendHex(dst, n)
		}
	} else {
		epoch, log := p.fields()
		dst = appendDecimal(append(dst, prefix[:len(prefix)-1]...), uint64(p.Shard))
		dst = appendHex(appendDecimal(appendDecimal(dst, epoch), log), p.lsnField())
	}
	if len(p.Key) > 0 {
		dst = append(append(dst, '.'), p.Key...)
	}
	return dst
}

// length is that of the text that appendTo writes.
func (p *Part) length() (length int) {
	if len(p.Key) > 0 {
		length = 1 + len(p.Key)
	}
	if !p.IsTicket() {
		epoch, log := p.fields()
		return length + len(prefix+"...") + decimalLength(uint64(p.Shard)) + decimalLength(epoch) + decimalLength(log) + hexLength(p.lsnField())
	}
	fields, count := p.ticketFields()
	for _, n := range fields[:count] {
		length += 1 + hexLength(n)
	}
	return length + len(ticketPrefix) + 1
}

// length is that of the parts' text.
func length(parts []Part) int {
	total := len(parts) - 1
	for i := range parts {
		total += parts[i].length()
	}
	return total
}
