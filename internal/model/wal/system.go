package wal

import "math"

// Database is a database's oid. Unlike its name, no other database can take it over.
type Database uint32

// spread is odd, so that no two oids give one product. To multiply by gather undoes that, modulo 2^64.
const spread, gather = 0x9e3779b97f4a7c15, 0xf1de83e19937733d

// SystemOf identifies a database, given the system identifier of its servers. Another database of
// the same servers shares their log, but no position in it says the same of its rows.
func SystemOf(identifier uint64, database Database) SystemID {
	return SystemID(identifier + spread*uint64(database))
}

// SameServers reports whether two databases have one system identifier. Two of other servers pass once in 2^31 times.
func (s SystemID) SameServers(other SystemID) bool {
	oids := uint64(s-other) * gather
	return min(oids, -oids) <= math.MaxUint32
}
