package freshet

import (
	"context"
	"fmt"

	"github.com/freshet/freshet/internal/client/decode"
	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/model/column"
)

// Row is a row as a JSON object. It is nil if there is no such row.
// For a look-up that is declared with "by", it is a JSON array of such objects, and never nil.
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
// (as UTC), and pgtype.Interval and the Null types of database/sql work. A float8 with a fraction takes the nearest float32.
// These are errors: an integer that a float would round, a numeric that a float32 holds less well than
// a float64, a number that would become zero, and an array of another length.
// Use json.RawMessage to keep a JSON column as it is.
//
// Only a []byte takes a bytea, and it takes no text. A row's bytes do not say which of the two a
// string is, but a row from a read, and its Clone, carry their types. Bare bytes have types only while this process remembers
// reading those very bytes, which is for tens of thousands of other rows. Without types, Decode fails for a value
// that may be base64. So keep a row by Clone, and use json.Unmarshal for one that another process has read.
//
// An interface, or a type with UnmarshalJSON, gets its column as the row has it: a bytea in base64, and null too.
// An interface gets a number as a json.Number.
// A struct that is a sql.Scanner gets the JSON of an object or array, but no other type's Scan is called. If T itself has UnmarshalJSON, that
// is given the whole row, unchecked, unless its db tags name other columns than its json tags.
//
// Inside a JSON or composite column, fields go by their json tags, unless the db tags fit more of the members or
// name a composite's member. A field with no member stays zero.
func Decode[T any](row Row, err error) (*T, error) {
	if err != nil || row == nil {
		return nil, err
	}
	value := new(T)
	key, columns := typesOf(row)
	if err := decode.Typed(row, columns, value); err != nil {
		return nil, undecoded[T](key, err)
	}
	return value, nil
}

// DecodeList is Decode for a look-up whose value is a list. It keeps the rows' order.
//
//	trips, err := freshet.DecodeList[Trip](session.Get(ctx, "last_trips:7"))
func DecodeList[T any](list Row, err error) ([]T, error) {
	if err != nil || list == nil {
		return nil, err
	}
	key, columns := typesOf(list)
	rows, err := decode.Rows(list)
	if err != nil {
		return nil, undecoded[[]T](key, err)
	}
	values := make([]T, len(rows))
	for i, row := range rows {
		if err := decode.Typed(row, columns, &values[i]); err != nil {
			return nil, undecoded[[]T](key, fmt.Errorf("row %d: %w", i+1, err))
		}
	}
	return values, nil
}

// typesOf also returns the row's key, which a bare copy lacks.
func typesOf(row Row) (key string, columns column.Type) {
	if key, columns = dispatch.Label(row); key == "" {
		columns = dispatch.Recall(row)
	}
	return key, columns
}

func undecoded[T any](key string, err error) error {
	var target T
	if key == "" {
		return fmt.Errorf("freshet: decode a row into %T: %w", target, err)
	}
	return fmt.Errorf("freshet: decode %q into %T: %w", key, target, err)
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
	if row, ok := c.keepLocally(ctx, c.local, request, key); ok {
		return row, nil
	}
	var result Result
	c.dispatcher.Wait(ctx, request, func(_ int, row []byte, err error) { result = Result{row, err} }, key)
	return result.Row, result.Err
}

func (c *Client) getMany(ctx context.Context, request dispatch.Request, keys []string) []Result {
	results := make([]Result, len(keys))
	rest := c.sift(keys, func(from localSource, i int) (ok bool) {
		results[i].Row, ok = c.keepLocally(ctx, from, request, keys[i])
		return ok
	})
	c.dispatcher.Wait(ctx, request, func(i int, row []byte, err error) { results[rest.place(i)] = Result{row, err} }, rest.keys...)
	return results
}

func (c *Client) getAsync(ctx context.Context, request dispatch.Request, key string, done Callback) {
	if !c.lendLocally(ctx, c.local, request, key, 0, oneCallback(done)) {
		c.dispatcher.Submit(ctx, request, oneCallback(done), key)
	}
}

func (c *Client) getManyAsync(ctx context.Context, request dispatch.Request, keys []string, each ManyCallback) {
	rest := c.sift(keys, func(from localSource, i int) bool {
		return c.lendLocally(ctx, from, request, keys[i], i, manyCallback(each))
	})
	receiver := manyCallback(each)
	if rest.places != nil {
		receiver = func(i int, row Row, err error) { each(rest.place(i), row, err) }
	}
	if len(rest.keys) > 0 {
		c.dispatcher.Submit(ctx, request, receiver, rest.keys...)
	}
}
