package record

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/test/audit/history"
)

// request is one call. Several keys make it a multi-get.
type request struct {
	keys      []string
	strict    bool
	inSession bool
	token     string
}

type reply struct {
	row   []byte
	fresh time.Duration
	err   error
}

func (r reply) same(other reply) bool {
	if r.err != nil && other.err != nil {
		return r.err.Error() == other.err.Error()
	}
	return r.err == nil && other.err == nil && bytes.Equal(r.row, other.row)
}

// client is one way to read. It returns a reply for each key, and the session's next token.
type client interface {
	read(ctx context.Context, q request) (replies []reply, token string)
	classify(err error) history.Outcome
	fmt.Stringer
}

type goClient struct {
	*freshet.Client
	name string
}

// tookKey has a read's context carry an *atomic.Int64, for the time that a Go client had the read
// before it failed. The recorder's own times include its waits for a processor.
type tookKey struct{}

func connectGo(ctx context.Context, name string, options freshet.Options) (goClient, error) {
	options.Observe = func(o freshet.Observation) {
		if took, ok := o.Context.Value(tookKey{}).(*atomic.Int64); ok && o.Err != nil {
			took.Store(int64(o.Took))
		}
	}
	c, err := freshet.Connect(ctx, options)
	return goClient{c, name}, err
}

func (c goClient) String() string { return c.name }

func (c goClient) read(ctx context.Context, q request) ([]reply, string) {
	session, err := c.ResumeSession(q.token)
	if err != nil {
		return failAll(q, err), q.token
	}
	return c.readIn(ctx, session, q), session.Token()
}

func (c goClient) readIn(ctx context.Context, session *freshet.Session, q request) []reply {
	var reader interface {
		Get(context.Context, string) (freshet.Row, error)
		GetStrict(context.Context, string) (freshet.Row, error)
		GetMany(context.Context, []string) []freshet.Result
	} = c.Client
	if q.inSession {
		reader = session
	}
	replies := make([]reply, len(q.keys))
	switch {
	case q.strict:
		replies[0].row, replies[0].err = reader.GetStrict(ctx, q.keys[0])
	case len(q.keys) == 1:
		replies[0].row, replies[0].err = reader.Get(ctx, q.keys[0])
	default:
		for i, result := range reader.GetMany(ctx, q.keys) {
			replies[i] = reply{row: result.Row, err: result.Err}
		}
	}
	return replies
}

func (goClient) classify(err error) history.Outcome {
	switch {
	case errors.Is(err, freshet.ErrWriteLost):
		return history.Lost
	case freshet.Retryable(err):
		return history.Refused
	default:
		return history.Broken
	}
}

// redisClient is a stock cluster client, or a plain one that stays with a node however sick it is.
type redisClient struct {
	redis.UniversalClient
	name string
	// manyInOneCall says that the nodes have get_many and join.
	manyInOneCall bool
}

func (c redisClient) String() string { return c.name }

func (c redisClient) read(ctx context.Context, q request) ([]reply, string) {
	switch {
	case q.inSession && len(q.keys)%2 == 0 && c.manyInOneCall:
		return c.callMany(ctx, q)
	case q.inSession || q.strict:
		return c.call(ctx, q)
	case len(q.keys) == 1:
		row, err := c.Get(ctx, q.keys[0]).Bytes()
		if errors.Is(err, redis.Nil) {
			err = nil
		}
		return []reply{{row: row, err: err}}, ""
	}
	values, err := c.MGet(ctx, q.keys...).Result()
	if err != nil {
		return failAll(q, err), ""
	}
	replies := make([]reply, len(q.keys))
	for i := range replies {
		switch value := values[i].(type) {
		case string:
			replies[i].row = []byte(value)
		case error:
			replies[i].err = value
		}
	}
	return replies, ""
}

