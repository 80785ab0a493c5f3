package origin

// HomeSlot is whose record a member has last been given to. Locks end with their sessions, so a keeper also leaves
// a replication slot that names the home of its records, and holds no log. It tells a cluster that was cut off of another that has come since.
type HomeSlot uint8

const (
	// OwnSlot says that the member has the slot of the keeper's home and no other, or that its shard needs none.
	OwnSlot HomeSlot = iota
	// NoSlot says that it lacks that one, and has none of another home.
	NoSlot
	// OtherSlot says that it has another home's, which the keeper's cluster may have left there before it restarted.
	OtherSlot
	// StrangersSlot says that it has another home's, which the keeper's cluster cannot have left.
	StrangersSlot
)

// Foreign reports whether the member has another home's slot.
func (s HomeSlot) Foreign() bool { return s == OtherSlot || s == StrangersSlot }
