package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/token"
)

// A read of the session's own write adds a part beside the writer's.
func TestTheTokenOfASessionThatReadsEachOfItsWritesStaysShortAndThenEmpties(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		db, session, longest := pgtest.Connect(t, c.shards[0].Primary().DSN), c.client.NewSession(), 0
		for id := range 100 {
			results, err := db.PgConn().Exec(t.Context(), fmt.Sprintf(
				"BEGIN; UPDATE trips SET rev = 1 WHERE id = %d; COMMIT; SELECT freshet.token('%s')", id, tripKey(id))).ReadAll()
			check(t, err)
			check(t, session.Add(string(results[3].Rows[0][0])))
			c.reads(session.Get, tripKey(id), tripRow(id, 1))
			longest = max(longest, len(session.Token()))
		}
		t.Log("the longest token had", longest, "bytes")
		check(t, complain(longest <= token.CompactBytes, "the token grew to %d bytes", longest))
		eventually(t, func() error {
			_, err := session.Get(t.Context(), tripKey(0))
			return errors.Join(err, complain(session.Token() == "", "the token is still %q", session.Token()))
		})
	})
}
