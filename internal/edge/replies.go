package edge

import (
	"fmt"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge/resp"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// form is how a command shows an answer.
type form uint8

const (
	asRow form = iota
	asRowAndToken
	// asRowsThenToken shows one token for all the rows, once all the answers are in.
	asRowsThenToken
	// asCount shows only how many rows exist, once all the answers are in.
	asCount
	// asSnapshot looks like asRowsThenToken, but has one answer for all the rows.
	asSnapshot
)

// followsMoved is false of a command that declares no key. redis-py would route it as before, again and again.
func (f form) followsMoved() bool { return f != asRowsThenToken && f != asSnapshot }

func succeeded(answer *cache.Answer) bool {
	return answer.Status == cache.Found || answer.Status == cache.Absent
}

// write shows a successful answer, and returns the number of rows in it.
func (f form) write(w *resp.Writer, answer *cache.Answer) (found int) {
	if f == asSnapshot {
		showSnapshot(w, answer)
		return 0
	}
	return f.show(w, answer.Status, answer.Row, answer.Token)
}

func (f form) show(w *resp.Writer, status cache.Status, row, sessionToken []byte) (found int) {
	if status == cache.Found {
		found = 1
	}
	if f == asCount {
		return found
	}
	if f == asRowAndToken {
		w.Array(2)
	}
	if found == 1 {
		w.Bulk(row)
	} else {
		w.Null()
	}
	if f == asRowAndToken {
		w.Bulk(sessionToken)
	}
	return found
}

// begin and finish show what stands before and after the answers of a command with many keys.
func (f form) begin(w *resp.Writer, keys int) {
	switch f {
	case asRow:
		w.Array(keys)
	case asRowsThenToken:
		w.Array(keys + 1)
	case asCount, asRowAndToken, asSnapshot:
	}
}

func (f form) finish(w *resp.Writer, found int, next joinedToken) {
	switch f {
	case asCount:
		w.Int(found)
	case asRowsThenToken:
		w.Bulk([]byte(next))
	case asRow, asRowAndToken, asSnapshot:
	}
}

// errorFor never uses CLUSTERDOWN or LOADING, which make clients give up on the whole node.
func (s *Server) errorFor(answer *cache.Answer, slot keyspace.Slot, f form) string {
	switch answer.Status {
	case cache.Invalid:
		return "ERR " + answer.Reason
	case cache.Lost:
		return fmt.Sprintf("LOST token=%s %s", answer.Token, answer.Reason)
	case cache.Elsewhere:
		return s.redirect(slot)
	default:
		return s.refusal(answer.Reason, slot, f)
	}
}

// reply is a RESP reply that lacks some answers.
type reply struct {
	form form
	// many says that the command may have keys in several slots.
	many    bool
	version resp.Version
	// known is the reply without the waiters' parts, and found and next are of the answers in it.
	known []byte
	found int
	next  joinedToken
	// failure, if set, is the error to send instead.
	failure string

	waiters []*waiter
	missing int
	// behind holds the complete replies between this one and the next that waits.
	behind resp.Writer
}

// replyQueue keeps RESP replies in the order of their requests while reads wait side by side.
type replyQueue struct {
	replies []*reply
	// bytes counts every known and behind, except the last behind, which is still growing.
	bytes int
}

// expect returns a waiter whose answer belongs at an offset of r.known.
func (r *reply) expect(key []byte, offset int) *waiter {
	w := &waiter{reply: r, offset: offset, slot: keyspace.SlotOf(key)}
	r.waiters = append(r.waiters, w)
	r.missing++
	return w
}

func (s *connection) enqueue(r *reply) {
	if len(s.queue.replies) > 0 {
		s.queue.bytes += len(s.w.Buf)
	}
	s.queue.bytes += len(r.known)
	s.queue.replies = append(s.queue.replies, r)
	r.version, r.behind.Version = s.w.Version, s.w.Version
	s.w = &r.behind
}

// sendReplies outputs the replies that no longer wait, for answers or behind another.
func (s *connection) sendReplies(answered []*waiter) {
	for _, w := range answered {
		if w.answer.Status == cache.Elsewhere && w.request.key != "" {
			s.forwardLate(w)
		} else {
			w.reply.missing--
		}
	}
	q := &s.queue
	for len(q.replies) > 0 && q.replies[0].missing == 0 {
		r := q.replies[0]
		q.replies[0], q.replies = nil, q.replies[1:]
		q.bytes -= len(r.known) + len(r.behind.Buf)

		s.out.Version = r.version
		s.complete(r)
		s.out.Buf, s.out.Version = append(s.out.Buf, r.behind.Buf...), r.behind.Version
	}
	if len(q.replies) == 0 {
		s.w, s.queue = &s.out, replyQueue{}
	}
}

// tooLarge reports whether the rows that have come, kept or not, are more than a reply may have.
func (r *reply) tooLarge() bool {
	size := len(r.known)
	for _, w := range r.waiters {
		size += w.reservedBytes + w.refusedBytes
	}
	return r.many && r.form != asCount && size > MaxReplyBytes
}

func (s *connection) complete(r *reply) {
	if len(r.waiters) == 1 && r.waiters[0].watch != nil {
		s.completeWatch(r.waiters[0])
		return
	}
	if r.failure == "" && r.tooLarge() {
		r.failure = s.server.errorFor(&ReplyTooLarge, 0, r.form)
	}
	for _, w := range r.waiters {
		s.dismiss(w)
		switch {
		case r.failure != "" || succeeded(&w.answer):
		case r.many && w.answer.Status == cache.Elsewhere:
			r.failure = slotMoving
		default:
			r.failure = s.server.errorFor(&w.answer, w.slot, r.form)
		}
	}
	if r.failure != "" {
		s.out.Error(r.failure)
		return
	}
	at := 0
	for _, w := range r.waiters {
		s.out.Buf, at = append(s.out.Buf, r.known[at:w.offset]...), w.offset
		r.found += r.form.write(&s.out, &w.answer)
		if r.many {
			r.next.add(w.answer.Token)
		}
	}
	s.out.Buf = append(s.out.Buf, r.known[at:]...)
	r.form.finish(&s.out, r.found, r.next)
}
