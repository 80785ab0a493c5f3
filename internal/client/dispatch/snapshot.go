package dispatch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/span"
	"github.com/freshet/freshet/internal/model/striped"
	"github.com/freshet/freshet/internal/model/token"
)

// Spanned is the outcome of one key's read for a snapshot. Token is set unless Err is, and with ErrWriteLost.
type Spanned struct {
	Row   []byte
	Token string
	Span  span.Span
	Err   error
}

// Nearby answers what it can of a snapshot's first round without a node, and returns the rest of the asks.
type Nearby func(sessionToken string, asks []span.Ask, into []Spanned) []span.Ask

// round is the Receiver of some Spanned reads. Their indexes are places in asks.
type round struct {
	asks    []span.Ask
	into    []Spanned
	token   string
	missing atomic.Int64
	done    chan struct{}
	keys    []string
	field   []byte
}

// snapshot is the memory of one call.
type snapshot struct {
	round
	rounds  span.Rounds
	answers []Spanned
	stripe  striped.Stripe
}

var snapshots = sync.Pool{New: func() any {
	return &snapshot{round: round{done: make(chan struct{}, 1)}, stripe: striped.Stripe(rand.Uint32())}
}}

func (s *snapshot) close() {
	clear(s.answers)
	clear(s.keys)
	s.into, s.token = nil, ""
	snapshots.Put(s)
}

var errTooManyKeys = fmt.Errorf("freshet: snapshot: %w: it may have at most %d keys", ErrInvalid, span.MaxKeys)

// Snapshot reads keys until their answers are a snapshot, and then passes each row to receive. Only those answers advance
// the session, so it is not bound by a row that it never saw. All rounds share one timeout. Nearby may be nil.
func (d *Dispatcher) Snapshot(ctx context.Context, session *token.Session, keys []string, nearby Nearby, receive func(index int, row []byte)) error {
	if len(keys) > span.MaxKeys {
		return errTooManyKeys
	}
	s := snapshots.Get().(*snapshot)
	defer s.close()
	s.answers = slices.Grow(s.answers[:0], len(keys))[:len(keys)]
	d.snapshots.Add(s.stripe, 1)
	q := query{ctx: ctx}
	d.begin(&q)
	for {
		sent := session.Begin()
		if err := d.makeRounds(s, &q, keys, sent.Text, nearby); err != nil {
			if lost := slices.IndexFunc(s.answers, func(a Spanned) bool { return errors.Is(a.Err, ErrWriteLost) }); lost >= 0 {
				session.Forget(sent, []byte(s.answers[lost].Token))
				return s.answers[lost].Err
			}
			return err
		}
		next := ""
		for i := range s.answers {
			next = token.Merge(next, s.answers[i].Token)
		}
		// Otherwise another read has reported the loss of a write that these rows may show.
		if len(keys) == 0 || session.Advance(sent, readOnly(next)) {
			break
		}
	}
	for i := range s.answers {
		receive(i, s.answers[i].Row)
	}
	return nil
}

// makeRounds makes those of one try.
func (d *Dispatcher) makeRounds(s *snapshot, q *query, keys []string, sessionToken string, nearby Nearby) (err error) {
	asks := s.rounds.Begin(len(keys))
	if nearby != nil {
		asks = nearby(sessionToken, asks, s.answers)
	}
	for {
		d.readRound(&s.round, q, keys, sessionToken, asks, s.answers)
		for i := range s.answers {
			if err := s.answers[i].Err; err != nil {
				return err
			}
			s.rounds.Spans[i] = s.answers[i].Span
		}
		if asks, err = s.rounds.Next(readClock() - q.submitted); err != nil {
			return fmt.Errorf("freshet: snapshot: %w: %w", ErrRefused, err)
		} else if len(asks) == 0 {
			return nil
		} else if s.rounds.Round() == 2 {
			d.reread.Add(1)
		}
	}
}

// ReadSpans makes one round of a snapshot for a node, which has the others' answers itself. It sets into[ask.Index] for each ask.
func (d *Dispatcher) ReadSpans(ctx context.Context, behalf read.Behalf, keys []string, sessionToken string, asks []span.Ask, into []Spanned) {
	s := snapshots.Get().(*snapshot)
	defer s.close()
	q := query{Request: Request{Behalf: behalf}, ctx: ctx}
	d.begin(&q)
	d.readRound(&s.round, &q, keys, sessionToken, asks, into)
}

func (d *Dispatcher) readRound(r *round, q *query, keys []string, sessionToken string, asks []span.Ask, into []Spanned) {
	if len(asks) == 0 {
		return
	}
	r.asks, r.into, r.token, r.keys = asks, into, sessionToken, r.keys[:0]
	for _, ask := range asks {
		r.keys, into[ask.Index] = append(r.keys, keys[ask.Index]), Spanned{}
	}
	r.missing.Store(int64(len(asks)))
	q.Mode, q.receiver, q.blocks, q.lot = read.Spanned, r, true, read.DrawLot(len(asks))
	for start, end := 0, 0; start < len(asks); start = end {
		for end < len(asks) && asks[end].Demand == asks[start].Demand {
			end++
		}
		r.field = append(wire.AppendDemand(r.field[:0], &asks[start].Demand), sessionToken...)
		q.index, q.token.Text = int32(start), string(r.field)
		d.start(q, r.keys[start:end])
	}
	<-r.done
}

// note takes the token field of a node's answer, just before Receive.
func (r *round) note(index int, field []byte) {
	a := &r.into[r.asks[index].Index]
	next, err := wire.CutSpan(field, &a.Span)
	if a.Token = r.token; string(next) != r.token {
		a.Token = string(next)
	}
	if err != nil {
		a.Err = fmt.Errorf("freshet: snapshot: %w: %w", ErrUnavailable, err)
	}
}

// Receive implements Receiver.
func (r *round) Receive(index int, row []byte, err error) {
	if a := &r.into[r.asks[index].Index]; a.Err == nil {
		a.Row, a.Err = row, err
	}
	if r.missing.Add(-1) == 0 {
		r.done <- struct{}{}
	}
}

var errOldNodes = because(ErrRefused, "only nodes of release 0.5 hold the key, and they have no snapshots or causal reads; finish the upgrade")

// serves reports whether a node knows a mode. One that does not would close the connection.
func (n *node) serves(mode read.Mode) bool { return mode <= read.Join || mode <= n.lastMode }

// onlyOldNodesHold reports whether a call has some connected holders, none of which knows its mode.
func (d *Dispatcher) onlyOldNodesHold(c *call) (old bool) {
	for _, v := range d.views {
		for _, n := range v.holdersOf(c.slot) {
			if n.main != nil && n.serves(c.Mode) {
				return false
			}
			old = old || n.main != nil
		}
	}
	return old
}
