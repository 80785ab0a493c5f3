package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// release gives buckets up, and returns the statement that takes them.
func (s *shard) release(buckets string) (take string) {
	s.t.Helper()
	var receipt *int64
	for receipt == nil {
		receipt = pgtest.Value[*int64](s.t, s.Primary(), "SELECT freshet.release($1)", buckets)
	}
	return fmt.Sprintf("SELECT freshet.take('%s', %d)", buckets, *receipt)
}

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == code
}

const (
	emptyTrips = "CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint)"
	firstRow   = "INSERT INTO trips VALUES (0, 0)"
	copyRow    = "BEGIN; SET LOCAL freshet.mover = on; " + firstRow + "; COMMIT"
	// admitByHand stands in for the nodes, in tests that run none.
	admitByHand = "SELECT freshet.admit()"
)

// halfCopy is a move of bucket 0, which has one row, that has not got to its release.
type halfCopy struct {
	*tier
	from, to *shard
}

func newMove(t *testing.T, l layout) *halfCopy {
	l.shards, l.settings, l.schema = 2, "routing: {by: modulo}", emptyTrips
	c := prepare(t, l)
	c.shards[0].exec(firstRow)
	return &halfCopy{tier: c, from: c.shards[0], to: c.shards[1]}
}

// needsAnotherCopy fails unless the member, which has lost the copied row, takes the bucket only after a new copy.
func (h *halfCopy) needsAnotherCopy(on *pgshard.Member) {
	h.Helper()
	if rows := pgtest.Value[int](h.T, on, "SELECT count(*) FROM trips"); rows != 0 {
		h.Fatal("the copy survived, so this history shows nothing")
	}
	pgtest.Exec(h.T, on, admitByHand)
	take := "SET freshet.replicas = 0; " + h.from.release("{0}")
	if err := on.Exec(h.Context(), take); !hasCode(err, "FR001") {
		h.Fatalf("with a row missing, the take gave %v", err)
	}
	pgtest.Exec(h.T, on, copyRow)
	pgtest.Exec(h.T, on, take)
}

func TestTakeRefusesACopyThatARestoreCutShort(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		h := newMove(t, l)
		restore := h.to.snapshot(h.to.Members...)
		h.to.exec(copyRow)
		restore()
		h.needsAnotherCopy(h.to.Primary())
	})
}

// The backup's recovery starts a timeline, just as a failover that lost nothing would.
func TestTakeRefusesABackupFromTheMiddleOfTheCopy(t *testing.T) {
	t.Parallel()
	h := newMove(t, quorum)
	check(t, h.to.CatchUp(t.Context()))
	restore := h.to.snapshot(h.to.Replicas()...)
	h.to.exec(copyRow)
	h.to.Primary().Kill()
	restore()
	h.to.failOver()
	h.needsAnotherCopy(h.to.Primary())
}

func TestTakeRefusesACopyFromAnotherPromotionToItsTimeline(t *testing.T) {
	t.Parallel()
	h := newMove(t, async)
	first, second := h.to.Members[1], h.to.Members[2]
	check(t, h.to.Primary().Stop(t.Context()))
	h.to.set(second, "primary_conninfo", "")
	pgtest.Exec(t, first, "SELECT pg_promote()")
	pgtest.Exec(t, first, admitByHand)
	pgtest.Exec(t, first, copyRow)
	first.Kill()
	pgtest.Exec(t, second, "SELECT pg_promote()")
	h.needsAnotherCopy(second)
}

func TestTakeRefusesAWriteThatTheOldShardsFailoverDiscarded(t *testing.T) {
	t.Parallel()
	h := newMove(t, async)
	check(t, h.from.CatchUp(t.Context()))
	restore := h.from.snapshot(h.from.Replicas()...)
	h.from.setRev(0, 1)
	h.to.asMover("INSERT INTO trips VALUES (0, 1)")
	h.from.Primary().Kill()
	restore()
	h.from.failOver()
	h.from.exec(admitByHand)
	h.from.exec("ALTER DATABASE postgres SET freshet.replicas = 0")
	take := h.from.release("{0}")
	if err := h.to.Primary().Exec(t.Context(), take); !hasCode(err, "FR001") {
		t.Fatalf("with a discarded write in the copy, the take gave %v", err)
	}
	h.to.asMover("UPDATE trips SET rev = 0")
	h.to.exec(take)
}

func TestACommitOnAShardThatDoesNotOwnItsKeyIsReported(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo}"})
	commit := func(s *shard, id int) error {
		return commit(t.Context(), pgtest.Connect(t, s.Primary().DSN), c.client.NewSession(), fmt.Sprint("UPDATE trips SET rev = rev + 1 WHERE id = ", id), tripKey(id))
	}
	// While the shard has a copy of the row, the write fails. Once that is deleted, it matches no row, and only the token can tell.
	reported := func(s *shard, id int) {
		t.Helper()
		if err := commit(s, id); !hasCode(err, notOpen) {
			t.Errorf("with a copy of the row: %v", err)
		}
		s.asMover(fmt.Sprint("DELETE FROM trips WHERE id = ", id))
		if err := commit(s, id); !errors.Is(err, freshet.ErrWrongShard) || errors.Is(err, freshet.ErrNotCommitted) || freshet.Retryable(err) {
			t.Errorf("with none: %v", err)
		}
	}
	reported(c.shards[0], 1)
	c.shards[1].exec(c.shards[0].release("{0}"))
	reported(c.shards[0], 2)
	check(t, commit(c.shards[1], 2))
	c.follows("trips:2", tripRow(2, 1))
}
