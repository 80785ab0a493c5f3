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
		w := sessionWatch{key: key, yield: yield}
		for again := true; again; {
			again = w.follow(ctx, s) && w.checkLastRow(ctx, s)
		}
	}
}

// sessionWatch is one call of Watch.
type sessionWatch struct {
	key   string
	yield func(Row, error) bool
	// yielded is the token of the last row, until that is reported lost. Current says that no error has followed the row.
	yielded string
	current bool
}

// follow is one long read to the session. It lasts until another read tells the session of a loss. The nodes' copy
// of the token may then have lost parts, and a row on its way may be a discarded one, so the watch must start again.
func (w *sessionWatch) follow(ctx context.Context, s *Session) (again bool) {
	tokens := s.request(read.Session).Session
	sent := tokens.Begin()
	if len(sent.Text) > token.MaxBytes {
		w.fail(ErrInvalid, token.ErrTooLong.Error())
		return false
	}
	err := s.client.watcher.Follow(ctx, w.key, sent.Text, func(news watch.News) (goesOn bool) {
		switch news.Kind {
		case watch.Value:
			if !tokens.LostSince(sent) && tokens.Advance(sent, []byte(news.Token)) {
				w.current, w.yielded = true, news.Token
				return w.yield(Row(news.Row).Clone(), nil)
			}
			again = !w.current || w.fail(ErrNotCurrent, "the session has lost a write, so the row is read again")
		case watch.Lost:
			if !tokens.LostSince(sent) {
				sent.Text = strings.Trim(news.Before+","+w.yielded, ",") // A slow loop has skipped the node's last row.
				sent = tokens.Forget(sent, []byte(news.Token))
			}
			return w.lose(news)
		case watch.NotCurrent:
			return w.fail(ErrNotCurrent, news.Reason)
		default:
			w.fail(ErrInvalid, news.Reason)
		}
		return false
	})
	if err != nil {
		w.fail(err, "")
	}
	return again
}

// checkLastRow reports the loss of the last row that was yielded. The session may have forgotten that row, and the watch would then go back untold.
func (w *sessionWatch) checkLastRow(ctx context.Context, s *Session) (goesOn bool) {
	if goesOn = true; w.yielded != "" {
		// Whatever else ends this ends the next follow too, which reports it.
		_ = s.client.watcher.Follow(ctx, w.key, w.yielded, func(news watch.News) bool {
			if news.Kind == watch.Lost {
				goesOn = w.lose(news)
			}
			return news.Kind == watch.NotCurrent
		})
	}
	return goesOn
}

func (w *sessionWatch) lose(news watch.News) (goesOn bool) {
	w.yielded = ""
	return w.fail(ErrWriteLost, news.Reason)
}

func (w *sessionWatch) fail(kind error, reason string) (goesOn bool) {
	w.current = false
	return w.yield(nil, &watchError{w.key, kind, reason})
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