// call reads each key with the same token, and joins those that come back, as a pipeline would.
func (c redisClient) call(ctx context.Context, q request) ([]reply, string) {
	function := "get"
	if q.strict {
		function = "get_strict"
	}
	replies := make([]reply, len(q.keys))
	var tokens []string
	for i, key := range q.keys {
		pair, err := c.FCallRO(ctx, function, []string{key}, q.token).Slice()
		if replies[i].err = err; err != nil {
			if token, lost := tokenAfterLoss(err); lost {
				tokens = append(tokens, token)
			}
			continue
		}
		if row, found := pair[0].(string); found {
			replies[i].row = []byte(row)
		}
		tokens = append(tokens, fmt.Sprint(pair[1]))
	}
	if tokens == nil {
		return replies, q.token
	}
	if len(tokens) > 1 && c.manyInOneCall {
		if short, err := c.FCallRO(ctx, "join", nil, arguments(tokens)...).Text(); err == nil {
			return replies, short
		} else if c.classify(err) == history.Broken {
			return failAll(q, err), q.token
		}
	}
	return replies, strings.Join(tokens, ",")
}

// callMany reads all keys with one call, which gives one token.
func (c redisClient) callMany(ctx context.Context, q request) ([]reply, string) {
	values, err := c.FCallRO(ctx, "get_many", nil, arguments(append([]string{q.token}, q.keys...))...).Slice()
	if err != nil {
		if token, lost := tokenAfterLoss(err); lost {
			return failAll(q, err), token
		}
		return failAll(q, err), q.token
	}
	replies := make([]reply, len(q.keys))
	for i := range replies {
		row, _ := values[i].(string)
		replies[i].row = []byte(row)
	}
	return replies, fmt.Sprint(values[len(q.keys)])
}

func arguments(texts []string) (args []any) {
	for _, text := range texts {
		args = append(args, text)
	}
	return args
}

func tokenAfterLoss(err error) (token string, lost bool) {
	rest, lost := strings.CutPrefix(err.Error(), "LOST token=")
	token, _, _ = strings.Cut(rest, " ")
	return token, lost
}

func (redisClient) classify(err error) history.Outcome {
	if _, fromNode := errors.AsType[redis.Error](err); !fromNode {
		if text := err.Error(); strings.Contains(text, "redis: can't parse") || strings.Contains(text, "redis: invalid reply") {
			return history.Broken
		}
		return history.Refused
	}
	switch code, _, _ := strings.Cut(err.Error(), " "); code {
	case "TRYAGAIN", "MOVED", "CLUSTERDOWN":
		return history.Refused
	case "LOST":
		return history.Lost
	default:
		return history.Broken
	}
}

func failAll(q request, err error) []reply {
	replies := make([]reply, len(q.keys))
	for i := range replies {
		replies[i].err = err
	}
	return replies
}

func keyName(key int64) string { return "trips:" + strconv.FormatInt(key, 10) }

func keyNames(keys []int64) (names []string) {
	for _, key := range keys {
		names = append(names, keyName(key))
	}
	return names
}

// AddedColumn names the nth column that a trial adds. Every row has n in it.
func AddedColumn(n int) string { return fmt.Sprint("added", n) }

// decode also counts the added columns that a row shows.
func decode(key int64, text []byte) (_ history.Row, added int, err error) {
	if len(text) == 0 {
		return history.Row{}, 0, nil
	}
	var row struct {
		ID           int64
		Rev          history.Rev
		Status, Body string
	}
	err = json.Unmarshal(text, &row)
	// The sandbox's bulk_txn sets the status alone.
	torn := row.Status != fmt.Sprint(row.Rev) && !strings.HasPrefix(row.Status, "bulk-")
	added = bytes.Count(text, []byte(`,"added`))
	var ending []byte
	for n := 1; n <= added; n++ {
		ending = fmt.Appendf(ending, ",%q:%d", AddedColumn(n), n)
	}
	if err != nil || row.ID != key || row.Rev == 0 || torn || !bytes.HasSuffix(text, append(ending, '}')) {
		return history.Row{}, 0, fmt.Errorf("not a row of key %d: %.100s ... %s", key, text, text[max(len(text)-100, 0):])
	}
	return history.Row{Rev: row.Rev, Body: fmt.Sprintf("%x", md5.Sum([]byte(row.Body)))}, added, nil
}
