package probe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/settings"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// setUpRetry spaces out the attempts on a shard that is not set up, since the member logs each.
const setUpRetry = time.Second

// Each statement takes its snapshot when it starts, so only separate statements order a
// position and a snapshot. The role is read on both sides of them. The receive LSN is read after
// the replay LSN, as ReplicaUpper needs.
const prepareSQL = `DEALLOCATE ALL;
PREPARE freshet_positions AS SELECT pg_is_in_recovery(),
  CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0',
  coalesce(pg_last_wal_receive_lsn() - '0/0', 0),
  (extract(epoch FROM clock_timestamp()) * 1000000)::bigint,
  current_setting('synchronous_standby_names'), current_setting('synchronous_commit'),
  CASE WHEN pg_is_in_recovery() THEN 0 ELSE pg_current_wal_insert_lsn() - '0/0' END,
  coalesce(pg_last_wal_replay_lsn() - '0/0', 0), current_setting('lc_monetary'), coalesce((pg_stat_get_wal_receiver()).pid, 0),
  current_setting('restore_command') <> '', (date_part('epoch', pg_conf_load_time()) * 1000000)::bigint;
PREPARE freshet_snapshot AS SELECT pg_current_snapshot(), age('3'::xid);
` + prepareLocksSQL + prepareGlanceSQL + prepareStandbysSQL

// A crash of one backend restarts the server and resets its positions, but the postmaster and its
// start time stay. The statistics, which a crash discards, tell of it. The clock may have been set back between
// the two, so a run goes by their mean and not by the later one.
//
// A primary takes up the log at a checkpoint that has no length, written at shutdown or after
// recovery. It stays the latest for some minutes.
//
// A server that found no statistics at its start had not stopped cleanly. If it replayed nothing even so, pg_resetwal has been run.
// The start resets all statistics at one instant, where pg_stat_reset_shared() takes each kind in turn.
const startedSQL = `SELECT ((extract(epoch FROM pg_postmaster_start_time()) +
  coalesce(extract(epoch FROM pg_stat_get_bgwriter_stat_reset_time()), 0)) * 500000)::bigint,
  ` + sqltext.Booted + `, CASE WHEN redo_lsn = checkpoint_lsn THEN redo_lsn - '0/0' ELSE 0 END,
  current_setting('server_version_num'), ` + catalog.Currencies + `, pg_size_bytes(current_setting('wal_segment_size')), current_setting('wal_block_size'),
  pg_last_wal_replay_lsn() IS NULL AND pg_stat_get_bgwriter_stat_reset_time() - pg_postmaster_start_time() BETWEEN '0' AND '1 min'
    AND pg_stat_get_bgwriter_stat_reset_time() = ALL (ARRAY[(pg_stat_get_archiver()).stats_reset, (pg_stat_get_wal()).stats_reset]),
  ` + commitSourceSQL + `, coalesce((SELECT datfrozenxid FROM pg_database WHERE datname = 'template0'), '0'), pg_is_in_recovery()
FROM pg_control_checkpoint()`

// restSQL asks a replica whether its replay waits between two records. If so, a replay LSN that is read afterwards covers all that it showed before.
const restSQL = "SELECT freshet.replay_rests()"

var errShape = errors.New("the member's reply has an unexpected shape")

// connection is a connection to a member, with what stays true for as long as it lasts.
type connection struct {
	conn *pgconn.PgConn
	id   origin.ConnectionID
	// task must leave its loop before any use of conn but an exchange.
	task  postgres.Loop
	query catalog.Query
	watch watch
	// relations counts the tables and partitions of the catalog that was last loaded.
	relations int
	started   origin.ServerTime
	booted    origin.ServerTime
	resumed   wal.LSN
	firstXID  origin.XID
	segment   wal.LSN
	page      wal.LSN
	// logReset says that the server was started after a crash and pg_resetwal.
	logReset bool
	// currencies is what catalog.Currencies was when the connection was made.
	currencies string
	// database had this name when the connection was made.
	database  wal.Database
	name      string
	locked    origin.Locks
	shares    [origin.Shares]shareLock
	history   wal.History
	admission admission
	interlock interlock
	promotion origin.Promotion
	// primary says that the server has been seen as one, which it then stays. Only a primary is asked for its snapshot.
	primary bool
	// archived says that at the last probe it was a replica that may have been replaying from an archive.
	archived bool

	// setUp says that the catalog query works. Until it does, it is tried again at retryAt.
	setUp   bool
	retryAt time.Time

	commitSource commitSource
	syncSetting  string
	syncStandbys []string
	syncRule     origin.SyncRule
	synchrony    synchrony
	pulse        pulse
	standbys     standbys
	showing      showing

	// ahead has queries that leave with the next exchange, and are run and taken before its own.
	ahead postgres.Batch
	// limitSQL is what limitSilence has yet to run.
	limitSQL string
	// prepareSlots is the SQL that readies lookAtSlots.
	prepareSlots string
	// slots is the answer to that, until a sample has it.
	slots                 *reply
	confirmationsPrepared bool
	// basis is nil unless the last reading found the same role, settings and receiver throughout.
	basis *basis
}

// lockPatience is well under PostgreSQL's deadlock_timeout. A probe reads several of the set-up's tables, and must
// give way to a restore that locks them all before that is failed for the deadlock.
const lockPatience = "250ms"

