package keyspace

// KeyType says how one primary-key column is spelled in a key.
type KeyType uint8

// The supported types of key column.
const (
	Int16 KeyType = iota + 1
	Int32
	Int64
	Text
	UUID
	Date
	Timestamp
	TimestampTZ
	Bytes
	Enum
)

// Method is how a column's value selects a bucket.
type Method string

// The routing methods.
const (
	Modulo Method = "modulo"
	Range  Method = "range"
	Hash   Method = "hash"
)

// Routing maps one key column to a bucket.
type Routing struct {
	By Method `yaml:"by" json:"by"`
	// Buckets is how many buckets there are.
	Buckets int `yaml:"buckets" json:"buckets"`
	// InitialShards is how many shards there were at first: bucket b starts on shard
	// b % InitialShards, and shards added later start with nothing. Zero means all of them.
	InitialShards int `yaml:"initial_shards" json:"initial_shards,omitempty"`
	// Function names the hash, for Hash. For Modulo, "abs" drops the sign of a negative value.
	Function string `yaml:"function" json:"function,omitempty"`
	// Bounds holds, for Range, the lowest value of each bucket after the first.
	Bounds []string `yaml:"bounds" json:"bounds,omitempty"`
	// From is, for Whole, the shard whose copy is read.
	From Shard `yaml:"-" json:"from,omitempty"`
}

// Table is what it takes to read a table's keys.
type Table struct {
	// Name is the part of a key before the first colon.
	Name string
	// Key lists the types of the key's columns, in order. Unless the table is a look-up, they are the primary key's.
	Key []KeyType
	// RouteColumn indexes the column of Key that Routing applies to.
	RouteColumn int
	Routing     Routing
	Entry       Entry
	// MostRows is a list's limit or max_rows, and otherwise zero.
	MostRows int
	// Limited says that it is a limit, so a list of that many rows may have more behind it.
	Limited bool
}

// Definition is a digest of a table's settings, such as its relation and its columns.
type Definition uint64
