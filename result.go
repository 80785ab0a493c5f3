package freshet

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"github.com/freshet/freshet/internal/client/dispatch"
)

// Row is a row as a JSON object. It is nil if there is no such row.
type Row []byte

// Result is the outcome for one key of a multi-get.
type Result struct {
	Row Row
	Err error
}

// Decode unmarshals the outcome of a read into a new T, and returns nil for an absent row. It is
// made to wrap the read:
//
//	trip, err := freshet.Decode[Trip](session.Get(ctx, "trips:42"))
func Decode[T any](row Row, err error) (*T, error) {
	if err != nil || row == nil {
		return nil, err
	}
	value := new(T)
	decoder := json.NewDecoder(bytes.NewReader(row))
	// Where T leaves the type open, a float64 would round bigints.
	decoder.UseNumber()
	if err := decoder.Decode(value); err != nil {
		return nil, fmt.Errorf("freshet: decode row: %w", err)
	}
	return value, nil
}

// Callback receives the outcome of an asynchronous read, which costs no goroutine switch and no
// allocation. It is called exactly once, possibly before the read's method returns. It runs on a
// goroutine of the client's, so it must not block, wait for another read, or close the client.
// The row is valid only until it returns.
type Callback func(row Row, err error)

// ManyCallback is the Callback for keys[index]. Calls for different keys may be concurrent.
type ManyCallback func(index int, row Row, err error)

type (
	oneCallback  Callback
	manyCallback ManyCallback
)

func (f oneCallback) Receive(_ int, row []byte, err error)      { f(row, err) }
func (f manyCallback) Receive(index int, row []byte, err error) { f(index, row, err) }

func (c *Client) get(ctx context.Context, request dispatch.Request, key string) (row Row, err error) {
	c.dispatcher.Wait(ctx, request, func(_ int, got []byte, failure error) { row, err = got, failure }, key)
	return row, err
}

func (c *Client) getMany(ctx context.Context, request dispatch.Request, keys []string) []Result {
	results := make([]Result, len(keys))
	c.dispatcher.Wait(ctx, request, func(i int, row []byte, err error) { results[i] = Result{row, err} }, keys...)
	return results
}
