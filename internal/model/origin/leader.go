package origin

// Leadership is one reading of what Patroni keeps in etcd for a shard.
type Leadership struct {
	Revision LeaderRevision
	// Leader is the name in the leader key, and empty if there is no key.
	Leader string
	// Takers are the names that were written to the key since the last reading that had a Leader.
	// If some of those writes are unknown, they are those that etcd remembers whose promotion is not known to be over.
	Takers []string
	// Doubtful says that Takers may not name everyone who was promoted: this is the first reading,
	// etcd has lost its history, or Patroni is or was paused, which lets an operator promote.
	Doubtful bool
}

// LeaderRevision is equal for two readings only if neither the leader key nor Patroni's settings
// were written between them.
type LeaderRevision struct {
	Etcd             uint64
	Leader, Settings int64
}
