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

func (r read[Answer]) serve(ctx context.Context) (answer Answer, err error) {
	session, least, share := freshet.SessionFrom(ctx), threshold(ctx, r.key), r.share.now()
	if share >= least {
		return r.serveFromFreshet(ctx, session, r.share.justBegan())
	}
	// The session may have seen a row in Freshet that is too new for the query: see primary.go.
	switch held := tokenOf(session); {
	case r.primaries.show(held):
	case share >= Ready:
		// It is strict, since a process that is at 0 takes no note of its queries.
		return r.serveFromFreshet(ctx, session, true)
	default:
		// A share of 0 must turn Freshet off, even for a session that always sees something new.
		if err := r.primaries.await(ctx, held); err != nil {
			r.failed.Add(1)
			return answer, err
		}
	}
	r.fromQuery.Add(1)
	answer, err = r.queryFor(ctx, session, r.share.latelyReached(least))
	if err == nil && r.sampled() {
		// The copy is made here, since the caller may change the answer.
		r.shadow.start(ctx, r.sources(), compare.FieldsOf(answer))
	}
	return answer, err
}

func tokenOf(session *freshet.Session) string {
	if session == nil {
		return ""
	}
	return session.Token()
}

func (r read[Answer]) serveFromFreshet(ctx context.Context, session *freshet.Session, strict bool) (Answer, error) {
	before := tokenOf(session)
	answer, err := r.decode(r.get(ctx, session, strict))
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
	if unshown := r.primaries.await(ctx, before); unshown != nil {
		r.failed.Add(1)
		return answer, errors.Join(err, unshown)
	}
	r.fellBack.Add(1)
	return r.queryFor(ctx, session, true)
}

func (r read[Answer]) get(ctx context.Context, session *freshet.Session, strict bool) (row freshet.Row, err error) {
	switch {
	case session == nil:
		return r.client.Get(ctx, r.key)
	case strict:
		row, err = session.On(r.client).GetStrict(ctx, r.key)
	default:
		row, err = session.On(r.client).Get(ctx, r.key)
	}
	if written := token.WritesAsSeen(session.Token()); err == nil && written != "" {
		err = session.Add(written)
	}
	return row, err
}

// queryFor runs the query, and keeps the session, if there is one, from going back behind its answer.
func (r read[Answer]) queryFor(ctx context.Context, session *freshet.Session, wasOnFreshet bool) (Answer, error) {
	if session != nil && wasOnFreshet {
		ctx = withPrimary(ctx)
	}
	answer, err := r.run(ctx)
	switch {
	case err != nil || session == nil:
	case r.share.inUse():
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
