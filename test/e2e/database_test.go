package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
)

// withCopy prepares a shard whose rows are in database live, and has a copy of that in database
// saved. The copy has the same oids, and its trips are at revision 7.
func withCopy(t *testing.T, l layout) (*tier, *shard) {
	c := newTier(t)
	c.acks = l.acks
	s := c.addShard(l)
	s.exec("CREATE DATABASE live")
	s.name("live")
	conn := s.connect("live")
	_, err := conn.Exec(t.Context(), tripsSchema+c.setupSQL(0))
	check(t, err)
	check(t, conn.Close(t.Context()))
	s.exec("CREATE DATABASE saved TEMPLATE live")
	s.execIn("saved", "UPDATE trips SET rev = 7")
	check(t, s.CatchUp(t.Context()))
	return c, s
}

// name puts a database in the URLs of the nodes' files.
func (s *shard) name(database string) {
	for i := range s.listed {
		s.listed[i].url = inDatabase(s.t, s.listed[i].url, database)
	}
}

func (s *shard) connect(database string) *pgx.Conn {
	return pgtest.Connect(s.t, inDatabase(s.t, s.Primary().DSN, database))
}

func (s *shard) execIn(database, sql string) {
	s.t.Helper()
	conn := s.connect(database)
	_, err := conn.Exec(s.t.Context(), sql)
	check(s.t, err)
	check(s.t, conn.Close(s.t.Context()))
}

func TestADatabaseThatTakesTheNameIsFollowed(t *testing.T) {
	variants(t, map[string]layout{
		"solo":    {acks: "primary"},
		"primary": {nodes: 1, store: pgtest.Options{Replicas: 2, Async: true}, acks: "primary"},
		"quorum":  quorum,
	}, func(t *testing.T, l layout) {
		c, s := withCopy(t, l)
		c.start(l.nodes)
		c.awaitFresh()
		c.warm("trips:1", "trips:2")

		s.exec("ALTER DATABASE live ALLOW_CONNECTIONS false")
		eventually(t, func() error {
			s.exec("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = 'live'")
			conn := pgtest.Connect(t, s.Primary().DSN)
			_, err := conn.Exec(t.Context(), "ALTER DATABASE live RENAME TO retired; ALTER DATABASE saved RENAME TO live")
			return err
		})
		c.follows("trips:1", tripRow(1, 7))
		c.awaitFresh()
		s.execIn("live", "UPDATE trips SET rev = 8 WHERE id IN (1, 3)")
		c.follows("trips:1", tripRow(1, 8))
		c.reads(c.client.Get, "trips:2", tripRow(2, 7))
		c.reads(c.client.GetStrict, "trips:3", tripRow(3, 8))
	})
}

func TestAFillURLThatLeadsToACopyFillsNothing(t *testing.T) {
	t.Parallel()
	c, s := withCopy(t, layout{acks: "primary"})
	s.listed[0].fillURL = inDatabase(t, s.listed[0].url, "saved")
	c.start(1)
	c.awaitFresh()
	c.refuses(c.client.Get, "trips:1", time.Second)
	eventually(t, func() error {
		status := c.command("status")
		return complain(strings.Contains(status, "fill_url leads to another"), "the status is:\n%s", status)
	})
}

// The oid, the catalog and the files' numbers are then all as before, and a scout finds no changed key in the gap.
func TestADatabaseThatIsMadeAgainWithItsOidLosesItsEntries(t *testing.T) {
	variants(t, map[string]string{"logged": "wal_log", "copied": "file_copy"}, func(t *testing.T, strategy string) {
		c, s := withCopy(t, layout{acks: "primary"})
		c.start(1)
		c.awaitFresh()
		c.warm("trips:1", "trips:2")
		time.Sleep(bound) // the node has learnt where a scout could start

		oid := pgtest.Value[uint32](t, s.Primary(), "SELECT oid FROM pg_database WHERE datname = 'live'")
		s.exec("ALTER DATABASE live ALLOW_CONNECTIONS false")
		conn := pgtest.Connect(t, s.Primary().DSN)
		eventually(t, func() error {
			s.exec("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = 'live'")
			_, err := conn.Exec(t.Context(), "DROP DATABASE live")
			return err
		})
		s.exec(fmt.Sprintf("CREATE DATABASE live TEMPLATE saved STRATEGY %s OID %d", strategy, oid))
		c.awaitStatus(func(status admin.Status) error {
			return complain(status.Shards[0].Resets > 0, "no entry was dropped")
		})
		c.follows("trips:1", tripRow(1, 7))
		if log := c.nodes[0].LogTail(); strings.Contains(log, "an entry differed from the store") {
			t.Errorf("only the monitor noticed:\n%s", log)
		}
	})
}
