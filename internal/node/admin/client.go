package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

const (
	// callTimeout is longer than a node waits for etcd, so that its own error gets through.
	callTimeout   = 3 * time.Second
	maxReplyBytes = 64 << 20
	// settleTimeout covers the removal of a dead node, and then the wait for the others.
	settleTimeout = 15 * time.Second
	reloadTimeout = 2 * settleTimeout
	// markTimeout also covers a node's waits for silent members and nodes.
	markTimeout = 3 * callTimeout
)

// Client calls the API of a cluster.
type Client struct {
	// Addrs lists HTTP listeners as HOST:PORT. A call goes to the first that can serve it.
	Addrs []string
	// Secrets are tried in turn, since a node may not have the newest yet.
	Secrets config.Secrets
	// TLS is nil for plain HTTP.
	TLS *tls.Config

	patience time.Duration // in place of callTimeout
}

// Reply is what one node said, or why it did not.
type Reply[T any] struct {
	Node  placement.Node `json:"node"`
	Value *T             `json:"value,omitempty"`
	Error string         `json:"error,omitempty"`
}

// Status asks one node for the membership, and then every node for its status.
func (c Client) Status(ctx context.Context) ([]Reply[Status], error) {
	return askAll[Status](ctx, c, "/v1/status", func(placement.NodeID) bool { return true })
}

// Explain asks one node where a key lives, and then each holder what it would do with a read.
func (c Client) Explain(ctx context.Context, key string) (Explanation, []Reply[Explanation], error) {
	path := "/v1/explain?key=" + url.QueryEscape(key)
	first, err := call[Explanation](ctx, c, http.MethodGet, path, nil)
	if err != nil {
		return first, nil, err
	}
	holders, err := askAll[Explanation](ctx, c, path, func(id placement.NodeID) bool { return slices.Contains(first.Holders, id) })
	return first, holders, err
}

// Reload has one node load its file again.
func (c Client) Reload(ctx context.Context, publish cluster.Publish) (Reloaded, error) {
	c.Addrs, c.patience = c.Addrs[:1], reloadTimeout
	return call[Reloaded](ctx, c, http.MethodPost, fmt.Sprint("/v1/reload?publish=", publish), nil)
}

// Promoted names a shard's primary.
func (c Client) Promoted(ctx context.Context, shard keyspace.Shard, member string) error {
	return post(ctx, c, fmt.Sprintf("/v1/shards/%d/promoted", shard), promotedBody{Member: member})
}

// Moved announces that a shard has released or taken buckets.
func (c Client) Moved(ctx context.Context, shard keyspace.Shard) error {
	return post(ctx, c, fmt.Sprintf("/v1/shards/%d/moved", shard), struct{}{})
}

// MarkOut marks a member as out, or as in again. If that must wait for the nodes to follow an
// earlier change, it keeps asking for a while.
func (c Client) MarkOut(ctx context.Context, shard keyspace.Shard, member string, out bool) error {
	path := fmt.Sprintf("/v1/shards/%d/members/%s", shard, url.PathEscape(member))
	c.patience = markTimeout
	for began := time.Now(); ; {
		// The node waits a little before it refuses, which paces this loop.
		err := post(ctx, c, path, outBody{Out: &out})
		if _, early := errors.AsType[unsettledError](err); !early || time.Since(began) > settleTimeout {
			return err
		}
	}
}

// unsettledError is a node's report of cluster.ErrUnsettled.
type unsettledError string

func (e unsettledError) Error() string { return string(e) }

// SetBypass turns bypass on or off for tables and shards.
func (c Client) SetBypass(ctx context.Context, which cluster.Bypass, on bool) error {
	if !on {
		c.patience = settleTimeout // for the drop
	}
	return post(ctx, c, "/v1/bypass", bypassBody{Bypass: which, On: &on})
}

func askAll[T any](ctx context.Context, c Client, path string, include func(placement.NodeID) bool) ([]Reply[T], error) {
	first, err := call[Status](ctx, c, http.MethodGet, "/v1/status", nil)
	if err != nil {
		return nil, err
	}
	var replies []Reply[T]
	for _, node := range first.Nodes {
		if include(node.ID) {
			replies = append(replies, Reply[T]{Node: node.Node})
		}
	}
	var asking sync.WaitGroup
	for i := range replies {
		r, one := &replies[i], c
		// The node that answered may be reachable only the way it was, as through a tunnel.
		if r.Node.ID != first.Node || len(c.Addrs) > 1 {
			one.Addrs = []string{r.Node.HTTP}
		}
		asking.Go(func() {
			if value, err := call[T](ctx, one, http.MethodGet, path, nil); err != nil {
				r.Error = err.Error()
			} else {
				r.Value = &value
			}
		})
	}
	asking.Wait()
	return replies, nil
}

func post[Body any](ctx context.Context, c Client, path string, body Body) error {
	text, err := json.Marshal(body)
	if err != nil {
		return err
	}
	_, err = call[outcome](ctx, c, http.MethodPost, path, text)
	return err
}

// call moves on to the next node when one fails. Every request is safe to repeat.
func call[T any](ctx context.Context, c Client, method, path string, body []byte) (value T, err error) {
	var errs []error
	for _, addr := range c.Addrs {
		code, text, err := c.send(ctx, method, addr, path, body)
		for other := c; code == http.StatusUnauthorized && len(other.Secrets) > 1; {
			other.Secrets = other.Secrets[1:]
			code, text, err = other.send(ctx, method, addr, path, body)
		}
		if err == nil {
			err = decodeReply(code, text, &value)
		}
		if err == nil {
			return value, nil
		}
		errs = append(errs, fmt.Errorf("node at %s: %w", addr, err))
		if _, early := errors.AsType[unsettledError](err); early || code/100 == 4 {
			break // the others would say the same
		}
	}
	return value, errors.Join(errs...)
}

func decodeReply[T any](code int, text []byte, into *T) error {
	var refusal outcome
	switch {
	case code == http.StatusOK && json.Unmarshal(text, into) == nil:
		return nil
	case code == http.StatusUnauthorized:
		return errors.New("the secret is missing or wrong; set FRESHET_SECRET, or pass --config")
	case json.Unmarshal(text, &refusal) == nil && refusal.Error != "":
		if refusal.Unsettled {
			return unsettledError(refusal.Error)
		}
		return errors.New(refusal.Error)
	default:
		return fmt.Errorf("unexpected reply %d %.80q; is this a node's http address, with the right scheme?", code, bytes.TrimSpace(text))
	}
}

func (c Client) send(ctx context.Context, method, addr, path string, body []byte) (int, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(c.patience, callTimeout))
	defer cancel()
	scheme := "http://"
	if c.TLS != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+addr+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if secret := c.Secrets.First(); secret != "" {
		request.SetBasicAuth("freshet", secret.Reveal())
	}
	// A bare transport follows no redirect and uses no proxy, so the secret goes only to addr.
	response, err := (&http.Transport{TLSClientConfig: c.TLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, nil, fmt.Errorf("%w (is a node running, and is this its http address?)", err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	return response.StatusCode, text, err
}
