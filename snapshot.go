package freshet

import (
	"context"
	"time"

	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/client/local"
	"github.com/freshet/freshet/internal/model/span"
)

// Snapshot returns the rows of up to 1,024 keys, in order, with nil for each that has none. It shows each shard
// at one position in its log, and so never half of a transaction. Its reads are causal: see Session.Causal.
// It fails as a whole. While a shard's changes reach the nodes late, it is refused sooner than GetMany would be.
func (s *Session) Snapshot(ctx context.Context, keys ...string) ([]Row, error) {
	c, rows := s.client, make([]Row, len(keys))
	var nearby dispatch.Nearby
	if c.local != nil && ctx.Err() == nil {
		nearby = func(token string, asks []span.Ask, into []dispatch.Spanned) []span.Ask {
			return c.spanLocally(ctx, keys, token, asks, into)
		}
	}
	s.noting().Note(s.tokens())
	if err := c.dispatcher.Snapshot(ctx, s.tokens(), keys, nearby, func(i int, row []byte) { rows[i] = row }); err != nil {
		return nil, err
	}
	return rows, nil
}

// spanLocally is a dispatch.Nearby that reads the memory of the machine's own node.
func (c *Client) spanLocally(ctx context.Context, keys []string, token string, asks []span.Ask, into []dispatch.Spanned) []span.Ask {
	rest := asks[:0]
	c.local.Offer(keys, func(from *local.Batch, i int) {
		var start time.Time
		if c.observe != nil {
			start = time.Now()
		}
		var ok bool
		a := &into[i]
		if a.Row, a.Token, ok = from.ReadSpan(keys[i], token, &a.Span); !ok {
			rest = append(rest, asks[i])
		} else if c.observe != nil {
			c.observe(Observation{Context: ctx, Key: keys[i], Took: time.Since(start)})
		}
	})
	return rest
}
