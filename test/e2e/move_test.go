package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/sandbox/pgshard"
	"github.com/freshet/freshet/internal/sandbox/pgtest"
)

// halfCopy is a move of bucket 0 that has not got to its take.
type halfCopy struct {
	*tier
	to       *shard
	copiedOn int64
}

func newMove(t *testing.T, l layout) *halfCopy {
	l.shards, l.settings, l.schema = 2, "routing: {by: modulo}", "CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint)"
	c := prepare(t, l)
	return &halfCopy{tier: c, to: c.shards[1]}
}

func (h *halfCopy) begin(on *pgshard.Member) {
	h.copiedOn = pgtest.Value[int64](h.T, on, "SELECT freshet.timeline()")
}

// needsAnotherCopy fails unless the member, which has lost the copied row, takes the bucket only after a new copy.
func (h *halfCopy) needsAnotherCopy(on *pgshard.Member) {
	h.Helper()
	if rows := pgtest.Value[int](h.T, on, "SELECT count(*) FROM trips"); rows != 0 {
		h.Fatal("the copy survived, so this history shows nothing")
	}
	take := func(settings string) error {
		return on.Exec(h.Context(), "SET freshet.replicas = 0; "+settings+"SELECT freshet.take('{0}', 2)")
	}
	for _, settings := range []string{fmt.Sprintf("SET freshet.copied_on = %d; ", h.copiedOn), ""} {
		err := take(settings)
		if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != "FR001" {
			h.Fatalf("with a row missing, a take after %q gave %v", settings, err)
		}
	}
	h.begin(on)
	pgtest.Exec(h.T, on, copyRow)
	check(h.T, take(fmt.Sprintf("SET freshet.copied_on = %d; ", h.copiedOn)))
}

const copyRow = "INSERT INTO trips VALUES (0, 0)"

func TestTakeRefusesACopyThatARestoreCutShort(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		h := newMove(t, l)
		restore := h.to.snapshot(h.to.Members...)
		h.begin(h.to.Primary())
		h.to.exec(copyRow)
		restore()
		h.needsAnotherCopy(h.to.Primary())
	})
}

// The backup has whatever the first step might have written, and its recovery starts a timeline,
// just as a failover that lost nothing would.
func TestTakeRefusesABackupFromTheMiddleOfTheCopy(t *testing.T) {
	t.Parallel()
	h := newMove(t, quorum)
	h.begin(h.to.Primary())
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
	h.begin(first)
	pgtest.Exec(t, first, copyRow)
	first.Kill()
	pgtest.Exec(t, second, "SELECT pg_promote()")
	h.needsAnotherCopy(second)
}

func TestMoveUnderTheFirstSetUpIsGuardedOnceThatIsUpgraded(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	h := &halfCopy{tier: c, to: c.addShard(solo.with("CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint)", ""))}
	h.to.exec(firstSetUp)
	h.to.exec("SELECT freshet.release('{0}')")
	c.setUp(h.to)
	restore := h.to.snapshot(h.to.Primary())
	h.begin(h.to.Primary())
	h.to.exec(copyRow)
	restore()
	h.needsAnotherCopy(h.to.Primary())
}
