// Package shardtest gives a test a real shard that is set up for the tier.
package shardtest

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// Trips creates the table that most tests cache.
const Trips = "CREATE TABLE trips (id bigint PRIMARY KEY, body text)"

// Patience is how long a test waits for something that should happen at once.
const Patience = 30 * time.Second

// Shard is a running shard, and the configuration of a store that has only this one.
type Shard struct {
	*pgshard.Shard
	Spec config.Spec

	t testing.TB
}

// Start returns a shard on which nothing has been created yet.
func Start(t testing.TB, opts pgtest.Options) *Shard {
	t.Helper()
	s := &Shard{Shard: pgtest.Start(t, opts), t: t}
	shard := config.Shard{Acks: config.AcksPrimary, OriginLimit: 1000}
	if opts.Replicas > 0 && !opts.Async {
		shard.Acks = config.AcksQuorum
	}
	for _, m := range s.Members {
		shard.Members = append(shard.Members, config.Member{Name: m.Name, URL: m.TierURL, FillURL: m.TierURL})
	}
	s.Spec = config.Spec{
		Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 10},
		Tables:  []config.Table{{Name: "trips", Relation: "trips"}},
		Shards:  []config.Shard{shard},
	}
	return s
}

// StartWithTrips returns a shard that caches Trips.
func StartWithTrips(t testing.TB, opts pgtest.Options) *Shard {
	t.Helper()
	s := Start(t, opts)
	s.SetUp(Trips)
	return s
}

// SetUp runs ddl and then the set-up SQL, and waits for the replicas.
func (s *Shard) SetUp(ddl string) {
	s.t.Helper()
	s.Exec(ddl)
	s.Exec(setup.SQL(s.Spec, 0, pgshard.TierRole))
	s.Settle()
}

// Exec runs SQL on the primary as the superuser.
func (s *Shard) Exec(sql string) {
	s.t.Helper()
	pgtest.Exec(s.t, s.Primary(), sql)
}

// Settle waits until the replicas have applied what the primary has committed.
func (s *Shard) Settle() {
	s.t.Helper()
	Must(s.t, s.CatchUp(s.t.Context()))
}

// Flushed returns the primary's flush LSN.
func (s *Shard) Flushed() wal.LSN {
	s.t.Helper()
	return wal.LSN(pgtest.Value[int64](s.t, s.Primary(), "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint"))
}

// NextRecord returns the start of a record that follows all that the primary has written. The flush LSN can lie inside a record,
// since the WAL writer stops at a page's end. The record is an empty commit, because a sender refuses to begin past the flush LSN.
func (s *Shard) NextRecord() wal.LSN {
	s.t.Helper()
	return wal.LSN(pgtest.Value[int64](s.t, s.Primary(), "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint FROM pg_logical_emit_message(true, '', '')"))
}

// Target returns a member as a node named test reaches it.
func (s *Shard) Target(m *pgshard.Member) postgres.Target {
	return postgres.Target{Spec: s.Spec, Member: slices.Index(s.Members, m), Node: "test"}
}

// Catalog describes the tables as the primary shows them now.
func (s *Shard) Catalog() *origin.Catalog {
	s.t.Helper()
	conn, err := s.Target(s.Primary()).Connect(s.t.Context(), postgres.ConnOptions{Purpose: postgres.Doctor})
	Must(s.t, err)
	defer postgres.Close(conn)
	described, err := catalog.Load(s.t.Context(), conn, s.Spec)
	Must(s.t, err)
	return described
}

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Await waits until a condition holds, and ends the test if that takes longer than Patience.
func Await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// AwaitSQL waits until a query of one boolean is true on a member.
func AwaitSQL(t testing.TB, m *pgshard.Member, sql string) {
	t.Helper()
	Await(t, sql, func() bool { return pgtest.Value[bool](t, m, sql) })
}
