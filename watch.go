package freshet

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/freshet/freshet/internal/client/watch"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
)

// ErrNotCurrent says that a watch's last row may be out of date, and why. The watch goes on, and yields the row once it is current again.
var ErrNotCurrent = errors.New("not current")

// Watch yields a key's row now, and after each change. The row is nil while there is none.
//
//	for row, err := range session.Watch(ctx, "trips:42") {
//		...
//	}
//
// A row is current when it is yielded. Within 2 s of a write's acknowledgement, a loop that is waiting has been given that write
// or a later one, or else an error that no row has followed yet. So silence means that nothing has changed. A loop whose body
// is still running, or whose process is paused, hears when it comes back.
// A watch never goes back, but may skip rows, as when the loop is slow.
// Its first row reflects the session's writes, and the session's later reads are no older than a row that it has yielded.
//
// The watch goes on after ErrNotCurrent and ErrWriteLost. It ends after any other error: ErrInvalid, ErrOverloaded, ErrClosed or the context's.
// Leave the loop to end it sooner.
func (s *Session) Watch(ctx context.Context, key string) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if len(key) > keyspace.MaxKeyBytes {
			yield(nil, &watchError{key[:32] + "...", ErrInvalid, keyspace.ErrKeyTooLong.Error()})
			return
		}
		// To the session, the watch is one long read.
		tokens := s.request(read.Session).Session
		sent := tokens.Begin()
		if len(sent.Text) > token.MaxBytes {
			yield(nil, &watchError{key, ErrInvalid, token.ErrTooLong.Error()})
			return
		}
		fail := func(kind error, reason string) bool { return yield(nil, &watchError{key, kind, reason}) }
		err := s.client.watcher.Follow(ctx, key, sent.Text, func(news watch.News) bool {
			switch news.Kind {
			case watch.Value:
				tokens.Advance(sent, []byte(news.Token))
				return yield(Row(news.Row).Clone(), nil)
			case watch.Lost:
				before := sent
				before.Text = news.Before
				tokens.Forget(before, []byte(news.Token))
				return fail(ErrWriteLost, news.Reason)
			case watch.NotCurrent:
				return fail(ErrNotCurrent, news.Reason)
			default:
				fail(ErrInvalid, news.Reason)
				return false
			}
		})
		if err != nil {
			yield(nil, &watchError{key: key, kind: err})
		}
	}
}

// watchError puts off its formatting, since a great many watchers may have to be told within a moment.
type watchError struct {
	key    string
	kind   error
	reason string
}

func (e *watchError) Error() string {
	return strings.TrimSuffix(fmt.Sprintf("freshet: watch %q: %v: %s", e.key, e.kind, e.reason), ": ")
}

func (e *watchError) Unwrap() error { return e.kind }
