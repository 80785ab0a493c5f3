package rollout

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/client/compare"
	"github.com/freshet/freshet/internal/model/token"
)

// Get is [GetOn] for a query that takes its own connection. It needs Options.Primaries, and cannot see which server answers. So it keeps
// a session's promises only while that session's queries reach one replica, and no pool leads to two primaries.
//
// It returns a key's row, or nil if there is none, from the application's query or from Freshet.
// The query may report that there is none by nil, pgx.ErrNoRows or sql.ErrNoRows.
//
// A comparison may call the query again, on another goroutine and after Get has returned. So the query must use
// the context that it is given, and a pool rather than the request's connection or transaction, and set no variable outside itself.
func Get[T any](ctx context.Context, r *Rollout, key string, query func(context.Context) (*T, error)) (*T, error) {
	return read[*T]{r, key, query, freshet.Decode[T]}.serve(ctx)
}

// List is Get for a look-up whose value is a list. The query must sort as the look-up does, with ties in the primary key's order.
func List[T any](ctx context.Context, r *Rollout, key string, query func(context.Context) ([]T, error)) ([]T, error) {
	return read[[]T]{r, key, query, freshet.DecodeList[T]}.serve(ctx)
}

var errNeedsPrimaries = errors.New("rollout: Get and List need Options.Primaries; with Options.Shards, call GetOn and ListOn")

// read is one call of Get, List, GetOn or ListOn.
type read[Answer any] struct {
	*Rollout
	key    string
	query  func(context.Context) (Answer, error)
	decode func(freshet.Row, error) (Answer, error)
}

func (r read[Answer]) serve(ctx context.Context) (answer Answer, err error) {
	if r.lends() {
		return r.fail(errNeedsPrimaries)
	}
	s, least, share := r.sessionOf(ctx), threshold(ctx, r.key), r.share.now()
	if share >= least {
		held := s.mayMove(ctx, r.key)
		if held == nil {
			return r.serveFromFreshet(ctx, s, r.share.justBegan())
		}
		if !r.fallbacks.take() {
			return r.fail(fmt.Errorf("%w: %w", held, freshet.ErrRefused))
		}
		defer r.fallbacks.release()
	}
	if s == nil {
		r.fromQuery.Add(1)
		answer, err = r.run(ctx)
	} else {
		parts := r.primaries.own(ctx, s.held.Text)
		// The session may have seen a row in Freshet that is too new for the query: see lookout.go.
		if share >= Ready && slices.ContainsFunc(parts, r.primaries.unshown) && s.mayMove(ctx, r.key) == nil {
			// It is strict, since a process that is at 0 takes no note of its queries.
			return r.serveFromFreshet(ctx, s, true)
		}
		answer, err = r.serveFromQuery(ctx, s, parts, r.share.latelyReached(least))
	}
	if err == nil && r.sampled() {
		// The copy is made here, since the caller may change the answer.
		r.shadow.start(ctx, r.sources(), compare.FieldsOf(answer))
	}
	return answer, err
}

func (r read[Answer]) serveFromFreshet(ctx context.Context, s *session, strict bool) (Answer, error) {
	answer, err := r.decode(r.get(ctx, s, strict))
	return r.orFallBack(ctx, answer, err, func() (Answer, error) {
		if s == nil {
			r.fellBack.Add(1)
			return r.run(withChoice(ctx, &choice{primary: true})) // A replica may be later than the bound.
		}
		return r.fallBack(ctx, s, err)
	})
}

// orFallBack counts and gives the outcome of a read from Freshet, or that of a fallback if it has failed and one is allowed.
func (r read[Answer]) orFallBack(ctx context.Context, answer Answer, err error, fallBack func() (Answer, error)) (Answer, error) {
	// A comparison would add to the queries of a database that may be in trouble.
	if (err == nil || isMistake(err)) && r.sampled() {
		r.shadow.start(ctx, r.sources(), nil)
	}
	if err == nil {
		if r.fromFreshet.Add(1)%servedEvery == 1 {
			r.served.Store(new(r.key))
		}
		return answer, nil
	}
	r.shadow.noteError(err)
	// A session is told of a lost write only once, so a fallback would hide it for good.
	if errors.Is(err, freshet.ErrWriteLost) || ctx.Err() != nil || !r.fallbacks.take() {
		return r.fail(err)
	}
	defer r.fallbacks.release()
	return fallBack()
}

func (r read[Answer]) fail(err error) (none Answer, _ error) {
	r.failed.Add(1)
	return none, err
}

func (r read[Answer]) get(ctx context.Context, s *session, strict bool) (freshet.Row, error) {
	if s == nil {
		return r.client.Get(ctx, r.key)
	}
	// This comes first, so that no other read of the session finds a part gone and no note in its place.
	if s.note(token.FromCache); s.unsecured {
		s.note(token.FromReplica)
	}
	if strict || s.leavesReplica() {
		return s.reader.GetStrict(ctx, r.key)
	}
	return s.reader.Get(ctx, r.key)
}

