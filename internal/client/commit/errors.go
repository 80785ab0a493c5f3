package commit

import "errors"

// The root package exports these errors, and says what each means.
var (
	ErrNotCommitted   = errors.New("the transaction did not commit")
	ErrCommitUnknown  = errors.New("the transaction may have committed")
	ErrUnacknowledged = errors.New("the transaction committed on the primary, but is not acknowledged")
	ErrNoToken        = errors.New("the transaction committed, but gave no token")
	ErrWrongShard     = errors.New("the shard does not own a key")
)

// ErrOwnedByWrite refuses a second way to commit the transaction of Write.
var ErrOwnedByWrite = errors.New("this transaction belongs to Session.Write: return nil to commit it, or an error to roll it back")
