package peer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// messageOverhead stands for a message's fixed parts, so that small ones count too.
	messageOverhead = 128
	// A backlog is cut into batches, each with up to batchBytes of messages that overtake and othersBytes of the rest.
	// So a full link gives eight ninths to the first kind. The receiver needs a buffer for a whole batch.
	batchBytes, othersBytes = 256 << 10, 32 << 10
	largeBatch              = 4 * batchBytes
)

// queue holds the messages that wait for one peer.
type queue[M any] struct {
	// total counts the bytes of all the mesh's queues.
	total *atomic.Int64
	// payloads are counted there once, however many queues have them.
	payloads *payloads

	mu      sync.Mutex
	batches []batch[M]
	bytes   int
	closed  bool
	// spares has the room of batches that have been written.
	spares sync.Pool
}

type batch[M any] struct {
	messages []M
	// begun is by Go's clock. Package clock's is a system call, at whose end a thread may lose its core with the queue locked.
	begun time.Time
	// bytes is what they take on the wire, and own what they add to memory.
	bytes, own int
	// ahead is the part of bytes that is in messages which may overtake.
	ahead int
	// payloads are not part of own.
	payloads [][]byte
	// home is where the batch goes back to, to be used again.
	home *batch[M]
}

func (q *queue[M]) push(message M, size, shared int, payload []byte, overtakes bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return
	}
	b := q.batchFor(overtakes)
	b.messages, b.bytes = append(b.messages, message), b.bytes+size
	b.own += size - shared
	if overtakes {
		b.ahead += size
	}
	q.grow(size - shared)
	if payload != nil {
		b.payloads, q.bytes = append(b.payloads, payload), q.bytes+len(payload)
		q.total.Add(int64(q.payloads.hold(payload)))
	}
}

// batchFor returns the batch that a message joins. One that overtakes joins the first with room for its kind.
// So each kind keeps its order, neither starves the other, and without a backlog nothing is reordered.
func (q *queue[M]) batchFor(overtakes bool) *batch[M] {
	i := len(q.batches) - 1
	if overtakes {
		i = slices.IndexFunc(q.batches, func(b batch[M]) bool { return b.ahead < batchBytes })
	}
	if i < 0 || (!overtakes && q.batches[i].bytes-q.batches[i].ahead >= othersBytes) {
		i = len(q.batches)
		spare, ok := q.spares.Get().(*batch[M])
		if !ok {
			spare = new(batch[M])
		}
		q.batches = append(q.batches, batch[M]{messages: spare.messages, payloads: spare.payloads, begun: time.Now(), home: spare})
	}
	return &q.batches[i]
}

func (q *queue[M]) grow(bytes int) {
	q.bytes += bytes
	q.total.Add(int64(bytes))
}

func (q *queue[M]) size() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes
}

// olderThan reports whether there is a backlog of several batches, of which the first has waited for longer than age.
func (q *queue[M]) olderThan(age time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.batches) > 1 && time.Since(q.batches[0].begun) > age
}

// take removes the oldest batch. It has no messages if there is none.
func (q *queue[M]) take() (first batch[M]) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.batches) == 0 {
		return first
	}
	first = q.batches[0]
	if q.batches[0] = (batch[M]{}); len(q.batches) == 1 {
		q.batches = q.batches[:0]
	} else {
		q.batches = q.batches[1:]
	}
	q.grow(-first.own)
	for _, payload := range first.payloads {
		q.bytes -= len(payload)
		q.total.Add(-int64(q.payloads.release(payload)))
	}
	return first
}

// recycle takes back a batch that nobody uses any more.
func (q *queue[M]) recycle(b batch[M]) {
	if b.home != nil {
		clear(b.messages)
		clear(b.payloads)
		b.home.messages, b.home.payloads = b.messages[:0], b.payloads[:0]
		q.spares.Put(b.home)
	}
}

// discard empties the queue, and returns how many messages it held.
func (q *queue[M]) discard() (count int) {
	for batch := q.take(); batch.messages != nil; batch = q.take() {
		count += len(batch.messages)
		q.recycle(batch)
	}
	return count
}

// close is discard for good.
func (q *queue[M]) close() (count int) {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	return q.discard()
}
