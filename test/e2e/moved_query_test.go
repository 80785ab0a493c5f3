package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/rollout"
)

func TestAQueryOfABucketThatHasJustMovedNeedsThePrimary(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, layout{shards: 2, settings: fourBuckets})
	successor, former := a.shards[0], a.shards[1]
	process := func() *rollout.Rollout {
		primaries := []rollout.Primary{rollout.On(applicationOn(t, successor.Primary()).QueryRow), rollout.On(applicationOn(t, former.Primary()).QueryRow)}
		reads, err := rollout.New(a.gone, rollout.Options{Primaries: primaries, MaxLag: time.Hour})
		check(t, err)
		return reads
	}
	needsPrimary := func(reads *rollout.Rollout, held string) (needed bool) {
		eventually(t, func() error {
			session, err := a.gone.ResumeSession(held)
			check(t, err)
			_, err = rollout.Get(freshet.WithSession(t.Context(), session), reads, "trips:1", func(ctx context.Context) (*busyTrip, error) {
				needed = rollout.NeedsPrimary(ctx)
				return new(busyTrip), nil
			})
			return err
		})
		return needed
	}
	running, held := process(), caughtUp(time.Hour)
	check(t, complain(!needsPrimary(running, held), "it needed the primary before the move"))
	successor.exec(former.release("{1}"))
	check(t, complain(needsPrimary(running, held), "a running process leaves it to the new shard's replica"))
	check(t, complain(needsPrimary(process(), held), "a new process leaves it to the new shard's replica"))
}

func TestWithNoNodeASeizureIsReportedAfterItsBucketHasReturned(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, layout{shards: 2, settings: fourBuckets})
	away, home := a.shards[0], a.shards[1]
	sessions := a.sessions(home, 2)
	seizeAndReturn(home, away)
	a.gets(home, "lost 1 1", sessions...)
	a.gets(home, "3 3", a.sessions(home, 3)...)
}

func TestWithNoNodeMovesFromALaterEpochAreNoLoss(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, layout{shards: 2, settings: fourBuckets})
	successor, former := a.shards[0], a.shards[1]
	earlier := a.tokenOf(successor.Primary(), 4, 1)
	successor.exec(former.release("{3}"))
	former.exec(successor.release("{2}"))
	sessions := a.sessions(former, 2)
	successor.asMover("INSERT INTO trips VALUES (1, 2)")
	successor.exec(former.release("{1}"))
	a.gets(successor, "2 2", append(sessions, earlier)...)
}

func TestWithNoNodeASilentShardsOldWordHidesNoSeizure(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, layout{shards: 2, settings: fourBuckets})
	away, home := a.shards[0], a.shards[1]
	app := applicationOn(t, home.Primary())
	reads, err := rollout.New(a.gone, rollout.Options{Primaries: []rollout.Primary{rollout.On(applicationOn(t, away.Primary()).QueryRow), rollout.On(app.QueryRow)}})
	check(t, err)
	session, err := a.gone.ResumeSession(a.write(home, 2))
	check(t, err)
	read := func() (outcome error) {
		eventually(t, func() error {
			_, outcome = rollout.Get(freshet.WithSession(t.Context(), session), reads, "trips:1", app.row("SELECT 0::bigint, id, rev, true FROM trips WHERE id = 1"))
			return complain(!errors.Is(outcome, freshet.ErrRefused), "%v", outcome)
		})
		return outcome
	}
	check(t, read())
	seizeAndReturn(home, away)
	away.Primary().Kill()
	err = read()
	check(t, complain(errors.Is(err, freshet.ErrWriteLost), "got %v", err))
}

// seizeAndReturn leaves trip 1 at home, as version 1.
func seizeAndReturn(home, away *shard) {
	home.release("{1}")
	away.asMover("INSERT INTO trips VALUES (1, 1)")
	away.exec("SELECT freshet.seize('{1}', 2)")
	home.asMover("UPDATE trips SET rev = 1 WHERE id = 1")
	home.exec(away.release("{1}"))
}

func TestAReaderHearsOfASeizureAfterAQueryOfAnotherBucket(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, layout{shards: 2, settings: fourBuckets})
	away, home := a.shards[0], a.shards[1]
	held := a.sessions(home, 2)[1]
	seizeAndReturn(home, away)
	a.gets(home, "lost 1 1", a.queriesAnotherBucket(held))
}

func TestWithNoNodeAWriteThatAMoveLeftBehindIsReported(t *testing.T) {
	variants(t, map[string]bool{"no row was compared": false, "the bucket has returned": true}, func(t *testing.T, returns bool) {
		a := withNoNode(t, layout{shards: 2, settings: fourBuckets})
		owner, home := a.shards[0], a.shards[1]
		a.write(home, 1)
		restore := home.snapshot(home.Primary())
		owner.asMover("INSERT INTO trips VALUES (1, 1)")
		owner.exec(home.releaseUnread("{1}"))
		restore()
		owner.Primary().Kill() // A query is refused while two primaries that answer have its key.
		sessions := a.sessions(home, 2)
		check(t, owner.Primary().Start(t.Context()))
		home.release("{1}")
		if returns {
			home.asMover("UPDATE trips SET rev = 1 WHERE id = 1")
			home.exec(owner.release("{1}"))
			owner = home
		}
		a.gets(owner, "lost 1 1", append(sessions, a.queriesAnotherBucket(sessions[1]))...)
	})
}

func TestWithNoNodeABucketThatReturnsIsNoLoss(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, layout{shards: 2, settings: fourBuckets})
	away, home := a.shards[0], a.shards[1]
	sessions := a.sessions(home, 2)
	away.asMover("INSERT INTO trips VALUES (1, 2)")
	away.exec(home.releaseUnread("{1}"))
	home.exec(away.releaseUnread("{1}"))
	a.gets(home, "2 2", sessions...)
}
