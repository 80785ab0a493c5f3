package rollout

import (
	"context"
	"database/sql"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/client/compare"
	"github.com/freshet/freshet/internal/model/token"
)

// Get returns a key's row, or nil if there is none, from the application's query or from Freshet.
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

// read is one call of Get or List.
type read[Answer any] struct {
	*Rollout
	key    string
	query  func(context.Context) (Answer, error)
	decode func(freshet.Row, error) (Answer, error)
}

func (r read[Answer]) serve(ctx context.Context) (Answer, error) {
	session, least := freshet.SessionFrom(ctx), threshold(ctx, r.key)
	if r.share.reaches(least) || r.mustStay(session) {
		return r.serveFromFreshet(ctx, session)
	}
	r.fromQuery.Add(1)
	answer, err := r.queryFor(ctx, session, r.share.latelyReached(least))
	if err == nil && r.sampled() {
		// The copy is made here, since the caller may change the answer.
		r.shadow.start(ctx, r.sources(), compare.FieldsOf(answer))
	}
	return answer, err
}

// mustStay reports whether a session has seen a row in Freshet that is too new for the query to be sure of showing it:
//
//  1. A commit reaches the replicas, and Freshet answers with it.
//  2. The primary has yet to hear from them, so it still shows the row from before.
//
// A share of 0 overrides that, so that there is a way to turn Freshet off.
func (r *Rollout) mustStay(session *freshet.Session) bool {
	return session != nil && r.share.reaches(Ready) && token.HasRead(session.Token())
}

func (r read[Answer]) serveFromFreshet(ctx context.Context, session *freshet.Session) (Answer, error) {
	answer, err := r.decode(r.get(ctx, session))
	// A comparison would add to the queries of a database that may be in trouble.
	if (err == nil || isMistake(err)) && r.sampled() {
		r.shadow.start(ctx, r.sources(), nil)
	}
	if err == nil {
		r.fromFreshet.Add(1)
		return answer, nil
	}
	r.shadow.noteError(err)
	// A session is told of a lost write only once, so a fallback would hide it for good.
	if errors.Is(err, freshet.ErrWriteLost) || ctx.Err() != nil || !r.fallbacks.take() {
		r.failed.Add(1)
		return answer, err
	}
	defer r.fallbacks.release()
	r.fellBack.Add(1)
	return r.queryFor(ctx, session, true)
}

func (r read[Answer]) get(ctx context.Context, session *freshet.Session) (freshet.Row, error) {
	switch {
	case session == nil:
		return r.client.Get(ctx, r.key)
	case r.share.justBegan():
		return session.GetStrict(ctx, r.key)
	}
	return session.Get(ctx, r.key)
}

// queryFor runs the query, and keeps the session, if there is one, from going back behind its answer.
func (r read[Answer]) queryFor(ctx context.Context, session *freshet.Session, wasOnFreshet bool) (Answer, error) {
	if session != nil && wasOnFreshet {
		ctx = withPrimary(ctx)
	}
	answer, err := r.run(ctx)
	switch {
	case err != nil || session == nil:
	case r.share.reaches(Ready):
		err = session.Add(token.AfterDirectRead(session.Token(), time.Now()))
	default:
		// Mere shadowing must not slow the session's other reads.
		r.share.unnoted.Store(new(time.Now()))
	}
	return answer, err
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
