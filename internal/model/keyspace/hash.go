package keyspace

import (
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"hash/fnv"
	"math/bits"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/murmur3"
)

// hashes holds the functions for routing by hash. All but PostgreSQL's own hash the value's
// text, so that 42 is the two bytes "42". A bytea is hashed as its bytes.
var hashes = map[string]func(kind KeyType, value string) uint64{
	"crc32":    func(_ KeyType, value string) uint64 { return uint64(crc32.ChecksumIEEE([]byte(value))) },
	"murmur3":  func(_ KeyType, value string) uint64 { return uint64(murmur3.StringSum32(value)) },
	"xxhash64": func(_ KeyType, value string) uint64 { return xxhash.Sum64String(value) },
	"fnv1a": func(_ KeyType, value string) uint64 {
		h := fnv.New32a()
		_, _ = h.Write([]byte(value))
		return uint64(h.Sum32())
	},
	"fnv1a64": func(_ KeyType, value string) uint64 {
		h := fnv.New64a()
		_, _ = h.Write([]byte(value))
		return h.Sum64()
	},
	partitionFunction: partitionHash,
}

const partitionFunction = "postgres"

// partitionHash is the hash whose remainder selects a partition of a table that is
// PARTITION BY HASH of one column, on a little-endian server.
func partitionHash(kind KeyType, value string) uint64 {
	const (
		partitionSeed = 0x7A5B22367996DCFD
		// The server folds each column's hash into a running one, which for the first column
		// comes to adding this.
		firstColumn = 0x49A0F4DD15E5A8E3
	)
	data := []byte(value)
	if kind == UUID {
		data, _ = hex.DecodeString(strings.ReplaceAll(value, "-", ""))
	} else if kind.bits() != 0 || kind.isTime() {
		// Folded to 32 bits in a way that lets equal integers of every width hash alike.
		n := kind.number(value)
		high := uint32(n >> 32)
		if n < 0 {
			high = ^high
		}
		data = binary.LittleEndian.AppendUint32(nil, uint32(n)^high)
	}
	return jenkins(data, partitionSeed) + firstColumn
}

// jenkins is Bob Jenkins's lookup3 with PostgreSQL's starting state, seeding and last block.
func jenkins(data []byte, seed uint64) uint64 {
	start := 0x9E3779B9 + uint32(len(data)) + 3923095
	s := jenkinsState{start + uint32(seed>>32), start + uint32(seed), start}
	s.mix()
	for ; len(data) >= 12; data = data[12:] {
		s.add(data)
		s.mix()
	}
	// The last block leaves the lowest byte of its third word empty.
	var last [12]byte
	copy(last[9:], data[copy(last[:8], data):])
	s.add(last[:])
	s.finish()
	return uint64(s[1])<<32 | uint64(s[2])
}

type jenkinsState [3]uint32

func (s *jenkinsState) add(block []byte) {
	for i := range s {
		s[i] += binary.LittleEndian.Uint32(block[4*i:])
	}
}

func (s *jenkinsState) mix() {
	for round, by := range [...]int{4, 6, 8, 16, 19, 4} {
		this, next, previous := round%3, (round+1)%3, (round+2)%3
		s[this] = (s[this] - s[previous]) ^ bits.RotateLeft32(s[previous], by)
		s[previous] += s[next]
	}
}

func (s *jenkinsState) finish() {
	for round, by := range [...]int{14, 11, 25, 16, 4, 14, 24} {
		this, previous := (round+2)%3, (round+1)%3
		s[this] = (s[this] ^ s[previous]) - bits.RotateLeft32(s[previous], by)
	}
}
