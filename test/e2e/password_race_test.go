package e2e

import (
	"iter"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/libpq"
)

func TestALoginSucceedsThoughThePasswordChangesBetweenItsTries(t *testing.T) {
	t.Parallel()
	s := prepare(t, solo).shards[0]
	s.exec("ALTER ROLE freshet PASSWORD 'old'")
	demandPasswords(t, s)
	newFirst := func(string) iter.Seq[config.Login] {
		return func(yield func(config.Login) bool) {
			if yield(config.Login{Password: "new"}) {
				s.exec("ALTER ROLE freshet PASSWORD 'new'")
				yield(config.Login{Password: "old"})
			}
		}
	}
	settings, err := libpq.Parse(s.Primary().TierURL)
	check(t, err)
	conn, err := postgres.LogIn(t.Context(), settings, s.Primary().TierURL, newFirst)
	check(t, err)
	postgres.Close(conn)
}
