package rollout

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/client/compare"
)

// GetOn returns a key's row, or nil if there is none, from the application's query or from Freshet. Pools are those of the key's shard.
// The query may report that there is none by nil, pgx.ErrNoRows or sql.ErrNoRows.
//
// The query is lent a read-only transaction, on a replica if one will do. With Options.Shards, that server is shown to have all that the session
// has written or seen, and every write that was acknowledged 2 s ago. If none is within 3 s, the error is freshet.ErrRefused. Only ctx limits the query itself.
//
// The query may be called more than once, also on another goroutine and after GetOn has returned. So it must use only the
// context and the transaction that it is given, and set no variable outside itself.
func GetOn[T, Tx any](ctx context.Context, r *Rollout, pools *Pools[Tx], key string, query func(context.Context, Tx) (*T, error)) (*T, error) {
	return serveOn(ctx, read[*T]{Rollout: r, key: key, decode: freshet.Decode[T]}, pools, query)
}

// ListOn is GetOn for a look-up whose value is a list. The query must sort as the look-up does, with ties in the primary key's order.
func ListOn[T, Tx any](ctx context.Context, r *Rollout, pools *Pools[Tx], key string, query func(context.Context, Tx) ([]T, error)) ([]T, error) {
	return serveOn(ctx, read[[]T]{Rollout: r, key: key, decode: freshet.DecodeList[T]}, pools, query)
}

var errUnlisted = errors.New("rollout: GetOn and ListOn need their pools to be in Options.Shards")

// lends reports whether the Rollout has Options.Shards.
func (r *Rollout) lends() bool { return len(r.lenders) > 0 }

func (r *Rollout) borrowFrom(shards []Shard) error {
	asks := make([]Primary, len(shards))
	for i, shard := range shards {
		if shard == nil || slices.Index(shards, shard) != i {
			return fmt.Errorf("rollout: Options.Shards needs pools of its own for shard %d", i)
		}
		asks[i] = func(ctx context.Context, sql string, into ...any) error {
			return shard.onPrimary(ctx, func(ask Primary) error { return ask(ctx, sql, into...) })
		}
	}
	r.primaries = newPrimaries(asks, bound)
	for i, p := range r.primaries.shards {
		p.together = shards[i].onPrimary
		r.lenders = append(r.lenders, &lender{pools: shards[i], primary: p})
	}
	return nil
}

func serveOn[Answer, Tx any](ctx context.Context, r read[Answer], pools *Pools[Tx], query func(context.Context, Tx) (Answer, error)) (Answer, error) {
	call := lentQuery[Answer, Tx]{r.Rollout, r.key, pools, query}
	if len(r.primaries.shards) == 0 {
		r.query = call.runUnchecked
		return r.serve(ctx)
	}
	shard := slices.IndexFunc(r.lenders, func(l *lender) bool { return l.pools == Shard(pools) })
	if shard < 0 {
		return r.fail(errUnlisted)
	}
	r.query = func(ctx context.Context) (Answer, error) { return call.run(ctx, r.lenders[shard]) }
	counted := func(count *atomic.Uint64) (Answer, error) {
		answer, err := r.query(ctx)
		if freshet.Retryable(err) || errors.Is(err, freshet.ErrWriteLost) {
			return r.fail(err)
		}
		count.Add(1)
		return answer, err
	}
	if r.share.now() >= threshold(ctx, r.key) {
		answer, err := r.decode(r.getForLending(ctx, r.key))
		return r.orFallBack(ctx, answer, err, func() (Answer, error) { return counted(&r.fellBack) })
	}
	answer, err := counted(&r.fromQuery)
	if err == nil && r.sampled() {
		r.shadow.start(ctx, r.sources(), compare.FieldsOf(answer))
	}
	return answer, err
}

// getForLending is an ordinary read from Freshet, since the session's token has the position of every lent query.
func (r *Rollout) getForLending(ctx context.Context, key string) (freshet.Row, error) {
	user := freshet.SessionFrom(ctx)
	if user == nil {
		return r.client.Get(ctx, key)
	}
	return user.On(r.client).Get(ctx, key)
}

// lentQuery is the query of one call of GetOn or ListOn.
type lentQuery[Answer, Tx any] struct {
	*Rollout
	key   string
	pools *Pools[Tx]
	query func(context.Context, Tx) (Answer, error)
}

