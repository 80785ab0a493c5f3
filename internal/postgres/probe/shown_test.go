package probe

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// writtenShard has a prober that looks at the writers of trips, and of riders with its partition.
type writtenShard struct {
	*shardtest.Shard
	t *testing.T
	p testProber
}

// startWritten returns a shard whose commits stall if they have synchronous_commit = on.
func startWritten(t *testing.T) writtenShard {
	shard := shardtest.Start(t, pgtest.Options{Settings: map[string]string{"max_prepared_transactions": "2", "synchronous_commit": "local"}})
	shard.Spec.Tables = append(shard.Spec.Tables, config.Table{Name: "riders"})
	shard.SetUp(shardtest.Trips + `; CREATE TABLE riders (id int PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE TABLE part PARTITION OF riders DEFAULT; CREATE TABLE jobs (id int)`)
	setSyncList(shard, "absent")
	p := open(t, shard, shard.Primary())
	p.until("commits wait", func(s origin.Sample) bool {
		shard.Exec("CHECKPOINT")
		return believed(s)
	})
	return writtenShard{shard, t, p}
}

func (s writtenShard) look() origin.Sample {
	sample, err := s.p.Ask(s.t.Context(), origin.Question{Shown: true, DDL: true})
	shardtest.Must(s.t, err)
	return sample
}

// past returns a position past all that has been logged.
func (s writtenShard) past() wal.LSN {
	s.Exec("INSERT INTO jobs VALUES (1)")
	return s.look().Held
}

func (s writtenShard) reaches(table string, lsn wal.LSN) {
	s.t.Helper()
	shardtest.Await(s.t, table+" is shown", func() bool { return s.look().Shown[table] >= lsn })
}

func (s writtenShard) staysBefore(table string, lsn wal.LSN, beside string) {
	s.t.Helper()
	for range 3 {
		if shown := s.look().Shown[table]; shown >= lsn {
			s.t.Errorf("beside %s, from before %v, %s shows up to %v", beside, lsn, table, shown)
		}
	}
}

// begin returns a session that has run some queries, and has sent the last.
func (s writtenShard) begin(queries ...string) *pgconn.PgConn {
	conn := pgtest.Connect(s.t, s.Primary().DSN).PgConn()
	for _, query := range queries[:len(queries)-1] {
		shardtest.Must(s.t, conn.Exec(s.t.Context(), query).Close())
	}
	conn.Exec(s.t.Context(), queries[len(queries)-1])
	return conn
}

func (s writtenShard) awaitWait(conn *pgconn.PgConn, event string) {
	shardtest.AwaitSQL(s.t, s.Primary(), fmt.Sprintf("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE pid = %d AND wait_event = '%s')", conn.PID(), event))
}

// stall returns a session whose commit is logged, and does not show.
func (s writtenShard) stall(transaction, commit string) *pgconn.PgConn {
	conn := s.begin("BEGIN; "+transaction, "SET synchronous_commit = on", commit)
	s.awaitWait(conn, "SyncRep")
	return conn
}

func (s writtenShard) end(conn *pgconn.PgConn) {
	s.Exec(fmt.Sprintf("SELECT pg_terminate_backend(%d, 10000)", conn.PID()))
}

func TestATableIsShownOnlyUpToItsStalledCommits(t *testing.T) {
	t.Parallel()
	s := startWritten(t)
	for statement, holdsTrips := range map[string]bool{
		"INSERT INTO part SELECT count(*) FROM part": false,
		"UPDATE freshet.shard SET epoch = epoch":     true,
		"ALTER TABLE part SET (fillfactor = 90)":     true,
	} {
		for prepare, commit := range map[string]string{"": "COMMIT", "; PREPARE TRANSACTION 'open'": "commit /* it */ Prepared 'open'"} {
			writer := s.stall(statement+prepare, commit)
			past := s.past()
			if holdsTrips {
				s.staysBefore("trips", past, statement+prepare)
			} else {
				s.reaches("trips", past)
			}
			s.staysBefore("riders", past, statement+prepare)
			s.end(writer)
			s.reaches("riders", past)
		}
	}
}

func TestATableIsShownPastWritersThatAreNotCommitting(t *testing.T) {
	t.Parallel()
	s := startWritten(t)
	for _, c := range []struct{ statement, then, wait string }{
		{"INSERT INTO part VALUES (1)", "", "ClientRead"},
		{"INSERT INTO part VALUES (1)", "SELECT pg_sleep(600)", "PgSleep"},
		{"UPDATE freshet.shard SET epoch = epoch", "", "ClientRead"},
		{"ANALYZE riders; TRUNCATE part", "", "ClientRead"},
		{"INSERT INTO part VALUES (1); PREPARE TRANSACTION 'open'", "", "ClientRead"},
		{"INSERT INTO part VALUES (2)", "INSERT INTO part VALUES (1)", "transactionid"},
	} {
		writer := s.begin("BEGIN; "+c.statement, c.then)
		s.awaitWait(writer, c.wait)
		past := s.past()
		s.reaches("riders", past)
		s.reaches("trips", past)
		s.end(writer)
	}
}

func TestAWriterThatTheSetUpsRoleCannotSeeMayBeCommitting(t *testing.T) {
	t.Parallel()
	s := startWritten(t)
	s.Exec("CREATE ROLE owner; ALTER FUNCTION freshet.not_committing OWNER TO owner")
	for _, c := range [][2]string{{"INSERT INTO part VALUES (1)", "COMMIT"}, {"INSERT INTO part VALUES (2); PREPARE TRANSACTION 'open'", "COMMIT PREPARED 'open'"}} {
		writer := s.stall(c[0], c[1])
		s.staysBefore("riders", s.past(), c[1])
		s.end(writer)
	}
	s.awaitWait(s.begin("BEGIN; INSERT INTO part VALUES (3)", ""), "ClientRead")
	past := s.past()
	s.reaches("trips", past)
	s.staysBefore("riders", past, "a hidden writer")
	s.Exec("GRANT pg_read_all_stats TO owner")
	s.reaches("riders", past)
}
