package origin

import "hash/crc32"

// KeyHash stands for a key in a Filter.
type KeyHash uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// HashKey gives the same result on every node.
func HashKey(key []byte) KeyHash { return KeyHash(crc32.Checksum(key, castagnoli)) }

// Filter is a set of keys that may also claim a few others: about one in 2,000 for a million keys.
// It is a Bloom filter that keeps each key's bits in one word.
type Filter []uint64

// maxFilterWords makes 8 MB. Past two million keys a filter gets no larger, and claims more.
const maxFilterWords = 1 << 20

// NewFilter returns a filter that takes four bytes for each key.
func NewFilter(hashes []KeyHash) Filter {
	f := make(Filter, min(len(hashes)/2+1, maxFilterWords))
	for _, hash := range hashes {
		word, bits := f.locate(hash)
		*word |= bits
	}
	return f
}

// Has reports whether a key may be in the filter, which must not be nil.
func (f Filter) Has(hash KeyHash) bool {
	word, bits := f.locate(hash)
	return *word&bits == bits
}

func (f Filter) locate(hash KeyHash) (word *uint64, bits uint64) {
	const golden = 0x9E3779B97F4A7C15 // spreads the hashes of similar keys
	mixed := uint64(hash) * golden
	word, mixed = &f[(mixed>>32)*uint64(len(f))>>32], (mixed^mixed>>29)*golden
	for range 6 {
		bits, mixed = bits|1<<(mixed>>58), mixed<<6
	}
	return word, bits
}
