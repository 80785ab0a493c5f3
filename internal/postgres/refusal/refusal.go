// Package refusal keeps a misconfigured tier or client from flooding the logs of members.
package refusal

import (
	"errors"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// Pause is how long to wait after a lasting refusal, since the member logs every attempt.
const Pause = 2 * time.Second

// Lasting reports whether a member turned a connection away for a reason that will last, such as
// a wrong password. One that is starting or stopping is worth asking again at once.
func Lasting(err error) bool {
	const operatorIntervention = "57"
	_, connecting := errors.AsType[*pgconn.ConnectError](err)
	failure, fromServer := errors.AsType[*pgconn.PgError](err)
	return connecting && fromServer && !strings.HasPrefix(failure.Code, operatorIntervention)
}

// ShuttingDown reports whether a member turned a connection away because it is stopping, or has yet to start.
func ShuttingDown(err error) bool {
	const cannotConnectNow = "57P03"
	failure, fromServer := errors.AsType[*pgconn.PgError](err)
	return fromServer && failure.Code == cannotConnectNow
}

// Full reports whether a member turned a connection away because it has no room for another of that kind.
func Full(err error) bool {
	const tooManyConnections = "53300"
	failure, fromServer := errors.AsType[*pgconn.PgError](err)
	return fromServer && failure.Code == tooManyConnections
}
