// Package forward lets a node read keys that other nodes hold, as their client.
//
// It uses the Go client's protocol, in which a node never forwards, so a read cannot go round in
// a circle. The remote read starts after the local one did, so the staleness bound carries over.
package forward

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
)

// Options says how to reach the cluster.
type Options struct {
	// Addr is any node's address, such as this node's own.
	Addr string
	// Topology, if set, has the nodes to ask if that one does not answer, as when it is stopping.
	Topology func() *placement.Map
	// Config has the read secrets and the authorities, which a reload may change.
	Config *config.Live
}

// Forwarder connects on first use, so a cluster whose clients route their own keys pays nothing
// for it. It is safe for concurrent use.
type Forwarder struct {
	options  dispatch.Options
	topology func() *placement.Map

	mu     sync.Mutex
	client *dispatch.Dispatcher
	closed bool
}

// New returns a forwarder, which must be closed.
func New(options Options) *Forwarder {
	return &Forwarder{topology: options.Topology, options: dispatch.Options{Seeds: []string{options.Addr}, Link: link.Options{Choices: options.choices}}}
}

// choices has every secret, since other nodes may not have the newest yet, or the oldest any more.
func (o Options) choices() (choices []link.Options) {
	cfg := o.Config.Load()
	for _, secret := range cfg.Auth.Read {
		choices = append(choices, link.Options{Password: secret.Reveal(), TLS: cfg.TLS})
	}
	if choices == nil {
		return []link.Options{{TLS: cfg.TLS}}
	}
	return choices
}

// Read is an edge.Forward.
func (f *Forwarder) Read(ctx context.Context, keys []string, sessionToken string, mode cache.Mode, behalf read.Behalf, reserve func(i, rowBytes int) bool) []cache.Answer {
	request := dispatch.Request{Mode: mode, Behalf: behalf}
	if mode != cache.Bounded {
		request.Session = new(token.Session)
		if err := request.Session.Add(sessionToken); err != nil {
			return slices.Repeat([]cache.Answer{{Status: cache.Invalid, Reason: err.Error()}}, len(keys))
		}
	}
	client, err := f.connect(ctx)
	if err != nil {
		return slices.Repeat([]cache.Answer{failed(err)}, len(keys))
	}
	answers := make([]cache.Answer, len(keys))
	var size atomic.Int64
	var missing sync.WaitGroup
	missing.Add(len(keys))
	client.Submit(ctx, request, dispatch.ReceiverFunc(func(i int, row []byte, err error) {
		defer missing.Done()
		switch {
		case err != nil:
			answers[i] = failed(err)
		case row == nil:
			answers[i].Status = cache.Absent
		case size.Add(int64(len(row))) > edge.MaxReplyBytes:
			answers[i] = edge.ReplyTooLarge
		case !reserve(i, len(row)):
			answers[i] = failed(dispatch.ErrOverloaded)
		default:
			answers[i] = cache.Answer{Status: cache.Found, Row: bytes.Clone(row)}
		}
	}), keys...)
	missing.Wait()
	if request.Session != nil {
		next := []byte(request.Session.Text())
		for i := range answers {
			answers[i].Token = next
		}
	}
	return answers
}

func failed(err error) cache.Answer {
	if errors.Is(err, dispatch.ErrWriteLost) {
		return cache.Answer{Status: cache.Lost, Reason: err.Error()}
	}
	if errors.Is(err, dispatch.ErrInvalid) {
		return cache.Answer{Status: cache.Invalid, Reason: err.Error()}
	}
	return cache.Answer{Status: cache.Refused, Reason: fmt.Sprintf("read from another node: %v", err)}
}

func (f *Forwarder) connect(ctx context.Context) (client *dispatch.Dispatcher, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil, dispatch.ErrClosed
	}
	if f.client == nil {
		f.client, err = dispatch.Start(ctx, f.options)
	}
	if err != nil && f.topology != nil {
		others := f.options
		others.Seeds = nil
		for _, node := range f.topology().Nodes {
			others.Seeds = append(others.Seeds, node.Addr)
		}
		f.client, err = dispatch.Start(ctx, others)
	}
	return f.client, err
}

// Close ends the reads in progress, and refuses further ones.
func (f *Forwarder) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.client != nil && !f.closed {
		f.client.Close()
	}
	f.closed = true
}
