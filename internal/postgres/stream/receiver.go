package stream

import (
	"errors"
	"time"

	"github.com/freshet/freshet/internal/model/wal"
)

const (
	feedbackInterval = 500 * time.Millisecond
	// A sender looks for more log, sends its position, and only then asks to be woken for more. It
	// sleeps through a commit that is replayed in between, until the next or until it hears from us.
	// So once a stream that has moved is quiet for prodAfter, the member gets a status update.
	prodAfter = time.Millisecond
	// maxUnanswered is how many reply requests in a row may go unanswered, ten seconds' worth.
	// Counting them, rather than the time, does not blame the member for a pause of our own.
	maxUnanswered = 20

	// A running member asks for a reply only after half of wal_sender_timeout without one. One
	// that is shutting down asks again as soon as it is answered, until all it sent is confirmed.
	shutdownRequests = 3
	shutdownWindow   = time.Second
)

var (
	// ErrShutdown says that the member is shutting down, and the stream has left to let it.
	ErrShutdown = errors.New("the member is shutting down")
	// ErrSilent says that the member stopped answering without closing the connection.
	ErrSilent = errors.New("the member has not answered for 10 s")

	errNewPublication = errors.New("the set-up has added a publication, which takes a new stream")
)

// receiver runs the replication protocol around the decoder: batches, positions and feedback.
type receiver struct {
	link    *link
	sink    Sink
	decoder *decoder
	// lacksPartitions says that the stream began before their publication was made.
	lacksPartitions bool

	// through is how far the stream has been decoded, and delivered how far the sink knows.
	through, delivered wal.LSN
	// prodded is how far it had come when it last fell quiet.
	prodded    wal.LSN
	boundaries boundaries
	// confirmed is the boundary that the slot was last moved to.
	confirmed wal.LSN

	feedbackDue time.Time
	replyOwed   bool
	unanswered  int
	// requests counts the member's reply requests since firstRequest, by the member's clock.
	requests     int
	firstRequest time.Duration
}

func (r *receiver) run() error {
	for {
		err := r.drain()
		r.deliver() // what came before an error is still good
		if err != nil {
			return err
		}
		if err := r.sendFeedback(); err != nil {
			return err
		}
		deadline := r.feedbackDue
		if r.through > r.prodded {
			deadline = time.Now().Add(prodAfter)
		}
		heard, err := r.link.fill(deadline)
		if err != nil {
			return err
		}
		if heard {
			r.unanswered = 0
		} else if r.through > r.prodded {
			r.prodded, r.replyOwed = r.through, true
		}
	}
}

// drain handles the messages that have already arrived.
func (r *receiver) drain() error {
	if err := r.decoder.use(r.sink.Catalog()); err != nil {
		return err
	}
	if r.lacksPartitions && r.decoder.schema.listed {
		return errNewPublication
	}
	for {
		frame, ok := r.link.next()
		if !ok {
			return nil
		}
		if frame.long > 0 {
			var err error
			if frame.body, err = r.decoder.shorten(&longMessage{r, frame.long}); err != nil {
				return err
			}
		}
		switch frame.kind {
		case 'd': // CopyData
			if err := r.handle(over(frame.body)); err != nil {
				return err
			}
		case 'E':
			return serverError(frame.body)
		case 'c', 'C': // CopyDone, CommandComplete
			return ErrShutdown
		}
	}
}

func (r *receiver) handle(message *cursor) error {
	switch message.Byte() {
	case 'w': // XLogData, whose own positions say nothing about what has been sent
		message.Take(3 * 8)
		end, err := r.decoder.decode(message)
		r.pass(end)
		return err
	case 'k':
		return r.keepalive(message)
	default:
		return errMalformed
	}
}

func (r *receiver) keepalive(message *cursor) error {
	sent := wal.LSN(message.uint64())
	at := time.Duration(message.uint64()) * time.Microsecond
	asked := message.Byte() != 0
	if message.Short {
		return errMalformed
	}
	if !r.decoder.midCommit() {
		r.pass(sent)
	}
	if !asked {
		return nil
	}
	r.replyOwed = true
	if (at - r.firstRequest).Abs() > shutdownWindow {
		r.requests, r.firstRequest = 0, at
	}
	if r.requests++; r.requests >= shutdownRequests {
		return ErrShutdown
	}
	return nil
}

// pass moves the stream on to the end of a record, unless it is past that.
func (r *receiver) pass(end wal.LSN) {
	if end > r.through {
		r.through = end
		r.boundaries.add(end)
	}
}

func (r *receiver) deliver() {
	if commits := r.decoder.finished(); len(commits) > 0 || r.through > r.delivered {
		r.delivered = r.through
		r.sink.Progress(commits, r.through)
	}
}

func (r *receiver) sendFeedback() error {
	now := time.Now()
	due := !now.Before(r.feedbackDue)
	if !due && !r.replyOwed {
		return nil
	}
	if due {
		if r.unanswered++; r.unanswered > maxUnanswered {
			return ErrSilent
		}
		r.feedbackDue = now.Add(feedbackInterval)
	}
	r.replyOwed = false
	// The member announces its position whenever it idles past the confirmed one. Confirming
	// more than has been delivered would silence the keepalives that carry the stream forward.
	lsn := min(r.sink.Confirmable(), r.delivered)
	if due {
		// Each is named once, since the member may count the stream as a replica while it has one.
		boundary := r.boundaries.reach(lsn)
		if boundary <= r.confirmed {
			boundary = 0
		}
		r.confirmed = max(r.confirmed, boundary)
		return r.link.confirm(boundary, lsn)
	}
	return r.link.report(lsn)
}
