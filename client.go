package freshet

import (
	"context"
	"fmt"
	"strings"

	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/client/local"
	"github.com/freshet/freshet/internal/client/watch"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
)

// Client reads from a Freshet cluster. It is safe for concurrent use.
type Client struct {
	dispatcher *dispatch.Dispatcher
	watcher    *watch.Watcher
	// local is nil without Options.Local.
	local        *local.Reader
	observe      func(Observation)
	noting       *token.Noting
	cookieDomain string
	// shared is set only in the copy that Session.On makes, so that other sessions need no room for it.
	shared *token.Session
	// causal is likewise set only in the copy that Session.Causal makes.
	causal bool
}

// Connect returns a client within 0.2 s of the first node's answer, and an error if none answers or they are
// of different clusters. From then on the client reconnects by itself, to that cluster only, and ctx no longer matters.
func Connect(ctx context.Context, options Options) (*Client, error) {
	settings, err := options.dispatch()
	if err != nil {
		return nil, fmt.Errorf("freshet: connect: %w", err)
	}
	c := &Client{observe: options.Observe, noting: new(token.Noting), cookieDomain: strings.ToLower(strings.TrimPrefix(options.CookieDomain, "."))}
	if options.Local == "" {
		c.dispatcher, err = dispatch.Start(ctx, settings)
	} else {
		c.dispatcher, c.local, err = startLocally(ctx, settings)
	}
	if err != nil {
		return nil, fmt.Errorf("freshet: connect: %w", err)
	}
	c.watcher = watch.New(c.dispatcher)
	return c, nil
}

// Close ends waiting reads with ErrClosed, and closes all connections.
func (c *Client) Close() {
	c.watcher.Close()
	if c.local != nil {
		c.local.Close()
	}
	c.dispatcher.Close()
}

// Get returns a key's row, or nil if there is none. The answer reflects every write that was
// acknowledged more than 2 s before the call.
func (c *Client) Get(ctx context.Context, key string) (Row, error) {
	return c.get(ctx, dispatch.Request{Mode: read.Bounded}, key)
}

// GetStrict is like Get, but reflects every write acknowledged before the call. It waits for the
// node to hear from the database, which takes a few milliseconds.
// On a shard with no replica it is a query to PostgreSQL, and waits for a new connection to it.
func (c *Client) GetStrict(ctx context.Context, key string) (Row, error) {
	return c.get(ctx, dispatch.Request{Mode: read.Strict}, key)
}

// GetMany is Get for several keys at once, with a result for each, in order. The rows are not
// from one snapshot: see Session.Snapshot.
func (c *Client) GetMany(ctx context.Context, keys []string) []Result {
	return c.getMany(ctx, dispatch.Request{Mode: read.Bounded}, keys)
}

// GetAsync is Get for callers that do not want to wait. See Callback for the rules.
func (c *Client) GetAsync(ctx context.Context, key string, done Callback) {
	c.getAsync(ctx, dispatch.Request{Mode: read.Bounded}, key, done)
}

// GetManyAsync is GetMany for callers that do not want to wait. It does not keep the slice.
func (c *Client) GetManyAsync(ctx context.Context, keys []string, each ManyCallback) {
	c.getManyAsync(ctx, dispatch.Request{Mode: read.Bounded}, keys, each)
}
