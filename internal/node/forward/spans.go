package forward

import (
	"context"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/span"
)

// ReadSpans is an edge.ForwardSpans.
func (f *Forwarder) ReadSpans(ctx context.Context, keys []string, sessionToken string, asks []span.Ask, behalf read.Behalf, answer func(int, cache.Answer)) {
	client, err := f.connect(ctx)
	if err != nil {
		for _, ask := range asks {
			answer(ask.Index, failed(err))
		}
		return
	}
	outcomes := make([]dispatch.Spanned, len(keys))
	client.ReadSpans(ctx, behalf, keys, sessionToken, asks, outcomes)
	for _, ask := range asks {
		o := &outcomes[ask.Index]
		a := cache.Answer{Status: cache.Found, Row: o.Row, Span: o.Span}
		if o.Err != nil {
			a = failed(o.Err)
		} else if o.Row == nil {
			a.Status = cache.Absent
		}
		a.Token = []byte(o.Token)
		answer(ask.Index, a)
	}
}
