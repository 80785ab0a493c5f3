package wal

// Database is a database's oid. Unlike its name, no other database can take it over.
type Database uint32

// SystemOf identifies a database, given the system identifier of its servers. Another database of
// the same servers shares their log, but no position in it says the same of its rows.
func SystemOf(identifier uint64, database Database) SystemID {
	const spread = 0x9e3779b97f4a7c15 // odd, so that no two oids give one product
	return SystemID(identifier + spread*uint64(database))
}
