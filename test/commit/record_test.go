package commit_test

import (
	"database/sql"
	"errors"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/token"
)

// A token that claimed a record which no replica has would be reported lost at the next failover.
func TestATokenClaimsARecordOnlyIfThatIsAsDurableAsItsWrite(t *testing.T) {
	t.Parallel()
	for _, driver := range []string{"pgx", "database/sql"} {
		t.Run(driver, func(t *testing.T) {
			t.Parallel()
			shard, _ := startShard(t, 1, config.AcksQuorum)
			switchOff(t, shard)
			primary := shard.Primary()
			db, err := sql.Open("pgx", primary.DSN)
			check(t, err)
			defer db.Close()
			commit := func() (recorded func() bool) {
				w, outcome := begin(t, primary), make(chan error, 1)
				if driver == "pgx" {
					go func() { outcome <- w.session.Commit(t.Context(), w.Tx) }()
				} else {
					tx, err := db.BeginTx(t.Context(), nil)
					check(t, err)
					_, err = tx.ExecContext(t.Context(), "INSERT INTO trips VALUES ($1)", lastTrip.Add(1))
					check(t, err)
					go func() { outcome <- w.session.CommitSQL(t.Context(), tx) }()
				}
				return func() bool {
					check(t, <-outcome)
					return isRecorded(t, w.session)
				}
			}
			if recorded := commit(); !recorded() {
				t.Error("a healthy shard's token has no record")
			}

			obstacle := begin(t, primary, lockTheReach)
			recorded := commit()
			awaitWait(t, primary, "relation")
			shard.Replicas()[0].Kill()
			check(t, obstacle.Rollback(t.Context()))
			awaitWait(t, primary, "SyncRep")
			pgtest.Exec(t, primary, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
			if recorded() {
				t.Error("the token claims a record whose wait for a replica was cancelled")
			}
		})
	}
}

func TestATokenBySQLFailsIfItsRecordsWaitIsCancelled(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 1, config.AcksQuorum)
	primary := shard.Primary()
	conn, outcome := pgtest.Connect(t, primary.DSN), make(chan error, 1)
	obstacle := begin(t, primary, lockTheReach)
	go func() { outcome <- conn.QueryRow(t.Context(), "SELECT freshet.token()").Scan(new(string)) }()
	awaitWait(t, primary, "relation")
	shard.Replicas()[0].Kill()
	check(t, obstacle.Rollback(t.Context()))
	awaitWait(t, primary, "SyncRep", "PgSleep")
	pgtest.Exec(t, primary, "SELECT pg_cancel_backend($1)", conn.PgConn().PID())
	var broken error
	if <-outcome == nil {
		broken = errors.New("got a token whose record no replica has")
	}
	if pgtest.Value[int](t, primary, "SELECT current_setting('server_version_num')::int") < 170000 {
		knownbug.Expect(t, "V404", broken)
	}
	check(t, broken)
}

// lockTheReach holds up a token's record, whichever lane that takes.
const lockTheReach = `DO $$ DECLARE lane regclass; BEGIN
	FOREACH lane IN ARRAY freshet.lanes() LOOP EXECUTE format('ALTER SEQUENCE %s CACHE 1', lane); END LOOP; END $$`

func awaitWait(t *testing.T, primary *pgshard.Member, events ...string) {
	await(t, "a backend to wait", func() bool {
		return pgtest.Value[bool](t, primary, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = ANY ($1))", events)
	})
}

func isRecorded(t *testing.T, session *freshet.Session) bool {
	parts, err := token.Parse(nil, []byte(session.Token()))
	check(t, err)
	return parts[0].Recorded()
}
