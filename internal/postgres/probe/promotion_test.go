package probe

import (
	"os"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestAPromotionIsDatedWithOrWithoutASuperuser(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	m := shard.Members[1]
	before := open(t, shard, m).take(none).Clock
	shardtest.Must(t, shard.Promote(t.Context(), m))
	shardtest.AwaitSQL(t, m, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'walwriter')")
	after := open(t, shard, m).take(none).Clock
	isDated := func(when string, slack time.Duration) {
		t.Helper()
		if by := open(t, shard, m).take(none).Promotion.By; by < before || by > after+origin.ServerTime(slack.Microseconds()) {
			t.Errorf("%s, a promotion between %d and %d is dated %d", when, before, after, by)
		}
	}

	isVague := func(when, owner string, want bool) {
		t.Helper()
		pgtest.Exec(t, m, "ALTER FUNCTION freshet.dates_promotion OWNER TO "+owner)
		if got := open(t, shard, m).take(none).Promotion.Vague; got != want {
			t.Errorf("%s, under a set-up by %s, Vague is %t", when, owner, got)
		}
	}

	pgtest.Exec(t, m, "CREATE ROLE blind; CREATE ROLE plain IN ROLE pg_read_all_stats; ALTER FUNCTION freshet.promoted_by OWNER TO plain")
	isDated("with no superuser", 0)
	isVague("in the promotion's run", "plain", false)
	isVague("in the promotion's run", "blind", true)

	pgtest.Exec(t, m, "ALTER FUNCTION freshet.promoted_by OWNER TO CURRENT_USER")
	shardtest.AwaitSQL(t, m, "SELECT clock_timestamp() > freshet.promoted_by() + interval '2 s'")
	shardtest.Must(t, m.Stop(t.Context()))
	shardtest.Must(t, m.Start(t.Context()))
	isDated("after a restart", time.Second)
	isVague("after a restart", "CURRENT_USER", false)
	isVague("after a restart", "plain", true)
	m.Kill()
	shardtest.Must(t, m.Start(t.Context()))
	isVague("after a crash", "plain", true)
}

func TestOnlyATransactionThatWasPreparedBeforeThePromotionIsInherited(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true, Settings: map[string]string{"max_prepared_transactions": "2"}})
	m := shard.Members[1]
	shard.Exec("BEGIN; INSERT INTO trips VALUES (1); PREPARE TRANSACTION 'old'")
	shard.Settle()
	shardtest.Must(t, shard.Promote(t.Context(), m))
	p := open(t, shard, m)
	if !p.take(none).Promotion.Inherits {
		t.Error("the old transaction is not inherited")
	}
	pgtest.Exec(t, m, "BEGIN; SELECT freshet.admit(); INSERT INTO trips VALUES (2); PREPARE TRANSACTION 'new'")
	pgtest.Exec(t, m, "COMMIT PREPARED 'old'")
	if p.take(none); p.take(none).Promotion.Inherits {
		t.Error("the new transaction is inherited")
	}
}

func TestAPromotionThatLiesAheadOfTheClockHasNoDate(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	m := shard.Members[1]
	shardtest.Must(t, shard.Promote(t.Context(), m))
	history := pgtest.Value[string](t, m, "SELECT current_setting('data_directory') || '/pg_wal/00000002.history'")
	shardtest.Must(t, os.Chtimes(history, time.Time{}, time.Now().Add(time.Hour)))
	if !open(t, shard, m).take(none).Promotion.Vague {
		t.Error("it passes for new")
	}
}
