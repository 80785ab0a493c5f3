package pgmodel

// Implies returns the version that a key had on the record's shard once the record had committed, or nil if the shard did not own the key then.
func (r *Record) Implies(key *Key) *Version {
	if !r.after.claim(key.Bucket).Owned {
		return nil
	}
	return r.after.row(key)
}

// Includes reports whether another record of the same shard is this one, or comes before it in its log.
func (r *Record) Includes(other *Record) bool {
	v := other.Versions[0]
	for _, row := range r.after.rows {
		if row.Key == v.Key {
			return row.Follows(v)
		}
	}
	return false
}