// runUnchecked is for a Rollout that only compares. It uses the first pool that gives a transaction.
func (q lentQuery[Answer, Tx]) runUnchecked(ctx context.Context) (none Answer, err error) {
	var lent loan[Tx]
	for _, begin := range q.pools.inTurn() {
		if lent, err = begin(ctx); err == nil {
			defer lent.end(ctx, false)
			return q.query(ctx, lent.tx)
		}
	}
	return none, err
}

// retryInterval spaces a read's rounds of the pools.
const retryInterval = lookInterval / 2

// run offers the query to each pool in turn, until one leads to a server whose answer can stand.
func (q lentQuery[Answer, Tx]) run(ctx context.Context, shard *lender) (none Answer, _ error) {
	beside, stop := context.WithCancel(ctx)
	defer stop()
	v := q.newVetting(ctx, beside, shard, q.key)
	if err := v.checkOwner(ctx); err != nil {
		return none, refusal(shard, err)
	}
	for patience := time.After(settleTime); ; {
		var unfit unfitServer
		for i, begin := range q.pools.inTurn() {
			answer, err := q.try(ctx, v, begin, i < len(q.pools.replicas))
			if !errors.As(err, &unfit) {
				return answer, err
			}
		}
		select {
		case <-time.After(retryInterval):
		case <-patience:
			return none, refusal(shard, unfit.error)
		case <-ctx.Done():
			return none, errors.Join(ctx.Err(), refusal(shard, unfit.error))
		}
	}
}

func refusal(shard *lender, cause error) error {
	return fmt.Errorf("rollout: %w: no server of shard %d may answer: %w", freshet.ErrRefused, shard.primary.shard, cause)
}

// unfitServer is why one connection's server cannot answer a read. Another may, or the same one a moment later.
type unfitServer struct{ error }

var errSilent = errors.New("a pool gave no connection in time, or its server did not answer")

// unfitBy keeps the end of a loan from passing for the end of the caller's context.
func unfitBy(ctx, lending context.Context, cause error) error {
	if lending.Err() != nil && ctx.Err() == nil {
		cause = errSilent
	}
	return unfitServer{cause}
}

// try runs the query on one pool, and gives its answer only if that can stand.
func (q lentQuery[Answer, Tx]) try(ctx context.Context, v *vetting, begin pool[Tx], hasAlternative bool) (none Answer, _ error) {
	answer, server, err := q.borrow(ctx, v, begin, hasAlternative)
	if err != nil {
		return none, err
	}
	// This may ask the pools, so it must hold no connection.
	if err := v.conclude(ctx, server); err != nil {
		return none, err
	}
	return answer, nil
}

// borrow runs the query between two questions to its server.
func (q lentQuery[Answer, Tx]) borrow(ctx context.Context, v *vetting, begin pool[Tx], hasAlternative bool) (answer Answer, _ lentServer, _ error) {
	if hasAlternative {
		if err := v.learnBound(ctx); err != nil {
			return answer, nil, unfitServer{err}
		}
	}
	// A deadline would not do here, since database/sql ends a transaction with the context that began it.
	lending, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := spare(ctx, bound/2)
	if !hasAlternative {
		patience = max(patience, settleTime-time.Since(v.began))
	}
	silence := time.AfterFunc(patience, cancel)
	defer silence.Stop()
	lent, err := begin(lending)
	if err != nil {
		return answer, nil, unfitBy(ctx, lending, err)
	}
	var unfit error
	defer func() {
		silence.Reset(bound / 2)
		lent.end(lending, errors.Is(unfit, errDeposed) || errors.Is(unfit, errStranger))
	}()

	server, unfit := v.admit(lending, lent.ask, hasAlternative)
	silence.Stop()
	if unfit = errors.Join(unfit, lending.Err()); unfit != nil {
		return answer, nil, unfitBy(ctx, lending, unfit)
	}
	answer, err = q.query(ctx, lent.tx)
	if errors.Is(err, sql.ErrNoRows) {
		answer = *new(Answer)
	} else if err != nil {
		return answer, nil, err
	}
	if unfit = server.measure(ctx, lent.ask); unfit != nil {
		return answer, nil, unfitServer{unfit}
	}
	return answer, server, nil
}
