package span

import (
	"errors"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// MaxKeys is the most that one snapshot may read.
const MaxKeys = 1024

// maxRounds ends a snapshot whose nodes keep disagreeing, however much time it has left.
const maxRounds = 32

// ErrUnsettled is why such a snapshot is refused.
var ErrUnsettled = errors.New("the nodes did not show the snapshot's keys at one position; a shard may be failing over, moving keys or bypassed, or its stream may not carry rows that keep changing")

// Ask is one key's read in a round.
type Ask struct {
	// Index is the key's place in the snapshot.
	Index  int
	Demand Demand
}

// Rounds plans the reads of one snapshot. The first round reads every key, and each later one those that do not fit the others.
//
// Rereads do not chase a row that is written often. A node that has been asked for a key at a position keeps the values that the
// feed replaces next. So once a key has been read again, it can be read at any later position, and no longer raises the common one.
type Rounds struct {
	// Spans has each key's latest, which the caller fills in for every Ask.
	Spans []Span

	keys     []keyState
	moves    []move
	round    int
	asks     []Ask
	overlaps overlaps
}

// keyState is how a key has been read.
type keyState struct {
	// provedIn is the round of its answer if that was Proved, and otherwise zero.
	provedIn int
	reread   bool
}

// move is a recent change of a shard's buckets, and the first round that showed it.
type move struct {
	shard keyspace.Shard
	log   Log
	epoch keyspace.Epoch
	round int
}

// Begin starts a snapshot, and returns its first round. That and every later round is valid until the next call.
func (r *Rounds) Begin(keys int) []Ask {
	r.Spans, r.keys = slices.Grow(r.Spans[:0], keys)[:keys], slices.Grow(r.keys[:0], keys)[:keys]
	clear(r.keys)
	r.moves, r.round, r.asks = r.moves[:0], 1, slices.Grow(r.asks[:0], keys)[:keys]
	for i := range r.asks {
		r.asks[i] = Ask{Index: i}
	}
	return r.asks
}

// Round counts the rounds so far.
func (r *Rounds) Round() int { return r.round }

// Next takes the spans of the last round, so long after the snapshot began. It returns the next round, which is empty if the answers are a snapshot.
func (r *Rounds) Next(elapsed time.Duration) ([]Ask, error) {
	r.overlaps, r.asks = r.overlaps[:0], r.asks[:0]
	usual := len(r.moves) == 0
	for i := range r.Spans {
		s := &r.Spans[i]
		r.overlaps.add(s)
		usual = usual && !s.Ahead && !s.followsMove(elapsed)
	}
	if usual && !slices.ContainsFunc(r.overlaps, func(o overlap) bool { return !o.holds() }) {
		return nil, nil // as judge would find of each key
	} else if len(r.overlaps) > 1 {
		r.noteMoves(elapsed)
	}
	for i := range r.Spans {
		if demand, fits := r.judge(i); !fits {
			r.asks = append(r.asks, Ask{i, demand})
		}
	}
	if len(r.asks) == 0 {
		return nil, nil
	} else if r.round == maxRounds {
		return nil, ErrUnsettled
	}
	r.round++
	for _, ask := range r.asks {
		r.keys[ask.Index] = keyState{reread: true}
		if ask.Demand.Proved {
			r.keys[ask.Index].provedIn = r.round
		}
	}
	return r.asks, nil
}

func (r *Rounds) noteMoves(elapsed time.Duration) {
	for i := range r.Spans {
		s := &r.Spans[i]
		known := func(m move) bool { return m.shard == s.Shard && m.log == s.Log && m.epoch >= s.Epoch }
		if s.followsMove(elapsed) && !slices.ContainsFunc(r.moves, known) {
			r.moves = append(r.moves, move{s.Shard, s.Log, s.Epoch, r.round})
		}
	}
}

// lastMoveBesides returns the last round that showed a move of any other shard, or zero.
func (r *Rounds) lastMoveBesides(shard keyspace.Shard) (round int) {
	for _, m := range r.moves {
		if m.shard != shard {
			round = max(round, m.round)
		}
	}
	return round
}

// judge reports whether a key's answer can stay, and otherwise what to ask for.
func (r *Rounds) judge(i int) (_ Demand, fits bool) {
	s := &r.Spans[i]
	o, moved := r.overlaps.of(s.Shard), r.lastMoveBesides(s.Shard)
	// If two rounds were not enough, any key that is not yet kept may be the next to change.
	short := !o.holds() && (s.Through < o.from || (r.round > 1 && !r.keys[i].reread))
	ahead := s.ahead() && len(r.Spans) > 1
	mayMissMove := moved != 0 && r.keys[i].provedIn <= moved
	switch {
	case o.mixed:
		// A new proof brings each node to the shard's present log.
		return Demand{Proved: true}, false
	case short || ahead || mayMissMove:
		return Demand{Log: o.log, At: o.from, Proved: moved != 0}, false
	}
	return Demand{}, true
}
