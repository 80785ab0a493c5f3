package rollout

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestOnlyTheFirstQueryWaitsForASilentPrimary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPrimaries([]Primary{func(ctx context.Context, _ string, _ ...any) error { <-ctx.Done(); return ctx.Err() }}, bound).shards[0]
		for i := range 3 {
			began := time.Now()
			if _, err := p.present(t.Context()); err == nil || i > 0 && time.Since(began) > lookInterval {
				t.Errorf("query %d got %v after %v", i, err, time.Since(began))
			}
			time.Sleep(2 * bound)
		}
	})
}

func TestAgeAloneTakesNoWitnessOutOfAToken(t *testing.T) {
	fake := freshettest.New(t)
	fake.Fail("trips:1", freshet.ErrRefused)
	r := &Rollout{client: fake.Client, primaries: newPrimaries([]Primary{nil}, bound)}
	r.share.set(Ready)
	p, now := r.primaries.shards[0], run{incarnation: token.IncarnationOf(1), end: wal.Position{Timeline: 1, LSN: 100}, flushed: 100}
	for _, age := range []time.Duration{time.Hour, 0} {
		now.at = time.Now().Add(-age)
		p.runs.add(now)
	}
	if r.outlasted(t.Context(), "trips:1", now.witness()) {
		t.Error("it left before the nodes had settled it")
	}
	if p.settled.Store(&now); !r.outlasted(t.Context(), "trips:1", now.witness()) {
		t.Error("it stays although they have")
	}
}

func TestAtZeroASessionDoesNotWaitForEverForNodesThatRefuse(t *testing.T) {
	s := &session{Rollout: &Rollout{primaries: newPrimaries([]Primary{nil}, bound)}}
	for _, c := range []struct {
		share float64
		age   time.Duration
		want  bool
	}{{0, -time.Hour, false}, {0, time.Hour, true}, {Ready, time.Hour, false}} {
		s.share.set(c.share)
		if s.givesUp(freshet.ErrRefused, run{began: time.Now().Add(-c.age)}) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

func TestAWitnessIsKnownAsOneThoughItsDatabaseHasNoName(t *testing.T) {
	part := run{incarnation: token.IncarnationOf(1), end: wal.Position{Timeline: 1}}.witness()
	if parsed, _ := token.Parse(nil, token.Append(nil, []token.Part{part})); !parsed[0].Queried() || parsed[0].NamesDatabase() {
		t.Errorf("%+v counts as a read from Freshet, or as another database's", parsed)
	}
}

func TestOnlyWithNoNodeDoesAWitnessOverstay(t *testing.T) {
	r := &Rollout{primaries: newPrimaries([]Primary{nil}, bound)}
	p, now := r.primaries.shards[0], run{incarnation: token.IncarnationOf(1), end: wal.Position{Timeline: 1, LSN: 100}, flushed: 100}
	for _, age := range []time.Duration{time.Hour, 0} {
		now.at = time.Now().Add(-age)
		p.runs.add(now)
	}
	for failure, want := range map[error]bool{freshet.ErrRefused: false, freshet.ErrUnavailable: true} {
		if p.nodes.failure.Store(&failure); r.overstayed(now.witness()) != want {
			t.Errorf("after %v, want %t", failure, want)
		}
	}
}

func TestAFailedQuestionAboutTheQuorumIsAskedAgain(t *testing.T) {
	failure := context.Canceled
	p := newPrimaries([]Primary{func(context.Context, string, ...any) error { return failure }}, bound).shards[0]
	for _, wantErr := range []bool{true, false} {
		if err := p.secure(t.Context(), time.Now(), 0); (err != nil) != wantErr {
			t.Errorf("got %v", err)
		}
		failure = nil
	}
}
