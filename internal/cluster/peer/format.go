package peer

// Each release must run beside the one before it. Nodes match the fields of their messages, the feed's too, by name and kind.
// A field that the sender lacks is zero. A message that sets a field which the receiver lacks is discarded, as any message
// may be, and so is a new kind of message. These changes therefore take one release:
//
//   - A new field or message. Let zero mean what the release before does. If the rest of the message is true without
//     the field, tag it `codec:"ignorable"`. Otherwise set it only under a new setting, or where no read needs the
//     message, and add its line to internal/node/testdata/fields.txt. For a release, run go test ./internal/node -update.
//   - A new setting, or any field of etcd's spec. Give it omitzero, and leave it zero until the operator uses it,
//     since a node that meets an unknown one stops serving.
//   - A new field in another etcd record, or a new key. An older node ignores both, and drops the field when it
//     rewrites the record. If that could do harm, take two releases: the first reads and keeps it, and the second sets it.
//   - A change to the set-up SQL. Raise setup.Format, and go on serving the one before. Operators run the set-up last,
//     since a node refuses a newer one.
//
// It takes two releases to rename, retype or remove a field, to rely on a new one, to change what a value means (as by a new
// constant or another fingerprint), or to raise the format of etcd's records or of tokens:
//
//  1. The first raises Format, sends a new, ignorable field beside the old, and works with either.
//  2. The second raises OldestFormat to that number, and drops the old.
//
// Whatever takes two releases raises these numbers. Two nodes accept each other only if neither's Format is below the other's
// OldestFormat, so no running cluster can skip the first.
const (
	// Format is the version of the node protocol. A new field or message alone does not change it.
	Format = 4
	// OldestFormat is the earliest that this release can still work with.
	OldestFormat = 4
)
