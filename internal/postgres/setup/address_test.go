package setup_test

import (
	"errors"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// serve runs a server on a member's data directory, or on a copy of that, at another address.
func serve(t *testing.T, m *pgshard.Member, directory, addr string) *pgx.Conn {
	t.Helper()
	host, port, _ := net.SplitHostPort(addr)
	p, err := proc.Start(installation(t).Command("postgres", "-D", directory, "-h", host, "-p", port, "-k", ""), directory+".log")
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
}

func TestAServerWithTwoAddressesNeedsNoNodeAfterARestart(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"listen_addresses": "127.0.0.1,127.0.0.2"}}).Primary()
	pgtest.Exec(t, m, tripsSQL+";"+withAdmin)
	pgtest.Exec(t, m, "SET SESSION AUTHORIZATION admin;"+presentSetUp())
	for _, addr := range []string{samePortAs(m), samePortAs(m), m.Addr, samePortAs(m)} {
		run(t, pgtest.Connect(t, m.DSNAt(addr)), write)
		crashAndStart(t, m)
	}
}

// The server cannot tell these two apart.
func TestAfterACleanStopAServerTakesWritesAtANewAddressAndItsSnapshotDoesNot(t *testing.T) {
	t.Parallel()
	a := setUpByOwner(t, 0, "REPLICATION").Primary()
	shardtest.Must(t, a.Stop(t.Context()))
	directory := snapshot(t, a)
	shardtest.Must(t, a.Stop(t.Context()))
	run(t, serve(t, a, a.DataDir, strings.Replace(a.Addr, ".1:", ".3:", 1)), write)
	_, err := serve(t, a, directory, samePortAs(a)).Exec(t.Context(), write)
	var broken error
	if err == nil {
		broken = errors.New("the snapshot took a write")
	}
	knownbug.Expect(t, "M203", broken)
}