func connect(ctx context.Context, target postgres.Target, silence time.Duration) (*connection, error) {
	target.Caller().Leave()
	lifetime := strconv.FormatInt(silence.Milliseconds(), 10)
	conn, err := target.Connect(ctx, postgres.ConnOptions{
		Purpose:     postgres.Probe,
		Replication: true,
		Wrap:        target.Caller().Adopt,
		Settings: map[string]string{
			"idle_in_transaction_session_timeout": lifetime,
			// A session that waits, for a lock or to write, is not idle but must not last either.
			"lock_timeout":     lockPatience,
			"tcp_user_timeout": lifetime,
			// A probe prints no row, and the catalog has to know the database's currency.
			"lc_monetary": settings.Untouched,
		},
	})
	if err != nil {
		return nil, err
	}
	s := &connection{conn: conn, id: origin.ConnectionID(rand.Uint64()), task: target.Caller(), query: catalog.Probe(target.Spec)}
	s.limitSQL, s.prepareSlots = "SET idle_session_timeout = "+lifetime, prepareSlotsSQL(target)
	var batch postgres.Batch
	batch.Add(startedSQL, s.takeRun)
	if err = target.AskDatabase(&batch, &s.database, &s.name); err == nil {
		err = batch.Run(ctx, conn)
	}
	if err != nil {
		postgres.Close(conn)
		return nil, err
	}
	return s, nil
}

// takeRun reads the row of startedSQL.
func (s *connection) takeRun(rows [][]string) error {
	r := reply{rows: rows}
	run := r.row(11)
	s.started, s.booted, s.resumed = origin.ServerTime(r.number(run[0])), origin.ServerTime(r.number(run[1])), wal.LSN(r.number(run[2]))
	release := postgres.Release(r.number(run[3]))
	s.currencies, s.segment, s.page, s.logReset = run[4], wal.LSN(r.number(run[5])), wal.LSN(r.number(run[6])), run[7] == "t"
	s.commitSource, s.firstXID, s.primary = commitSource(run[8]), origin.XID(r.number(run[9])), run[10] == "f"
	return cmp.Or(r.err, release.Check())
}

// prepare readies the statements. It is not an error that the catalog's finds no set-up.
func (s *connection) prepare(ctx context.Context) error {
	if err := s.leaveLoop(ctx); err != nil {
		return err
	}
	var batch postgres.Batch
	var ownPrepared bool
	batch.Add(prepareSQL+";"+s.prepareSlots, func([][]string) error {
		ownPrepared = true
		return nil
	})
	batch.Add(s.query.Prepare+";"+s.query.Check, nil) // It comes last, so that the session outlasts its failure.
	err := batch.Run(ctx, s.conn)
	s.watch, s.interlock, s.confirmationsPrepared = watch{}, interlock{}, false
	s.setUp, s.retryAt = err == nil, time.Now().Add(setUpRetry)
	if ownPrepared && catalog.NotSetUp(err) {
		return nil
	}
	return err
}

// limitSilence gives the session the lifetime of its locks, just before it can first take one. Were that done at the login:
//
//  1. A busy node takes over a second to digest a large catalog, and the member ends the session.
//  2. The next session reads the whole catalog again, and so on for ever.
func (s *connection) limitSilence() {
	if s.limitSQL != "" {
		s.ahead.Add(s.limitSQL, nil)
		s.limitSQL = ""
	}
}

// exchange sends the queries together, behind those of ahead, and collects their rows. After an error the connection is
// out of step and must be closed.
func (s *connection) exchange(ctx context.Context, queries []string) (*reply, error) {
	r, err := s.roundTrip(ctx, queries)
	if err != nil {
		return nil, err
	}
	return r, s.flush(ctx)
}

// leaveLoop comes before a slow step. Writers may be waiting for an admission that is in ahead.
func (s *connection) leaveLoop(ctx context.Context) error {
	err := s.flush(ctx)
	s.task.Leave()
	return err
}

// flush runs what is left in ahead, and whatever its answers add.
func (s *connection) flush(ctx context.Context) (err error) {
	for err == nil && !s.ahead.Empty() {
		_, err = s.roundTrip(ctx, nil)
	}
	return err
}

func (s *connection) roundTrip(ctx context.Context, queries []string) (*reply, error) {
	// After a slow write, pgconn may still be reading on a goroutine of its own.
	if err := s.conn.SyncConn(ctx); err != nil {
		return nil, err
	}
	s.task.Attend(s.conn.Conn(), true)
	defer s.task.Attend(s.conn.Conn(), false)
	frontend := s.conn.Frontend()
	ahead := s.ahead.Send(frontend)
	for _, query := range queries {
		frontend.SendQuery(&pgproto3.Query{String: query})
	}
	if err := frontend.Flush(); err != nil {
		return nil, fmt.Errorf("write: %w", err)
	}
	if err := ahead.Receive(frontend.Receive); err != nil {
		return nil, err
	}
	r := &reply{}
	for pending := len(queries); pending > 0; {
		message, err := frontend.Receive()
		if err != nil {
			return nil, fmt.Errorf("read: %w", err)
		}
		switch message := message.(type) {
		case *pgproto3.DataRow:
			r.rows = append(r.rows, postgres.Text(message.Values))
		case *pgproto3.ErrorResponse:
			return nil, pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			pending--
		}
	}
	return r, nil
}
