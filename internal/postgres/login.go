package postgres

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
)

// LogIn is Dial with each of a URL's logins in turn, until one is not refused. If all are, it returns the first refusal.
// Those that have failed before come last, since a server may delay each refusal, or lock a role after a few.
// The password may change between two tries, to one that was tried already. So all but the last get a second.
func LogIn(ctx context.Context, cfg *pgconn.Config, url string, logins config.Logins) (*pgconn.PgConn, error) {
	if logins == nil {
		return Dial(ctx, cfg)
	}
	var refusal error
	for login := range withSecondTries(loginFailures.likeliestFirst(url, logins(url))) {
		attempt := cfg.Copy()
		attempt.User, attempt.Password = cmp.Or(login.User, cfg.User), cmp.Or(login.Password.Reveal(), cfg.Password)
		attempt.Database = cmp.Or(cfg.Database, cfg.User)
		conn, err := Dial(ctx, attempt)
		loginFailures.note(url, login, err)
		if !isRefusal(err) {
			return conn, err
		}
		refusal = cmp.Or(refusal, err)
	}
	return nil, refusal
}

func isRefusal(err error) bool {
	const invalidAuthorization, refusedByPgBouncer = "28", "08P01"
	code := SQLState(err)
	return strings.HasPrefix(code, invalidAuthorization) || code == refusedByPgBouncer
}

func withSecondTries(logins iter.Seq[config.Login]) iter.Seq[config.Login] {
	return func(yield func(config.Login) bool) {
		var tried []config.Login
		for login := range logins {
			if !yield(login) {
				return
			}
			tried = append(tried, login)
		}
		slices.Values(tried[:max(len(tried)-1, 0)])(yield)
	}
}

// loginFailures serves all of a process's connections, whatever their purpose. It only orders a file's logins, so none outlives a reload.
var loginFailures = failures{seed: maphash.MakeSeed(), last: map[uint64]failure{}}

// failures remembers the logins that have failed at each URL since they last worked there. It keeps digests, and no password.
type failures struct {
	seed maphash.Seed

	mu   sync.Mutex
	last map[uint64]failure
}

// failure has when a login was last refused, and when it last got no answer in time, as from a server that delays its refusals for longer.
type failure struct{ refused, unanswered time.Time }

func (fs *failures) digest(url string, login config.Login) uint64 {
	return maphash.Comparable(fs.seed, [...]string{url, login.User, login.Password.Reveal()})
}

// note takes the outcome of a try.
func (fs *failures) note(url string, login config.Login, err error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	digest := fs.digest(url, login)
	switch {
	case err == nil:
		delete(fs.last, digest)
	case isRefusal(err):
		fs.last[digest] = failure{refused: time.Now()}
	case pgconn.Timeout(err) || errors.Is(err, context.DeadlineExceeded):
		last := fs.last[digest]
		// A second silence counts as a refusal. Otherwise this login would stay ahead of one that was refused long ago, and works by now.
		if !last.unanswered.IsZero() {
			last.refused = time.Now()
		}
		last.unanswered = time.Now()
		fs.last[digest] = last
	}
}

func (fs *failures) of(url string, login config.Login) failure {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.last[fs.digest(url, login)]
}

// likeliestFirst gives the logins that have not failed, then those that were only unanswered, and then the refused ones, the latest last.
func (fs *failures) likeliestFirst(url string, logins iter.Seq[config.Login]) iter.Seq[config.Login] {
	type failedLogin struct {
		config.Login
		failure
	}
	return func(yield func(config.Login) bool) {
		var failed []failedLogin
		for login := range logins {
			if last := fs.of(url, login); last != (failure{}) {
				failed = append(failed, failedLogin{login, last})
			} else if !yield(login) {
				return
			}
		}
		slices.SortStableFunc(failed, func(a, b failedLogin) int {
			return cmp.Or(a.refused.Compare(b.refused), a.unanswered.Compare(b.unanswered))
		})
		for _, next := range failed {
			if !yield(next.Login) {
				return
			}
		}
	}
}
