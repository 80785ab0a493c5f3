package fresh

import (
	"testing"

	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const oldBadge, newBadge = keyspace.LeastBadge, keyspace.LeastBadge + 1

// recorded is the account of a shard 1 that has had two runs. The second was restored to 200.
func recorded() protocol.Remains {
	v := viewOf(oldBadge)
	begins(v.History, protocol.Incarnation{Booted: secondRun, Resumed: 200, Lost: true}, 600)(v)
	account := emptied(v).Removed()[0]
	account.Removed, account.Emptied, account.Recorded = false, false, secondRun+1
	return account
}

// starting returns the view of a node that has read an account, and then heard of a run.
func starting(account protocol.Remains, badge keyspace.Badge, history wal.History, current protocol.Incarnation) *View {
	v := &View{Shard: 1, Log: lineage.Log{Badge: badge, Horizon: arrival, Lineage: lineage.Recollect(startedAfter(account).Layout().Accounts(1))}}
	begins(history, current, current.Resumed+100)(v)
	return v
}

func fateOf(v *View, writer origin.ServerTime, lsn wal.LSN) lineage.Fate {
	f, _ := v.Judge(&token.Part{Shard: 1, Badge: oldBadge, Incarnation: token.IncarnationOf(writer), Exact: true, Position: wal.Position{Timeline: 1, LSN: lsn}}, arrival)
	return f
}

func TestANodeThatStartsJudgesByTheAccount(t *testing.T) {
	original, upgraded := wal.History{System: 1, Timeline: 1}, wal.History{System: 2, Timeline: 1}
	for name, c := range map[string]struct {
		badge   keyspace.Badge
		history wal.History
		current protocol.Incarnation
		// first and second are the fates of those runs' writes at 400.
		first, second lineage.Fate
	}{
		"in the same run":                    {oldBadge, original, protocol.Incarnation{Booted: secondRun, Resumed: 9000}, lineage.Lost, lineage.Familiar},
		"after a restart":                    {oldBadge, original, protocol.Incarnation{Booted: thirdRun, Resumed: 9000}, lineage.Lost, lineage.Familiar},
		"after a failover":                   {oldBadge, forkAt(700), protocol.Incarnation{Booted: thirdRun, Resumed: 700}, lineage.Lost, lineage.Familiar},
		"after an upgrade":                   {oldBadge, upgraded, protocol.Incarnation{Booted: thirdRun, Resumed: 64 << 20}, lineage.Lost, lineage.Foreign},
		"after a restore to before a set-up": {newBadge, original, protocol.Incarnation{Booted: thirdRun, Resumed: 150}, lineage.Lost, lineage.Lost},
		"by a clock that is behind":          {newBadge, original, protocol.Incarnation{Booted: firstRun + 1, Resumed: 150}, lineage.Lost, lineage.Lost},
		"in a new database of the same run":  {newBadge, wal.History{System: 1 + wal.SystemOf(0, 7), Timeline: 1}, protocol.Incarnation{Booted: secondRun, Resumed: 200, Held: 900}, lineage.Lost, lineage.Lost},
	} {
		v := starting(recorded(), c.badge, c.history, c.current)
		if got := fateOf(v, firstRun, 400); got != lineage.Doubtful {
			t.Errorf("%s: fate %d before the account is taken in", name, got)
		}
		v.Lineage.Recall(c.badge, c.current, 0, true)
		if first, second := fateOf(v, firstRun, 400), fateOf(v, secondRun, 400); first != c.first || second != c.second {
			t.Errorf("%s: the fates are %d and %d, want %d and %d", name, first, second, c.first, c.second)
		}
	}
}

func TestAnAccountIsNotHeldAgainstARunThatMayBeEarlier(t *testing.T) {
	stale := protocol.Incarnation{Booted: firstRun, Resumed: 100}
	v := starting(recorded(), oldBadge, wal.History{System: 1, Timeline: 1}, stale)
	if v.Lineage.Recall(oldBadge, stale, 0, false); fateOf(v, secondRun, 400) != lineage.Doubtful {
		t.Error("a keeper's old news of the first run decides a write of the second")
	}
}

func TestAnUpgradeOfABackupLosesWhatLiesPastItThoughTheAccountEndsBefore(t *testing.T) {
	current := protocol.Incarnation{Booted: thirdRun, Resumed: 64 << 20}
	v := starting(recorded(), oldBadge, wal.History{System: 2, Timeline: 1}, current)
	if v.Lineage.Recall(oldBadge, current, 0, true); fateOf(v, secondRun, 60<<20) != lineage.Lost {
		t.Error("a write that the upgraded log cannot have is passed over")
	}
}

func TestARunningNodeLearnsFromTheAccountOfARunThatItMissed(t *testing.T) {
	v, current := viewOf(oldBadge), protocol.Incarnation{Booted: thirdRun, Resumed: 9000}
	v.Horizon = arrival
	begins(v.History, current, 9100)(v)
	v.Lineage.Reread(startedAfter(recorded()).Layout().Accounts(1), oldBadge)
	if v.Lineage.Recall(oldBadge, current, 0, true); fateOf(v, firstRun, 400) != lineage.Lost {
		t.Error("the restore that it missed is not reported")
	}
}

func TestANodeThatMissedARemovalDoesNotHoldTheNextShardAgainstTheFormer(t *testing.T) {
	for _, removed := range []bool{true, false} {
		account := accountOf(oldBadge)
		account.Emptied, account.Removed = false, removed
		v := viewOf(oldBadge)
		v.Badge, v.Horizon = newBadge, arrival
		begins(wal.History{System: 2, Timeline: 1}, protocol.Incarnation{Booted: thirdRun, Resumed: 100}, 200)(v)
		next := new(Shard)
		next.Store(v)
		l := startedAfter(account).Change(func(l *Layout) { l.Resize(append(l.Shards, next)) })
		if _, _, loss := l.Demand(v, readAfterWrite("t:1", arrival)); (loss == "") != removed {
			t.Errorf("where removed is %t, the session is told %q", removed, loss)
		}
	}
}

func TestADatabaseOnOtherServersThatWereAlreadyRunningEndsTheAccountsTokens(t *testing.T) {
	current := protocol.Incarnation{Booted: firstRun + 1, Resumed: 150}
	v := starting(recorded(), newBadge, wal.History{System: 2, Timeline: 1}, current)
	v.Lineage.Recall(newBadge, current, 0, true)
	if known, unknown := fateOf(v, secondRun, 400), fateOf(v, unseenRun, 400); known != lineage.Lost || unknown != lineage.Lost {
		t.Errorf("a write of the account's run has fate %d, and one of a later run %d", known, unknown)
	}
}

func TestANodeThatStartsFindsARollbackByTheAccount(t *testing.T) {
	for answer, want := range map[wal.LSN]lineage.Fate{300: lineage.Lost, 600: lineage.Familiar} {
		current := protocol.Incarnation{Booted: secondRun, Resumed: 200, Held: 300}
		v := starting(recorded(), oldBadge, wal.History{System: 1, Timeline: 1}, current)
		v.Lineage.Recall(oldBadge, current, 0, false)
		current.Held = answer
		v.Lineage.Recall(oldBadge, current, 0, true)
		if v.Lineage.Advance(lineage.Progress{Held: 900}); fateOf(v, secondRun, 400) != want {
			t.Errorf("after an answer at %d, the fate is not %d", answer, want)
		}
	}
}
