package rollout

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/token"
)

// nodes are asked for their verdicts on one shard. Those that refuse or hang must not use up the time of a read that can do without them.
type nodes struct {
	// failure is why the last question that has ended got no verdict, if it got none.
	failure atomic.Pointer[error]
	open    atomic.Int64
}

var errNoVerdictYet = errors.New("the nodes have not answered yet")

// ask waits for a verdict that is needed, for up to half of the read's time. It waits less for another, and only if the last question had one.
// The question goes on regardless, so that a later read knows how it ended.
func (n *nodes) ask(ctx context.Context, needed bool, question func(context.Context) ([]token.Part, error)) ([]token.Part, error) {
	unanswered, failing := errNoVerdictYet, n.failure.Load()
	if failing != nil {
		unanswered = *failing
	}
	wait := spare(ctx, spread)
	switch {
	case needed:
	case failing == nil:
		wait /= 2
	case n.open.Load() > 0:
		return nil, unanswered
	default:
		wait = 0
	}
	var (
		kept []token.Part
		err  error
	)
	done := make(chan struct{})
	n.open.Add(1)
	go func() {
		defer close(done)
		defer n.open.Add(-1)
		if kept, err = question(context.WithoutCancel(ctx)); freshet.Retryable(err) || nodesAreGone(err) {
			n.failure.Store(new(err))
		} else {
			n.failure.Store(nil)
		}
	}()
	select {
	case <-done:
		return kept, err
	case <-time.After(wait):
		return nil, unanswered
	case <-ctx.Done():
		return nil, errNoVerdictYet
	}
}

// probe reads strictly with just some parts, and returns the next token's. Unlike the session's own read, it does not put that ahead of the replicas.
func (r *Rollout) probe(ctx context.Context, key string, parts []token.Part) ([]token.Part, error) {
	_, kept, err := r.probeRow(ctx, key, parts)
	return kept, err
}

func (r *Rollout) probeRow(ctx context.Context, key string, parts []token.Part) (freshet.Row, []token.Part, error) {
	probe, err := r.client.ResumeSession(string(token.Append(nil, parts)))
	if err != nil {
		return nil, nil, err
	}
	row, err := probe.GetStrict(ctx, key)
	kept, _ := token.Parse(nil, []byte(probe.Token())) // A session's own token is well formed.
	return row, kept, err
}
