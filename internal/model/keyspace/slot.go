// Package keyspace says where a key lives: in which slot of the cache, and in which bucket of
// the sharded store.
//
// A key is "table:primary-key" and has exactly one spelling. The stream names only that one,
// so any other is refused rather than cached.
package keyspace

import "bytes"

// Shard numbers a PostgreSQL shard, from zero.
type Shard uint16

// Bucket is the unit in which shards own keys.
type Bucket uint16

// Epoch orders changes of ownership. A shard that takes a bucket does so at a higher epoch
// than the one at which it was released.
type Epoch uint64

// Slot is the unit in which cache nodes hold keys: Redis Cluster's hash slot.
type Slot uint16

// Slots is the number of slots.
const Slots = 16384

// MaxKeyBytes is the length limit of a key.
const MaxKeyBytes = 1024

// SlotOf hashes a key as Redis Cluster clients do, {hash tags} included.
func SlotOf(key []byte) Slot {
	if open := bytes.IndexByte(key, '{'); open >= 0 {
		if length := bytes.IndexByte(key[open+1:], '}'); length > 0 {
			key = key[open+1:][:length]
		}
	}
	var crc uint16
	// Each step waits for the last, so it takes four bytes.
	for ; len(key) >= 4; key = key[4:] {
		crc = crcTables[3][byte(crc>>8)^key[0]] ^ crcTables[2][byte(crc)^key[1]] ^ crcTables[1][key[2]] ^ crcTables[0][key[3]]
	}
	for _, b := range key {
		crc = crc<<8 ^ crcTables[0][byte(crc>>8)^b]
	}
	return Slot(crc % Slots)
}

// crcTables are for CRC-16/XMODEM. Table n has the checksum of each byte with n zeroes after it.
var crcTables = func() (tables [4][256]uint16) {
	for i := range 256 {
		crc := uint16(i) << 8
		for n := range tables {
			for range 8 {
				crc = crc<<1 ^ (crc>>15)*0x1021
			}
			tables[n][i] = crc
		}
	}
	return tables
}()

// SlotSet is a set of slots. The zero value is empty.
type SlotSet [Slots / 64]uint64

// Add puts a slot in the set.
func (s *SlotSet) Add(slot Slot) { s[slot/64] |= 1 << (slot % 64) }

// Has reports whether the slot is in the set.
func (s *SlotSet) Has(slot Slot) bool { return s[slot/64]&(1<<(slot%64)) != 0 }
