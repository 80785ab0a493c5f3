package e2e

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/rollout"
)

func TestASeizureIsReportedAfterAnotherWriteOnTheFormerShard(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	home, away := c.shards[0], c.shards[1]
	left := c.tokenOf(home.Primary(), 4, 1)
	home.release("{0}")
	away.exec("SELECT freshet.seize('{0}', 2)")
	later := token.WithoutKeys(c.tokenOf(home.Primary(), 2, 1))
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	c.isToldOnce(left+","+later, "trips:4", tripRow(4, 0))
	c.reads(c.resume(later).Get, "trips:4", tripRow(4, 0))
}

// queriesAnotherBucket returns a session's token after a query of trip 3, by a new process.
func (a nodeless) queriesAnotherBucket(held string) string {
	var options rollout.Options
	for _, s := range a.shards {
		app := applicationOn(a.T, s.Primary())
		defer app.Close()
		options.Primaries = append(options.Primaries, rollout.On(app.QueryRow))
	}
	reads, err := rollout.New(a.gone, options)
	check(a.T, err)
	session, err := a.gone.ResumeSession(held)
	check(a.T, err)
	eventually(a.T, func() error {
		_, err := rollout.Get(freshet.WithSession(a.Context(), session), reads, "trips:3", func(context.Context) (*busyTrip, error) { return new(busyTrip), nil })
		return err
	})
	return session.Token()
}

func TestAReaderHearsOfASeizureThoughItQueriedBetweenThatAndTheRelease(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, layout{shards: 2, settings: fourBuckets})
	away, home := a.shards[0], a.shards[1]
	held := a.sessions(home, 2)[1]
	home.release("{1}")
	seen := token.Without(held, (*token.Part).IsNote)
	// The note of a report names a position, and must match that in an overlapping response.
	if held = a.queriesAnotherBucket(held); !strings.Contains(held, seen) {
		t.Errorf("%s has become %s", seen, held)
	}
	away.asMover("INSERT INTO trips VALUES (1, 1)")
	away.exec("SELECT freshet.seize('{1}', 2)")
	a.gets(away, "lost", a.queriesAnotherBucket(held))
}

func TestAWitnessFromBeforeACleanMoveLeavesTheToken(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, layout{shards: 2, settings: fourBuckets})
	away, home := a.shards[0], a.shards[1]
	held := a.sessions(home, 2)[1]
	away.asMover("INSERT INTO trips VALUES (1, 2)")
	take := home.release("{1}")
	held = a.queriesAnotherBucket(held)
	away.exec(take)
	eventually(t, func() error {
		held = a.queriesAnotherBucket(held)
		parts, err := token.Parse(nil, []byte(held))
		check(t, err)
		return complain(!slices.ContainsFunc(parts, func(p token.Part) bool { return p.Queried() && p.Epoch == origin.FirstEpoch }), "it still has %s", held)
	})
}
