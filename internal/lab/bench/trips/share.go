package trips

// Key numbers the rows of one Share from zero, so that tables of them are plain slices. That of a read also holds a View.
type Key uint32

// foreign marks the Key of another share's row. The rest of that Key is the row's ID.
const foreign Key = 1 << 31

// Foreign returns the Key by which the other shares know a row.
func Foreign(id ID) Key { return foreign | Key(id) }

// IsForeign reports whether the row is of another share.
func (k Key) IsForeign() bool { return k&foreign != 0 }

// Share is the part of the rows that one generator writes. Shares do not overlap, so a generator
// knows every write to its rows and judges each read of them by its own clock alone.
type Share struct {
	Shards     int
	Generator  int
	Generators int
	// Loaded is how many rows each shard has before the run, over all generators.
	Loaded int
}

// Key returns the share's nth row of a shard.
func (s Share) Key(shard, n int) Key { return Key(n*s.Shards + shard) }

// Shard returns the shard that a row began on.
func (s Share) Shard(k Key) int { return int(uint32(k.Trip()&^foreign) % uint32(s.Shards)) }

// ID returns a row's primary key.
func (s Share) ID(k Key) ID {
	if s.Generators == 1 || k.IsForeign() {
		return ID(k.Trip() &^ foreign)
	}
	n := int(k.Trip()) / s.Shards
	return ID((n*s.Generators+s.Generator)*s.Shards + s.Shard(k))
}

// KeyOf is the inverse of ID. It returns false for a row of another share.
func (s Share) KeyOf(id ID) (Key, bool) {
	n := int(id) / s.Shards
	return s.Key(int(id)%s.Shards, n/s.Generators), id >= 0 && n%s.Generators == s.Generator
}

// LoadedRows returns how many of a shard's loaded rows are in the share. They are its first ones.
func (s Share) LoadedRows() int { return (s.Loaded - s.Generator + s.Generators - 1) / s.Generators }

// Initial returns a row's version before the run.
func (s Share) Initial(k Key) Version {
	if int(s.ID(k))/s.Shards < s.Loaded {
		return Loaded
	}
	return Version{}
}
