package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/rollout"
)

// A logical replica is such a server too: a copy that is not in recovery.
func TestWithNoNodeALentQueryStaysOffACopyThatIsNotInRecovery(t *testing.T) {
	variants(t, map[string]layout{"held": async, "unguarded": unguarded}, func(t *testing.T, l layout) {
		_, s, gone := withoutNodes(t, l)
		primary, copied := s.Members[0], s.Members[1]
		pgtest.Exec(t, copied, "SELECT pg_promote()")
		writer := writeBusyRow(t, primary, 2)
		b := pgxBorrower(t, gone, balancerOf(t, primary), balancerOf(t, copied))
		b.gets(new(string), "2", "2")
		b.gets(&writer, "2", "2")
	})
}

func TestALentQueryWaitsForThePrimarysAdmission(t *testing.T) {
	t.Parallel()
	_, s, gone := withoutNodes(t, async)
	successor := s.Members[1]
	s.Primary().Kill()
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	b := pgxBorrower(t, gone, balancerOf(t, successor))
	b.refuses("", "has not been admitted")
	pgtest.Exec(t, successor, "SELECT freshet.admit()")
	b.gets(new(string), "1")
}

func TestALentQueryRemembersAFailoverWhenItsNodesAreGone(t *testing.T) {
	t.Parallel()
	c := deploy(t, async.with(busySchema+plainRole, busyTables))
	s := c.shards[0]
	deposed, successor := s.Members[0], s.Members[1]
	check(t, s.CatchUp(t.Context()))
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	s.redirect(s.Members[2], successor)
	c.command("member", "out", "0", deposed.Name)
	writeBusyRow(t, successor, 2)
	eventually(t, func() error {
		named := c.namedPrimaries()
		return complain(len(named) == 1 && named[0].Proved && named[0].Timeline == 2, "nodes name %v", named)
	})
	c.killNodes()
	eventually(t, func() error {
		named := c.namedPrimaries()
		return complain(len(named) == 0 || !named[0].Proved, "nodes name %v", named)
	})
	pgxBorrower(t, c.client, balancerOf(t, deposed)).refuses("", "has been replaced")
	pgxBorrower(t, c.client, balancerOf(t, successor), balancerOf(t, deposed)).gets(new(string), "2", "2")
}

func TestALentQueryThatNoNodeHasToldStaysOffAnOldPrimary(t *testing.T) {
	t.Parallel()
	_, s, gone := withoutNodes(t, async)
	deposed, successor := s.Members[0], s.Members[1]
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	pgtest.Exec(t, successor, "SELECT freshet.admit()")
	writeBusyRow(t, successor, 2)
	time.Sleep(bound)
	var trip *busyTrip
	b := pgxBorrower(t, gone, balancerOf(t, deposed))
	eventually(t, func() (err error) {
		trip, err = b.read(new(string))
		return err
	})
	knownbug.Expect(t, "F170", complain(trip.Rev == 2, "got %v from the old primary", trip))
}

// splitter routes single statements, as Pgpool-II can. The query is the only one to call Query.
type splitter struct{ primary, replica application }

type splitTx struct {
	pgx.Tx
	replica application
}

func (s splitter) BeginTx(ctx context.Context, options pgx.TxOptions) (pgx.Tx, error) {
	tx, err := s.primary.BeginTx(ctx, options)
	return splitTx{tx, s.replica}, err
}

func (tx splitTx) Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error) {
	return tx.replica.Query(ctx, sql, args...)
}

func TestALentQueryIsNotSentToAnotherServerThanItsQuestions(t *testing.T) {
	t.Parallel()
	_, s, gone := withoutNodes(t, asyncPair)
	s.pauseReplay(s.Members[1])
	writer := writeBusyRow(t, s.Primary(), 2)
	b := pgxBorrower(t, gone, splitter{plainApplicationOn(t, s.Primary()), plainApplicationOn(t, s.Members[1])})
	var trip *busyTrip
	eventually(t, func() (err error) {
		trip, err = b.read(&writer)
		return err
	})
	knownbug.Expect(t, "C904", complain(trip.Rev == 2, "the writer got %v", trip))
}

func (c *tier) namedPrimaries() []token.Primary {
	return token.InsidesFrom(freshet.WithSession(c.Context(), c.client.NewSession())).Primaries(0)
}

// A rename ends the primary's sessions, and leaves the replica's where they are.
func TestALentQueryLeavesADatabaseThatHasLostItsName(t *testing.T) {
	t.Parallel()
	_, s := withCopy(t, asyncPair)
	poolOf := func(m *pgshard.Member) *pgxpool.Pool {
		pool, err := pgxpool.New(t.Context(), inDatabase(t, m.DSN, "live"))
		check(t, err)
		t.Cleanup(pool.Close)
		return pool
	}
	gone, primary := freshettest.New(t).Client, poolOf(s.Primary())
	gone.Close()
	b := newBorrower(t, gone, rollout.Pgx(primary, poolOf(s.Members[1])), func(ctx context.Context, tx pgx.Tx) (*busyTrip, error) {
		trip := &busyTrip{Rider: 1, ID: 1}
		return trip, tx.QueryRow(ctx, "SELECT rev, pg_is_in_recovery() FROM trips WHERE id = 1").Scan(&trip.Rev, &trip.Flip)
	})
	s.execIn("live", "UPDATE trips SET rev = 2")
	b.onReplica(new(string), 2)

	s.exec("ALTER DATABASE live ALLOW_CONNECTIONS false")
	primary.Reset()
	eventually(t, func() error {
		s.exec("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = 'live'")
		_, err := pgtest.Connect(t, s.Primary().DSN).Exec(t.Context(), "ALTER DATABASE live RENAME TO retired; ALTER DATABASE saved RENAME TO live")
		return err
	})
	s.execIn("live", "UPDATE trips SET rev = 8")
	check(t, s.CatchUp(t.Context()))
	eventually(t, func() error {
		trip, err := b.read(new(string))
		if err == nil && trip.Rev != 8 {
			t.Fatalf("got %v", trip)
		}
		return errors.Join(err, complain(err != nil || trip.Flip, "the replica's pool is not used again"))
	})
}
