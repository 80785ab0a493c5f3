package setup_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// onANetwork has a server see each of its loopback addresses as a network card's. It must run before the set-up.
const onANetwork = `ALTER FUNCTION pg_catalog.inet_server_addr RENAME TO real_server_addr;
	CREATE FUNCTION pg_catalog.inet_server_addr() RETURNS inet LANGUAGE sql STABLE RETURN real_server_addr() & '0.255.255.255' | '10.0.0.0';`

// serve runs a server on a member's data directory, or on a copy of that, at another address.
func serve(t *testing.T, m *pgshard.Member, directory, addr string) *pgx.Conn {
	t.Helper()
	host, port, _ := net.SplitHostPort(addr)
	p, err := proc.Start(installation(t).Command("postgres", "-D", directory, "-h", host, "-p", port, "-k", socketsAt(addr)), directory+".log")
	shardtest.Must(t, err)
	t.Cleanup(func() { p.Stop(syscall.SIGQUIT, time.Minute) })
	shardtest.Await(t, "the server starts", func() bool {
		conn, err := pgx.Connect(t.Context(), m.DSNAt(addr))
		return err == nil && conn.Close(t.Context()) == nil
	})
	return pgtest.Connect(t, m.DSNAt(addr))
}

// snapshot copies a member's files while it is down.
func snapshot(t *testing.T, m *pgshard.Member) (directory string) {
	t.Helper()
	directory = filepath.Clean(m.DataDir) + "-snapshot"
	m.Kill()
	shardtest.Must(t, exec.CommandContext(t.Context(), "cp", "-a", m.DataDir, directory).Run())
	shardtest.Must(t, m.Start(t.Context()))
	return directory
}

func samePortAs(m *pgshard.Member) string {
	_, port, _ := net.SplitHostPort(m.Addr)
	return net.JoinHostPort("127.0.0.2", port)
}

// freeAddress returns that of a server which has stopped.
func freeAddress(t *testing.T) string {
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	m.Kill()
	return m.Addr
}

func TestASnapshotWithThePortAndTheSlotTakesNoWriteAtAnotherAddress(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		replicas  int
		attribute string
		setUp     bool
	}{
		"lone": {0, "REPLICATION", false}, "with no slot": {0, "NOREPLICATION", false}, "with a replica": {1, "REPLICATION", false}, "set up again": {0, "REPLICATION", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := setUpByOwner(t, c.replicas, c.attribute)
			a := shard.Primary()
			copied := serve(t, a, snapshot(t, a), samePortAs(a))
			if c.setUp {
				run(t, copied, "SET SESSION AUTHORIZATION owner;"+setup.SQL(shard.Spec, 0, pgshard.TierRole))
			}
			run(t, copied, "SELECT freshet.token()")
			expectState(t, copied, write, "25006")
			run(t, copied, "SELECT freshet.admit();"+write)
			pgtest.Exec(t, a, write)
		})
	}
}

func TestASnapshotOfAServerThatWasSetUpAloneTakesNoWrite(t *testing.T) {
	t.Parallel()
	for _, attribute := range []string{"SUPERUSER", "REPLICATION"} {
		t.Run(attribute, func(t *testing.T) {
			t.Parallel()
			a := setUpByOwner(t, 0, attribute).Primary()
			expectState(t, serve(t, a, snapshot(t, a), freeAddress(t)), write, "25006")
		})
	}
}

func TestAPrimaryThatRestartsOnAnotherPortOfItsMachineNeedsNoNode(t *testing.T) {
	t.Parallel()
	for replicas := range 2 {
		a := shardtest.StartWithTrips(t, pgtest.Options{Replicas: replicas, Async: true}).Primary()
		a.Kill()
		run(t, serve(t, a, a.DataDir, freeAddress(t)), write)
	}
}

func TestADumpOfFreshetsRowsAdmitsNoCopy(t *testing.T) {
	t.Parallel()
	shard := setUpByOwner(t, 1, "NOREPLICATION")
	a, b := shard.Members[0], shard.Members[1]
	shardtest.Must(t, b.RestartAsPrimary(t.Context()))
	restore(t, b, dump(t, a, "--data-only", "--disable-triggers", "--table=freshet.unrecovered"))
	expect(t, b, "SELECT freshet.stayed_primary()", "false")
	pgtest.Exec(t, a, "VACUUM")
	expect(t, a, "SELECT freshet.stayed_primary()", "true")
}

func TestAnyWritersAddressIsRemembered(t *testing.T) {
	t.Parallel()
	a := setUpByOwner(t, 0, "REPLICATION").Primary()
	pgtest.Exec(t, a, "SELECT setval('freshet.addresses', 0)") // as after a set-up by a Unix socket
	pgtest.Exec(t, a, write)
	expectState(t, serve(t, a, snapshot(t, a), samePortAs(a)), write, "25006")
	pgtest.Exec(t, a, write)
}

func TestAServerWithTwoAddressesNeedsNoNodeAfterARestart(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"listen_addresses": "127.0.0.1,127.0.0.2"}}).Primary()
	pgtest.Exec(t, m, onANetwork+tripsSQL+";"+withAdmin)
	pgtest.Exec(t, m, "SET SESSION AUTHORIZATION admin;"+presentSetUp())
	for _, addr := range []string{samePortAs(m), samePortAs(m), m.Addr, samePortAs(m)} {
		run(t, pgtest.Connect(t, m.DSNAt(addr)), write)
		crashAndStart(t, m)
	}
}

