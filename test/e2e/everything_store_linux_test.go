package e2e

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// pooledShard is a shard whose members come from Patroni's API. Each has a loopback address of its own, with a PgBouncer on the same port.
type pooledShard struct {
	*patroniShard
	poolPort string
	poolers  map[*managed]*proc.Process
}

// poolerSettings has the database postgres for fills, and app for the application and the operator.
const poolerSettings = `[databases]
postgres = host=%[1]s port=%[2]d user=freshet
app = host=%[1]s port=%[2]d user=postgres dbname=postgres
[pgbouncer]
listen_addr = %[1]s
listen_port = %[3]s
unix_socket_dir =
auth_type = any
pool_mode = transaction
server_round_robin = 1
`

func startPooledShard(c *tier, patroni, pgbouncer string) *pooledShard {
	host := func(member int) string { return fmt.Sprintf("127.0.%d.%d", len(c.shards)+1, member) }
	s := &pooledShard{
		patroniShard: startPatroniOn(c, patroni, briskly, host(1), host(2), host(3)),
		poolPort:     c.freePort(), poolers: map[*managed]*proc.Process{},
	}
	s.put("freshet.yaml", "") // The callback is no default, so it must do nothing.
	s.shard.settings = "fill_port: " + s.poolPort + "\n    "
	for _, m := range s.members {
		s.shard.patroni = append(s.shard.patroni, m.api)
		server, err := pgx.ParseConfig(m.dsn)
		check(c.T, err)
		settings := fmt.Sprintf(poolerSettings, m.host, server.Port, s.poolPort)
		if os.Geteuid() == 0 {
			settings += "user = nobody\n"
		}
		s.poolers[m] = c.spawn(m.name+"-pgbouncer", exec.Command(pgbouncer, c.writeFile(m.name+".ini", settings)))
	}
	return s
}

// primary returns the member that takes writes. Once that is lost, it asks the others' Patroni, as a load balancer would.
func (s *pooledShard) primary() *managed {
	if last := s.leader.Load(); last.patroni.Alive() {
		return last
	}
	time.Sleep(250 * time.Millisecond)
	for _, m := range s.running() {
		reply, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + m.api + "/primary")
		if err != nil {
			continue
		}
		reply.Body.Close()
		if reply.StatusCode == http.StatusOK {
			s.leader.Store(m)
		}
	}
	return s.leader.Load()
}

func (s *pooledShard) running() []*managed {
	return slices.DeleteFunc(slices.Clone(s.members), func(m *managed) bool { return !m.patroni.Alive() })
}

func (s *pooledShard) appURL() string { return s.appURLAt(s.primary()) }

func (s *pooledShard) appURLAt(m *managed) string {
	return fmt.Sprintf("postgres://postgres@%s:%s/app?sslmode=disable&default_query_exec_mode=simple_protocol", m.host, s.poolPort)
}

// run repeats a transaction of the operator's until it commits, and then scans its row, if one is wanted.
func (s *pooledShard) run(sql string, into ...any) {
	s.Helper()
	eventually(s.T, func() error {
		ctx, cancel := context.WithTimeout(s.Context(), patience)
		defer cancel()
		primary := s.primary()
		conn, err := pgx.Connect(ctx, s.appURLAt(primary))
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		results, err := conn.PgConn().Exec(ctx, s.inService(primary)+sql).ReadAll()
		if err != nil || into == nil {
			return err
		}
		last := results[len(results)-1]
		return pgx.ScanRow(conn.TypeMap(), last.FieldDescriptions, last.Rows[0], into...)
	})
}

// inService returns the statement that the manual asks for while a member is down.
func (s *pooledShard) inService(primary *managed) string {
	replicas := slices.DeleteFunc(s.running(), func(m *managed) bool { return m == primary })
	if len(replicas) > 1 {
		return ""
	}
	return fmt.Sprintf("SET LOCAL freshet.in_service = '%s';", replicas[0].name)
}

// losePrimary ends all that runs on the primary's machine, with writes under way. Patroni promotes the synchronous
// replica, and would strand the other if that had received more. So the other's sender stops a moment earlier.
func (s *pooledShard) losePrimary() {
	s.Helper()
	m := s.primary()
	ctx, db := s.Context(), pgtest.Connect(s.T, m.dsn)
	var sender int
	check(s.T, db.QueryRow(ctx, "SELECT pid FROM pg_stat_replication WHERE application_name ~ '^m' AND sync_state <> 'sync'").Scan(&sender))
	check(s.T, syscall.Kill(sender, syscall.SIGSTOP))
	var sent string
	check(s.T, db.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&sent))
	eventually(s.T, func() error {
		var ahead bool
		err := db.QueryRow(ctx, "SELECT flush_lsn >= $1::text::pg_lsn FROM pg_stat_replication WHERE sync_state = 'sync'", sent).Scan(&ahead)
		return cmp.Or(err, complain(ahead, "the synchronous replica is behind"))
	})
	m.patroni.Kill()
	output(s.T, s.install.Command("pg_ctl", "stop", "-D", m.dataDir, "-m", "immediate", "--no-wait"))
	_ = syscall.Kill(sender, syscall.SIGKILL) // as the postmaster does after 5 s
	s.poolers[m].Kill()
}

// hasPooledFills reports whether some PgBouncer has opened a session for the nodes.
func (s *pooledShard) hasPooledFills() bool {
	return slices.ContainsFunc(s.members, func(m *managed) bool {
		log, err := os.ReadFile(filepath.Join(s.dir, m.name+"-pgbouncer.log"))
		check(s.T, err)
		return regexp.MustCompile(`postgres/freshet@\S+ new connection to server`).Match(log)
	})
}
