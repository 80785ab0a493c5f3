package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/freshet/freshet"
)

// absent is what the helpers return for a key that has no row.
const absent = ""

// redisError is an error reply.
type redisError string

func (e redisError) Error() string { return string(e) }

func isReply(err error, code string) bool {
	reply, ok := errors.AsType[redisError](err)
	return ok && strings.HasPrefix(string(reply), code)
}

// call sends one command on a connection of its own, and returns the strings in the reply.
func call(addr string, args ...string) ([]string, error) {
	reply := pipelined(addr, [][]string{args})[0]
	return reply.values, reply.err
}

// reader is any way to read a key, such as Client.Get or Session.GetStrict.
type reader func(ctx context.Context, key string) (freshet.Row, error)

// overRESP reads as a Redis client does that asks the given node first.
func overRESP(addr string) reader {
	return func(_ context.Context, key string) (freshet.Row, error) {
		values, err := call(addr, "GET", key)
		if isReply(err, "MOVED") {
			values, err = call(strings.Fields(err.Error())[2], "GET", key)
		}
		switch {
		case isReply(err, "ERR"):
			return nil, fmt.Errorf("%w: %w", freshet.ErrInvalid, err)
		case err != nil:
			return nil, fmt.Errorf("%w: %w", freshet.ErrRefused, err)
		}
		return freshet.Row(values[0]), nil
	}
}

// readers returns the Go client and each running node, so that both holders of a key are asked.
func (c *tier) readers() []reader {
	readers := []reader{c.client.Get}
	for _, n := range c.nodes {
		if n.Alive() && !n.Paused() {
			readers = append(readers, overRESP(n.addr))
		}
	}
	return readers
}

// answer retries a read for as long as the error says to.
func (c *tier) answer(read reader, key string) (row freshet.Row, err error) {
	c.Helper()
	eventually(c.T, func() error {
		row, err = read(c.Context(), key)
		return complain(!freshet.Retryable(err), "%s: %v", key, err)
	})
	return row, err
}

// reads fails unless the first answer is the wanted row.
func (c *tier) reads(read reader, key, want string) {
	c.Helper()
	if row, err := c.answer(read, key); err != nil || string(row) != want {
		c.Fatalf("%s: got %.300s (%v), want %.300s", key, row, err, want)
	}
}

// follows is called after a write. It waits until every reader returns the wanted row, and fails
// if one returns anything else once the bound has passed.
func (c *tier) follows(key, want string) {
	c.Helper()
	c.settles(key, want, func(row freshet.Row, err error) bool { return err == nil && string(row) == want })
}

// rejects is like follows, for a key that can no longer be served, with an error that has a hint.
func (c *tier) rejects(key, hint string) {
	c.Helper()
	c.settles(key, "an error about "+hint, func(_ freshet.Row, err error) bool {
		return errors.Is(err, freshet.ErrInvalid) && strings.Contains(err.Error(), hint)
	})
}

func (c *tier) settles(key, want string, right func(freshet.Row, error) bool) {
	c.Helper()
	due := time.Now().Add(bound)
	for _, read := range c.readers() {
		eventually(c.T, func() error {
			late := time.Now().After(due)
			row, err := read(c.Context(), key)
			if right(row, err) {
				return nil
			}
			wrong := fmt.Errorf("%s: got %.300s (%v), want %.300s", key, row, fmt.Sprint(err), want)
			if late && err == nil {
				c.Fatalf("past the bound, %v", wrong)
			}
			return wrong
		})
	}
}

// neverStale is called after a write that the tier may be unable to show. Once the bound has
// passed, every reader must return the wanted row or a retryable error.
func (c *tier) neverStale(key, want string) {
	c.Helper()
	time.Sleep(bound)
	for _, read := range c.readers() {
		if row, err := read(c.Context(), key); !freshet.Retryable(err) && (err != nil || string(row) != want) {
			c.Fatalf("%s: got %.300s (%v), want %.300s or a refusal", key, row, err, want)
		}
	}
}