func (r read[Answer]) fallBack(ctx context.Context, s *session, failure error) (Answer, error) {
	asking, stop := context.WithCancel(ctx)
	defer stop()
	nodes := r.settle(asking, r.key, r.primaries.own(ctx, s.held.Text))
	if unshown := nodes.await(ctx, r.primaries); unshown != nil {
		return r.fail(errors.Join(failure, unshown))
	}
	return r.checkedQuery(ctx, s, true, nodes, &r.fellBack)
}

func (r read[Answer]) serveFromQuery(ctx context.Context, s *session, parts []token.Part, movedBack bool) (Answer, error) {
	ahead := movedBack || s.past == token.Unknown || s.justLeftFreshet() || slices.ContainsFunc(parts, s.recent)
	asking, stop := context.WithCancel(ctx)
	defer stop()
	nodes := r.settle(asking, r.key, parts)
	if unshown := nodes.await(ctx, r.primaries); unshown != nil {
		return r.fail(unshown)
	}
	return r.checkedQuery(ctx, s, ahead, nodes, &r.fromQuery)
}

// checkedQuery gives the query's outcome, and counts that, unless what the session wrote or saw may have been lost.
func (r read[Answer]) checkedQuery(ctx context.Context, s *session, ahead bool, nodes *settling, count *atomic.Uint64) (answer Answer, err error) {
	s.isAnswer = func(row freshet.Row) bool {
		cached, failure := fieldsOf(r.decode(row, nil))
		return failure == nil && cached.Whole() && compare.Equal(compare.FieldsOf(answer), cached)
	}
	doubt := s.witnessed(ctx, r.key, func(strayReplicas bool) error {
		answer, err = r.queryFor(ctx, s, ahead || strayReplicas)
		return err
	})
	if err == nil && doubt != nil {
		return r.fail(doubt)
	}
	if count.Add(1); err == nil {
		settled, _ := nodes.done()
		s.drop(settled)
		s.advance()
	}
	return answer, err
}

// queryFor runs the query, and keeps the session from going back behind its answer. Ahead says that the replicas may be behind the session.
func (r read[Answer]) queryFor(ctx context.Context, s *session, ahead bool) (Answer, error) {
	caughtUp := !ahead && s.caughtUp()
	var behind error
	if !caughtUp {
		behind = s.awaitPrimary(ctx, r.key)
	}
	server := &choice{primary: ahead && behind == nil}
	answer, err := r.run(withChoice(ctx, server))
	heeded := server.heeded.Load()
	if caughtUp && !heeded && err == nil && !s.notes[token.FromReplica].IsZero() {
		return r.queryFor(ctx, s, true) // Only now is it known to read the primary, which may not have shown all that a replica has.
	}
	if s.onReplica, s.behind = !server.primary && heeded, nil; !heeded {
		s.behind = behind
	}
	if s.onReplica && !caughtUp {
		// Each answer of the primary can put the session ahead again. It goes back to the replicas once they have kept up with it for a while.
		replicas, failure := fieldsOf(answer, err)
		answer, err = r.run(withChoice(ctx, &choice{primary: true}))
		differ := failure != nil || !replicas.Whole() || !compare.Equal(replicas, compare.FieldsOf(answer))
		if s.onReplica, ahead = false, ahead || differ; differ && behind != nil && err == nil {
			var none Answer
			return none, behind
		}
	}
	if err != nil {
		return answer, err
	}
	// An unknown past needs no note until the session is to return to the replicas.
	// A query that does not ask has read the primary, and the session's next one may not.
	if ahead && (s.past != token.Unknown || heeded) || !heeded && s.needsNote() {
		s.note(token.FromPrimary)
	}
	if s.onReplica && (s.past == token.Noted || r.share.inUse()) {
		s.note(token.FromReplica)
	}
	// Mere shadowing must not slow the session's other reads.
	if !r.share.inUse() {
		return answer, nil
	}
	return answer, s.reader.Add(token.AfterDirectRead(s.reader.Token(), time.Now()))
}

func (r read[Answer]) run(ctx context.Context) (Answer, error) {
	answer, err := r.query(ctx)
	if errors.Is(err, sql.ErrNoRows) {
		var none Answer
		return none, nil
	}
	return answer, err
}

func (r *Rollout) sampled() bool { return rand.Float64() < math.Float64frombits(r.sample.Load()) }

// sources reads with no session, so that a comparison neither moves the user's token nor takes its report of a lost write.
func (r read[Answer]) sources() sources {
	return sources{
		key:     r.key,
		query:   func(ctx context.Context) (compare.Fields, error) { return fieldsOf(r.run(ctx)) },
		freshet: func(ctx context.Context) (compare.Fields, error) { return fieldsOf(r.decode(r.client.Get(ctx, r.key))) },
	}
}

func fieldsOf[Answer any](answer Answer, err error) (compare.Fields, error) {
	if err != nil {
		return nil, err
	}
	return compare.FieldsOf(answer), nil
}

// isMistake reports whether a read from Freshet has failed for its key, table or Go type, and so would fail again.
func isMistake(err error) bool {
	for _, passing := range []error{freshet.ErrWriteLost, freshet.ErrClosed, context.Canceled, context.DeadlineExceeded} {
		if errors.Is(err, passing) {
			return false
		}
	}
	return !freshet.Retryable(err)
}
