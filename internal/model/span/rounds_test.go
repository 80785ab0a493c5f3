package span

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

var log = Log{Timeline: 1, Run: 7}

func at(shard keyspace.Shard, from, through wal.LSN) Span {
	return Span{Shard: shard, Log: log, From: from, Through: through, Epoch: 1, Quiet: time.Minute}
}

func with(s Span, change func(*Span)) Span {
	change(&s)
	return s
}

func TestARoundAsksAgainForJustWhatDoesNotFit(t *testing.T) {
	position, proof := func(lsn wal.LSN) Demand { return Demand{Log: log, At: lsn} }, Demand{Proved: true}
	unheard := func(s *Span) { s.Log.Run = 0 }
	for name, c := range map[string]struct {
		spans   []Span
		elapsed time.Duration
		want    []Ask
	}{
		"spans that touch":          {spans: []Span{at(0, 10, 20), at(0, 20, 30)}},
		"shards have no order":      {spans: []Span{at(0, 10, 20), at(1, 50, 60)}},
		"a lone fill":               {spans: []Span{with(at(0, 21, 20), func(s *Span) { s.Ahead = true })}},
		"one falls short":           {spans: []Span{at(0, 10, 20), at(0, 22, 30), at(0, 2, 40)}, want: []Ask{{0, position(22)}}},
		"a fill is ahead":           {spans: []Span{with(at(0, 20, 20), func(s *Span) { s.Ahead = true }), at(0, 2, 20)}, want: []Ask{{0, position(20)}}},
		"two timelines":             {spans: []Span{at(0, 10, 20), with(at(0, 10, 20), func(s *Span) { s.Log.Timeline++ })}, want: []Ask{{0, proof}, {1, proof}}},
		"logs of no known run":      {spans: []Span{with(at(0, 10, 20), unheard), with(at(0, 10, 20), unheard)}, want: []Ask{{0, proof}, {1, proof}}},
		"a move, within one shard":  {spans: []Span{at(0, 10, 20), with(at(0, 10, 20), func(s *Span) { s.Quiet = 0 })}},
		"a move, for a slow answer": {spans: []Span{at(0, 10, 20), with(at(1, 10, 20), func(s *Span) { s.Quiet = 3 * time.Second })}, elapsed: time.Second, want: []Ask{{0, Demand{log, 10, true}}}},
	} {
		var r Rounds
		r.Begin(len(c.spans))
		copy(r.Spans, c.spans)
		if got, err := r.Next(c.elapsed); err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s: asks for %+v (%v), want %+v", name, got, err, c.want)
		}
	}
}

func TestEachNewMoveNeedsALaterProofOfTheOtherShards(t *testing.T) {
	moved := func(shard keyspace.Shard, epoch keyspace.Epoch) Span {
		return with(at(shard, 10, 20), func(s *Span) { s.Epoch, s.Quiet = epoch, 0 })
	}
	var r Rounds
	r.Begin(2)
	for round, step := range []struct {
		spans []Span
		want  []int
	}{
		{[]Span{at(0, 10, 20), moved(1, 2)}, []int{0}},
		{[]Span{moved(0, 3), moved(1, 2)}, []int{1}},
		{[]Span{moved(0, 3), moved(1, 2)}, nil},
	} {
		copy(r.Spans, step.spans)
		asks, _ := r.Next(0)
		if !slices.EqualFunc(asks, step.want, func(a Ask, index int) bool { return a.Index == index && a.Demand.Proved }) {
			t.Fatalf("after round %d it asks for %+v, want proofs of %v", round+1, asks, step.want)
		}
	}
}

func TestNodesThatNeverAgreeEndInARefusal(t *testing.T) {
	var r Rounds
	r.Begin(2)
	r.Spans[0], r.Spans[1] = at(0, 10, 20), at(0, 30, 40)
	for range maxRounds {
		if _, err := r.Next(0); errors.Is(err, ErrUnsettled) {
			return
		}
	}
	t.Error("the rounds go on")
}
