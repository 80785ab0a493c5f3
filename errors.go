package freshet

import (
	"errors"

	"github.com/freshet/freshet/internal/client/commit"
	"github.com/freshet/freshet/internal/client/dispatch"
)

// The ways in which a read fails. Test for them with errors.Is. A read that ends at its context's
// deadline matches context.DeadlineExceeded, and one of these only if the cluster was to blame.
// Telling a failed node from a slow one takes about 25 ms by default, so a shorter deadline may give an error
// that is not Retryable. Cancellation is noticed within 3 ms and three round trips, or a quarter of the wait so far.
var (
	// ErrRefused says that no answer could be proven fresh in time, within the origin limit.
	ErrRefused = dispatch.ErrRefused
	// ErrUnavailable says that no node that holds the key answered.
	ErrUnavailable = dispatch.ErrUnavailable
	// ErrOverloaded says that the key's nodes have more than they can answer in time, or that
	// Options.MaxReads reads were waiting already.
	ErrOverloaded = dispatch.ErrOverloaded
	// ErrInvalid says that the key, token, table or row cannot be served, and what to change.
	ErrInvalid = dispatch.ErrInvalid
	// ErrWriteLost says that a failover or a restore may have undone any of the session's recent writes,
	// not only of the key that was read: check them, or tell the user. The reads under way report it.
	// The session then goes on from what the database kept.
	ErrWriteLost = dispatch.ErrWriteLost
	// ErrClosed says that the client was closed.
	ErrClosed = dispatch.ErrClosed
)

// The ways in which Session.Write and Session.Commit fail. Each error matches exactly one, and its cause.
// So errors.As reaches PostgreSQL's own error, except a serialization failure or deadlock that came after the
// commit. None is pgconn.SafeToRetry.
var (
	// ErrNotCommitted says that the call committed nothing.
	ErrNotCommitted = commit.ErrNotCommitted
	// ErrCommitUnknown says that the connection failed at a moment that leaves the outcome open,
	// or that the transaction had ended before the call.
	ErrCommitUnknown = commit.ErrCommitUnknown
	// ErrUnacknowledged says that the primary committed, but without the durability that the
	// shard is declared to have. A failover may undo the write, and no promise covers it.
	//
	// The wait for a replica was cancelled, or synchronous_commit was too low, if only by SET LOCAL. Or the
	// connection failed just after the commit. Or the transaction wrote nothing, as a retry may, and the
	// replicas did not get the commits before it.
	ErrUnacknowledged = commit.ErrUnacknowledged
	// ErrNoToken says that the commit is acknowledged, but the session does not cover it. Strict
	// reads reflect it at once, and other reads within 2 s. The set-up is missing, or freshet.token raised an error.
	ErrNoToken = commit.ErrNoToken
)

// ErrWrongShard says that a transaction committed on a shard that does not own one of its keys.
// Do not repeat the transaction: it has taken effect there, but the cache and the key's owner may
// never see it. Such an error also matches ErrNoToken, or ErrUnacknowledged if synchronous_commit was turned down or the wait for a replica was cancelled.
var ErrWrongShard = commit.ErrWrongShard

// Retryable reports whether a read, or Connect, may succeed if tried again after a short pause.
// It is false for the errors of Session.Write: only the caller knows whether a write can be
// repeated.
func Retryable(err error) bool {
	if _, ofWrite := errors.AsType[commitError](err); ofWrite {
		return false
	}
	return errors.Is(err, ErrRefused) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded)
}
