package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/rollout"
)

// nodeless is an application at a share of 0, of which no node answers. A new process makes each read.
type nodeless struct {
	*tier
	gone *freshet.Client
}

func withNoNode(t *testing.T, l layout) nodeless {
	a := nodeless{prepare(t, l.with("CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint)"+plainRole, "trips")), freshettest.New(t).Client}
	a.gone.Close()
	return a
}

// write returns the token of a new version of trip 1.
func (a nodeless) write(s *shard, rev int) string {
	s.exec("INSERT INTO trips VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET rev = $1", rev)
	return pgtest.Value[string](a.T, s.Primary(), "SELECT freshet.token('trips:1')")
}

// read queries trip 1 on a shard.
func (a nodeless) read(s *shard, held string) (outcome, next string, _ error) {
	var options rollout.Options
	apps := map[*shard]application{}
	for _, each := range a.shards {
		apps[each] = plainApplicationOn(a.T, each.Primary())
		defer apps[each].Close()
		options.Primaries = append(options.Primaries, rollout.On(apps[each].QueryRow))
	}
	reads, err := rollout.New(a.gone, options)
	check(a.T, err)
	session, err := a.gone.ResumeSession(held)
	check(a.T, err)
	trip, err := rollout.Get(freshet.WithSession(a.Context(), session), reads, "trips:1", apps[s].row("SELECT 0::bigint, id, rev, true FROM trips WHERE id = 1"))
	switch {
	case errors.Is(err, freshet.ErrWriteLost):
		return "lost", session.Token(), nil
	case err != nil:
		return "", held, err
	}
	return fmt.Sprint(trip.Rev), session.Token(), nil
}

// gets expects each session's next outcomes, but for refusals, and returns the last one's token.
func (a nodeless) gets(s *shard, want string, tokens ...string) (held string) {
	a.Helper()
	for _, first := range tokens {
		got := strings.Fields(want)
		held = first
		for i := range got {
			eventually(a.T, func() (err error) {
				got[i], held, err = a.read(s, held)
				return err
			})
		}
		if strings.Join(got, " ") != want {
			a.Errorf("the session of %q got %v, want %s", first, got, want)
		}
	}
	return held
}

// sessions returns the tokens of two that write a version, with a token and with a ticket, and of one that sees it.
func (a nodeless) sessions(s *shard, rev int) []string {
	const again = "UPDATE trips SET rev = rev WHERE id = 1 RETURNING freshet.ticket('trips:1')"
	return []string{a.write(s, rev), pgtest.Value[string](a.T, s.Primary(), again), a.gets(s, fmt.Sprint(rev), "")}
}

func TestWithNoNodeARestartIsToldFromARestore(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, solo)
	s := a.shards[0]
	early := a.sessions(s, 1)
	a.write(s, 1) // The snapshot takes a crash, across which only a record vouches for the reader.
	restore := s.snapshot(s.Members...)
	late := a.sessions(s, 2)
	s.restart(s.Primary())
	idle := a.gets(s, "2 2", append(late, early...)...)
	s.restart(s.Primary())
	a.gets(s, "2", idle)
	restore()
	s.exec("CREATE TABLE filler AS SELECT generate_series(1, 10000)")
	a.gets(s, "1 1", early...)
	a.gets(s, "lost 1 1", append(late, idle)...)
}

func TestWithNoNodeARestoredDumpIsReported(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, solo)
	s := a.shards[0]
	a.write(s, 1)
	restore := s.dump()
	late := a.sessions(s, 2)
	restore("--single-transaction")
	a.gets(s, "lost 1 1 1", late...)
	a.gets(s, "3 3", a.sessions(s, 3)...)
}

func TestWithNoNodeASeizureIsToldFromAMove(t *testing.T) {
	variants(t, map[string]string{"a move": "2 2", "from a running shard": "lost 1 1", "from a dead shard": "lost 1 1", "from a removed shard": "lost 1 1"}, func(t *testing.T, want string) {
		a := withNoNode(t, layout{shards: 2, settings: fourBuckets})
		successor, former := a.shards[0], a.shards[1]
		sessions := a.sessions(former, 2)
		successor.exec("BEGIN; SET LOCAL freshet.mover = on; INSERT INTO trips VALUES (1, " + strings.Fields(want)[1] + "); COMMIT")
		if strings.Contains(want, "lost") {
			successor.exec("SELECT freshet.seize('{1,3}')")
		} else {
			successor.exec(former.release("{1}"))
		}
		switch {
		case strings.Contains(t.Name(), "running"):
			former.release("{1,3}")
		case strings.Contains(t.Name(), "dead"):
			former.Primary().Kill()
		case strings.Contains(t.Name(), "removed"):
			a.shards = a.shards[:1]
		}
		a.gets(successor, want, sessions...)
	})
}

func TestAReplicasAnswerIsNotGivenWhileNothingCanSayWhatItShowed(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, async)
	s := a.shards[0]
	check(t, s.CatchUp(t.Context()))
	reads := applicationOn(t, s.Primary()).process(t, a.gone, rollout.Options{})
	s.Primary().Kill()
	ctx := freshet.WithSession(t.Context(), a.gone.NewSession())
	_, err := rollout.Get(ctx, reads, "trips:1", func(context.Context) (*busyTrip, error) { return new(busyTrip), nil })
	check(t, complain(errors.Is(err, freshet.ErrRefused), "got %v", err))
}

func TestAtZeroAnOldSetUpIsNamedAndAMissingOneStopsNoQuery(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, solo)
	s := a.shards[0]
	sessions := a.sessions(s, 1)
	s.exec("SET LOCAL freshet.mending = on; DROP FUNCTION freshet.history") // Release 0.4 had none.
	_, _, err := a.read(s, "")
	check(t, complain(errors.Is(err, freshet.ErrRefused) && strings.Contains(err.Error(), "run the SQL of this release's freshet setup"), "got %v", err))
	s.exec("SET session_replication_role = replica; DROP SCHEMA freshet CASCADE")
	a.gets(s, "1 1", "")
	a.gets(s, "lost 1 1", sessions...)
}

func TestWithNoNodeACrashIsNoLoss(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, solo)
	s := a.shards[0]
	sessions := a.sessions(s, 1)
	s.Primary().Kill()
	check(t, s.Primary().Start(t.Context()))
	a.gets(s, "1 1", sessions...)
}

func TestAQueryDoesNotHideARestoreThatNoEventTriggerSaw(t *testing.T) {
	variants(t, map[string]string{"a partition": "part", "a table": "trips"}, func(t *testing.T, table string) {
		c := withNoEventTriggers(t, table, "interlock: off")
		loser, a := c.restoreAlone(table), nodeless{c, freshettest.New(t).Client}
		a.gone.Close()
		c.shards[0].exec(plainRole)
		a.gets(c.shards[0], "lost 0", loser)
	})
}
