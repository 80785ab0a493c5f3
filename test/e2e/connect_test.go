package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config/tlstest"
	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// fills reads some cold keys.
func (c *tier) fills() {
	c.Helper()
	for id := 500; id < 520; id++ {
		c.reads(c.client.Get, tripKey(id), tripRow(id, 0))
	}
}

func TestClientsWithDatabaseCredentialsOpenNoConnection(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	s := c.shards[0]
	s.exec("CREATE ROLE app LOGIN; GRANT SELECT ON trips TO app")
	c.awaitFresh()
	for id := range 100 {
		client, err := freshet.Connect(t.Context(), freshet.Options{Addrs: []string{c.nodes[0].addr}, DatabaseURL: "postgres://app@127.0.0.1"}) //nolint:staticcheck // as older programs do
		check(t, err)
		t.Cleanup(client.Close)
		c.reads(client.Get, tripKey(id), tripRow(id, 0))
	}
	for _, m := range s.Members {
		// Each of two guards has up to three.
		if open := pgtest.Value[int](t, m, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' OR application_name LIKE 'freshet:%:fill'"); open > 6 {
			t.Errorf("%s has %d connections for fills", m.Name, open)
		}
	}
}

// startPooler runs PgBouncer in transaction mode, with databases MEMBER for the tier and
// MEMBER_app for writers. Transactions take turns on the sessions.
func (c *tier) startPooler(program string, s *shard) (url func(database string) string) {
	addr := c.freeAddr()
	host, port, _ := net.SplitHostPort(addr)
	settings := "[databases]\n"
	for _, m := range s.Members {
		server, err := pgx.ParseConfig(m.DSN)
		check(c.T, err)
		at := fmt.Sprintf("host=%s port=%d dbname=postgres", server.Host, server.Port)
		settings += fmt.Sprintf("%s = %s user=%s\n", m.Name, at, pgshard.TierRole)
		settings += fmt.Sprintf("%s_app = %s user=%s password=%s\n", m.Name, at, server.User, server.Password)
	}
	settings += fmt.Sprintf("[pgbouncer]\nlisten_addr = %s\nlisten_port = %s\nunix_socket_dir =\nauth_type = any\n"+
		"pool_mode = transaction\ndefault_pool_size = 3\nserver_round_robin = 1\n", host, port)
	if os.Geteuid() == 0 {
		settings += "user = nobody\n"
	}
	c.spawn("pgbouncer", exec.Command(program, c.writeFile("pgbouncer.ini", settings)))
	return func(database string) string { return inDatabase(c.T, pgshard.TierURLAt(addr), database) }
}

func TestFillsAndTokensGoThroughPgBouncer(t *testing.T) {
	program := optional(t, "pgbouncer")
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := prepare(t, l)
		s := c.shards[0]
		pooled := c.startPooler(program, s)
		for i := range s.listed {
			s.listed[i].fillURL = pooled(s.listed[i].name)
		}
		c.start(l.nodes)
		c.awaitFresh()
		c.follows("trips:100", tripRow(100, 0))
		c.fills()
		c.startLoad(func(int) string { return pooled(s.Primary().Name+"_app") + "&default_query_exec_mode=simple_protocol" })
	})
}

func TestMembersThatDemandTLSAndPasswordsAreServed(t *testing.T) {
	t.Parallel()
	const tierPassword = "p@ss w/rd:'"
	c := prepare(t, quorum)
	s := c.shards[0]
	s.exec(fmt.Sprintf("ALTER ROLE freshet PASSWORD $$%s$$", tierPassword))
	install, err := pgbin.Find()
	check(t, err)
	certificate := tlstest.New(t)
	verified := "/postgres?sslmode=verify-full&sslrootcert=" + certificate.Cert
	for i, m := range s.Members {
		for name, source := range map[string]string{"server.crt": certificate.Cert, "server.key": certificate.Key} {
			content, err := os.ReadFile(source)
			check(t, err)
			check(t, os.WriteFile(filepath.Join(m.DataDir, name), content, 0o600))
			check(t, install.Own(filepath.Join(m.DataDir, name)))
		}
		rules := "host all,replication postgres all scram-sha-256\nhostssl all all all scram-sha-256\n"
		check(t, os.WriteFile(filepath.Join(m.DataDir, "pg_hba.conf"), []byte(rules), 0o600))
		s.set(m, "ssl", "on")
		s.listed[i].url = "postgres://freshet@" + m.Addr + verified
	}
	c.settings = fmt.Sprintf("database: {password: {file: %s}}", c.writeFile("password", tierPassword+"\n"))
	c.start(2)
	c.awaitFresh()
	c.command("doctor")
	c.follows("trips:100", tripRow(100, 0))
	c.fills()
	c.startLoad(c.toPrimary)

	// A new password takes a reload, and no restart.
	s.exec("ALTER ROLE freshet PASSWORD 'rotated'")
	c.writeFile("password", "rotated")
	for _, n := range c.nodes {
		n.Signal(syscall.SIGHUP)
	}
	for _, m := range s.Members {
		pgtest.Exec(t, m, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'freshet'")
	}
	s.setRev(100, 1)
	c.follows("trips:100", tripRow(100, 1))
	c.follows("trips:201", tripRow(201, 0))
	c.warm("trips:100")
}
