package edge

import (
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/cache"
)

// MaxReplyBytes bounds the rows of one MGET.
const MaxReplyBytes = 16 << 20

// ReplyTooLarge stands in for a row that would take a reply past MaxReplyBytes.
var ReplyTooLarge = cache.Answer{
	Status: cache.Invalid,
	Reason: fmt.Sprintf("the reply would be over %d MiB: ask for fewer keys at a time", MaxReplyBytes>>20),
}

// What one client may ask for. docs/limits.md states these.
const (
	maxBatchKeys = 1024
	// maxRequestBytes fits a batch of the longest keys.
	maxRequestBytes = 2 << 20
	// maxGreetingBytes limits a request from a client that has not authenticated.
	maxGreetingBytes = 4 << 10
	maxNameBytes     = 256
	maxAuthFailures  = 5
	// redisWait is how long a RESP read is held before it is refused. Several stock clients do
	// not retry, and the shortest of their default timeouts is two seconds.
	redisWait = time.Second
	// maxWait caps the wait that a Go client asks for.
	maxWait = 3 * time.Second
)

// What one connection may cost.
const (
	// maxUnsentBytes of replies stop further requests from being run until some are sent.
	maxUnsentBytes = 256 << 10
	// maxHeldBytes bounds the replies that queue behind a waiting read, and also the answers
	// that have come and cannot be written yet.
	maxHeldBytes = MaxReplyBytes
	// maxWaitingReads pauses a RESP pipeline. A Go client has no such limit, or its reads of one
	// sick shard would crowd out those of all others.
	maxWaitingReads = 8192
	// maxExpectedBytes pauses it too, if the answers that it waits for will be that large. Until another node
	// has answered, its rows are expected to have unknownRowBytes.
	maxExpectedBytes, unknownRowBytes = maxHeldBytes / 2, 256 << 10
	// maxBacklogBytes of requests are taken from a client that is not reading its replies, readAheadBytes at a time.
	maxBacklogBytes, readAheadBytes = 16 << 20, readBytes + maxRecordBytes

	authTimeout = 10 * time.Second
	// stallTimeout is how long a client may go without taking any of its replies. A RESP client has
	// slowReaderTimeout, unless its rows are over largeRowBytes.
	stallTimeout, slowReaderTimeout = 5 * time.Second, 5 * time.Minute
	largeRowBytes                   = 512 << 10
	// deadlockTimeout applies instead once no more of its requests can be taken either.
	deadlockTimeout = 30 * time.Second
	// lingerTimeout is how long input is discarded after the last reply. Closing with input
	// unread resets the connection, and the client may then never see that reply.
	lingerTimeout = 200 * time.Millisecond
)

// What all connections together may cost.
const (
	MaxConnections = 10_000
	// maxTurningAway connections past the limit are kept until they have heard why. Any more are closed at once.
	maxTurningAway = 64

	// buffersBytes is the pool for input that has not been run and replies that have not been sent.
	buffersBytes = 48 << 20
	// A connection may always make lightBytes of replies. One that holds more for hoardTimeout is
	// closed if the pool is wanted.
	lightBytes   = 64 << 10
	hoardTimeout = time.Second
	// So is one that has been in the middle of a request for as long, unless it holds no more than crumbBytes.
	// All connections' crumbs together leave the pool short of busy.
	crumbBytes = buffersBytes / 4 / MaxConnections
	// socketBytes is how much the kernel takes for a client that does not read. It counts against a
	// container's limit, and would otherwise be megabytes.
	socketBytes = 128 << 10

	// waitingBytes is the pool for reads that wait. Each costs waiterBytes, here and in the cache,
	// besides its key and token.
	waitingBytes = 32 << 20
	waiterBytes  = 512
	// forwardBytes is the further cost of a command that waits for other nodes, most of it a stack.
	forwardBytes = 8 << 10
)

const (
	// prefetchBatch is how many requests are parsed, and their entries prefetched, at a time.
	prefetchBatch = 64
	// missesPerTurn is how many reads that have to wait a connection may make before others get their turn.
	missesPerTurn = 32
	// workPerTurn is the same for the bytes of the rows that it looks up, with workPerKey more for each key.
	// The output is no measure of that: a command may count its rows, or fail at its last key.
	workPerTurn, workPerKey = 4 * maxUnsentBytes, 64
	// A client counts as losing reads for losingTime after it, or the node, last shed one of them.
	losingTime = time.Second
	readBytes  = 32 << 10
	// readAheadAfter is how long output is blocked before input is put aside.
	readAheadAfter = 50 * time.Millisecond
	// drainWarning lets gets that were sent before a Go client heard of the drain arrive.
	drainWarning         = 250 * time.Millisecond
	housekeepingInterval = 100 * time.Millisecond
)
