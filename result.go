package freshet

import (
	"context"
	"fmt"

	"github.com/freshet/freshet/internal/client/decode"
	"github.com/freshet/freshet/internal/client/dispatch"
)

// Row is a row as a JSON object. It is nil if there is no such row.
type Row []byte

// Clone returns a copy that keeps the row's key and types for Decode, as a copy of its bytes does not.
func (r Row) Clone() Row { return dispatch.Clone(r) }

// Result is the outcome for one key of a multi-get.
type Result struct {
	Row Row
	Err error
}

// Decode unmarshals the outcome of a read into a new T, and returns nil for an absent row. It is
// made to wrap the read:
//
//	trip, err := freshet.Decode[Trip](session.Get(ctx, "trips:42"))
//
// A field takes the column named in its db tag, or else in its json tag, or else by its own name.
// Case and underscores do not count, so CurrentTripID takes current_trip_id. A field with no column
// is an error, unless it is tagged "-" or db:"name,optional". NULL leaves a field zero.
//
// Beyond what encoding/json takes, a numeric fits a Go number, a date or timestamp fits a time.Time
// (as UTC), and the Null types of database/sql work.
//
// Only a []byte takes a bytea, and it takes no text. A row's bytes do not say which of the two a
// string is, but a row from a read, and its Clone, carry their types. Bare bytes get those of the
// tables with such columns that this process has read. If that leaves a value in doubt, Decode fails.
func Decode[T any](row Row, err error) (*T, error) {
	if err != nil || row == nil {
		return nil, err
	}
	value := new(T)
	key, columns := dispatch.Label(row)
	if key == "" {
		columns = decode.Assume(row, dispatch.KnownTypes())
	}
	if err := decode.Typed(row, columns, value); err != nil {
		if key != "" {
			return nil, fmt.Errorf("freshet: decode %q into %T: %w", key, *value, err)
		}
		return nil, fmt.Errorf("freshet: decode a row into %T: %w", *value, err)
	}
	return value, nil
}

// Callback receives the outcome of an asynchronous read, which costs no goroutine switch and no
// allocation. It is called exactly once, possibly before the read's method returns. It runs on a
// goroutine of the client's, so it must not block, wait for another read, or close the client.
// The row is valid only until it returns; Row.Clone keeps it.
type Callback func(row Row, err error)

// ManyCallback is the Callback for keys[index]. Calls for different keys may be concurrent.
type ManyCallback func(index int, row Row, err error)

type (
	oneCallback  Callback
	manyCallback ManyCallback
)

func (f oneCallback) Receive(_ int, row []byte, err error)      { f(row, err) }
func (f manyCallback) Receive(index int, row []byte, err error) { f(index, row, err) }

func (c *Client) get(ctx context.Context, request dispatch.Request, key string) (Row, error) {
	if row, ok := c.keepLocally(ctx, request, key); ok {
		return row, nil
	}
	var result Result
	c.dispatcher.Wait(ctx, request, func(_ int, row []byte, err error) { result = Result{row, err} }, key)
	return result.Row, result.Err
}

func (c *Client) getMany(ctx context.Context, request dispatch.Request, keys []string) []Result {
	results := make([]Result, len(keys))
	rest := c.sift(keys, func(i int) (ok bool) {
		results[i].Row, ok = c.keepLocally(ctx, request, keys[i])
		return ok
	})
	c.dispatcher.Wait(ctx, request, func(i int, row []byte, err error) { results[rest.place(i)] = Result{row, err} }, rest.keys...)
	return results
}

func (c *Client) getAsync(ctx context.Context, request dispatch.Request, key string, done Callback) {
	if !c.lendLocally(ctx, request, key, 0, oneCallback(done)) {
		c.dispatcher.Submit(ctx, request, oneCallback(done), key)
	}
}

func (c *Client) getManyAsync(ctx context.Context, request dispatch.Request, keys []string, each ManyCallback) {
	rest := c.sift(keys, func(i int) bool { return c.lendLocally(ctx, request, keys[i], i, manyCallback(each)) })
	receiver := manyCallback(each)
	if rest.places != nil {
		receiver = func(i int, row Row, err error) { each(rest.place(i), row, err) }
	}
	if len(rest.keys) > 0 {
		c.dispatcher.Submit(ctx, request, receiver, rest.keys...)
	}
}
