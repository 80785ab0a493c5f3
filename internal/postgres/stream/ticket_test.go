package stream

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
)

func TestACommitHasItsTicketsIDAndEndsAfterTheMark(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, streamsEarly)
	r, conn := follow(t, shard, shard.Primary()), pgtest.Connect(t, shard.Primary().DSN)
	for _, c := range []struct {
		before, after string
		segmented     bool
	}{
		{"INSERT INTO trips VALUES (1)", "COMMIT", false},
		{"SAVEPOINT s", "INSERT INTO trips VALUES (2); COMMIT", false},
		{"INSERT INTO trips VALUES (3)", "PREPARE TRANSACTION 'p'", false},
		{"SAVEPOINT s; INSERT INTO trips SELECT generate_series(1000, 3000)", "COMMIT", true},
	} {
		var text string
		exec(t, conn, "BEGIN; "+c.before)
		shardtest.Must(t, conn.QueryRow(t.Context(), "SELECT freshet.ticket()").Scan(&text))
		parts, err := token.Parse(nil, []byte(text))
		shardtest.Must(t, err)
		part := parts[0]
		if exec(t, conn, c.after); c.after == "PREPARE TRANSACTION 'p'" {
			exec(t, conn, "COMMIT PREPARED 'p'")
		}
		commits := r.take()
		if len(commits) != 1 {
			t.Fatalf("%s: %d commits", c.before, len(commits))
		}
		if got := commits[0]; got.XID != origin.XID(part.ID) || got.End <= part.Mark() || got.Segmented != c.segmented {
			t.Errorf("%s: ticket %+v; the commit has id %d and ends at %s", c.before, part, got.XID, got.End)
		}
	}
}