func TestASnapshotOfAStoppedServerTakesNoWriteAtAnotherAddress(t *testing.T) {
	t.Parallel()
	a := setUpByOwner(t, 0, "REPLICATION").Primary()
	shardtest.Must(t, a.Stop(t.Context()))
	expectState(t, serve(t, a, snapshot(t, a), samePortAs(a)), write, "25006")
	pgtest.Exec(t, a, write)
}

// bySocket connects to the server that serve has started at an address.
func bySocket(t *testing.T, m *pgshard.Member, addr string) *pgx.Conn {
	t.Helper()
	settings, err := pgx.ParseConfig(m.DSNAt(addr))
	shardtest.Must(t, err)
	settings.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", fmt.Sprintf("%s/.s.PGSQL.%d", socketsAt(addr), settings.Port))
	}
	conn, err := pgx.ConnectConfig(t.Context(), settings)
	shardtest.Must(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// socketsAt names a place in Linux's abstract namespace. Elsewhere it is empty.
func socketsAt(addr string) string {
	if runtime.GOOS != "linux" {
		return ""
	}
	return "@freshet-" + addr
}

func setUpForSockets(t *testing.T) *pgshard.Member {
	t.Helper()
	if socketsAt("") == "" {
		t.Skip("this needs Linux")
	}
	a := setUpByOwner(t, 0, "REPLICATION").Primary()
	rules := filepath.Join(a.DataDir, "pg_hba.conf")
	byTCP, err := os.ReadFile(rules)
	shardtest.Must(t, err)
	shardtest.Must(t, os.WriteFile(rules, append(byTCP, "\nlocal all all trust\n"...), 0o600))
	return a
}

func TestASnapshotTakesNoWriteByTheSocketThatItsSourcesWritersUsed(t *testing.T) {
	t.Parallel()
	a := setUpForSockets(t)
	a.Kill()
	serve(t, a, a.DataDir, a.Addr)
	run(t, bySocket(t, a, a.Addr), "SELECT freshet.admit();"+write)
	directory := filepath.Clean(a.DataDir) + "-snapshot"
	shardtest.Must(t, installation(t).Command("pg_ctl", "stop", "-D", a.DataDir).Run())
	shardtest.Must(t, exec.CommandContext(t.Context(), "cp", "-a", a.DataDir, directory).Run())
	serve(t, a, directory, samePortAs(a))
	expectState(t, bySocket(t, a, samePortAs(a)), write, "25006")
}

func TestASnapshotTakesNoWriteByTheLoopbackAddressThatItsSourcesWritersUsed(t *testing.T) {
	t.Parallel()
	a := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, a, tripsSQL+";"+withAdmin)
	pgtest.Exec(t, a, "SET SESSION AUTHORIZATION admin;"+presentSetUp()+write)
	// Neither of these begins a run that could be a copy's.
	pgtest.Exec(t, a, "VACUUM FULL")
	pgtest.Exec(t, a, write)
	shardtest.Must(t, syscall.Kill(int(pgtest.Connect(t, a.DSN).PgConn().PID()), syscall.SIGKILL))
	shardtest.Await(t, "it has recovered, and takes a write", func() bool {
		return a.Exec(t.Context(), "DO $$ BEGIN ASSERT pg_last_wal_replay_lsn() IS NOT NULL; END $$;"+write) == nil
	})

	directory := snapshot(t, a)
	a.Kill()
	copied := serve(t, a, directory, a.Addr)
	expectState(t, copied, write, "25006")
	run(t, copied, "SELECT freshet.admit();"+write)
}

func TestASnapshotOfAServerWithNoKnownAddressTakesNoWrite(t *testing.T) {
	t.Parallel()
	a := setUpByOwner(t, 0, "REPLICATION").Primary()
	pgtest.Exec(t, a, "SELECT setval('freshet.addresses', 0)") // as after a set-up by a Unix socket, and no write
	expectState(t, serve(t, a, snapshot(t, a), samePortAs(a)), write, "25006")
}

func TestAWriterAtAKnownAddressEndsTheWaitOfOneOnAUnixSocket(t *testing.T) {
	t.Parallel()
	a := setUpForSockets(t)
	pgtest.Exec(t, a, write)
	copied := serve(t, a, snapshot(t, a), samePortAs(a))
	expectState(t, bySocket(t, a, samePortAs(a)), write, "25006")
	expectState(t, copied, write, "25006")

	// The original's usual writer needs no node, though a stranger came first.
	a.Kill()
	usual, local := serve(t, a, a.DataDir, a.Addr), bySocket(t, a, a.Addr)
	expectState(t, local, write, "25006")
	run(t, usual, write)
	run(t, local, write)
	run(t, local, "SELECT setval('freshet.noted', 1);"+write) // as after another restart
}

func TestEachRunsFirstHeldWriterWaitsForANode(t *testing.T) {
	t.Parallel()
	a := setUpByOwner(t, 0, "REPLICATION").Primary()
	var last int64
	for range 2 {
		pgtest.Exec(t, a, "SELECT freshet.admit(), setval('freshet.addresses', 6)") // as if its writers came another way
		shardtest.Must(t, a.Stop(t.Context()))
		shardtest.Must(t, a.Start(t.Context()))
		expectError(t, a, write, held)
		since := pgtest.Value[int64](t, a, "SELECT last_value FROM freshet.held_since")
		if since == last {
			t.Error("the writer had the last run's deadline")
		}
		last = since
	}
}
