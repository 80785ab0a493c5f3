package shardtest

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// StartPooler puts PgBouncer before a member, with two sessions taken in turn by transactions. Every client acts as the role.
func StartPooler(t testing.TB, m *pgshard.Member, role string) (url string) {
	t.Helper()
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/pgbouncer"); err != nil {
			t.Skip("pgbouncer is not installed")
		}
	}
	var claims ports.Claims
	t.Cleanup(claims.Release)
	addr, err := claims.Free("127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := strings.Cut(addr, ":")
	_, memberPort, _ := strings.Cut(m.Addr, ":")
	dir := t.TempDir()
	ini := filepath.Join(dir, "pgbouncer.ini")
	settings := fmt.Sprintf(`[databases]
postgres = host=127.0.0.1 port=%s user=%s
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %s
unix_socket_dir =
auth_type = any
pool_mode = transaction
default_pool_size = 2
server_round_robin = 1
`, memberPort, role, port)
	if me, err := user.Current(); err == nil && me.Uid == "0" {
		settings += "user = nobody\n"
	}
	if err := os.WriteFile(ini, []byte(settings), 0o600); err != nil {
		t.Fatal(err)
	}
	pooler, err := proc.Start(exec.Command(program, ini), filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(pooler.Kill)
	url = pgshard.TierURLAt(addr)
	for pooler.Alive() {
		if conn, err := pgconn.Connect(t.Context(), url); err == nil {
			conn.Close(t.Context())
			return url
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Fatal(pooler.Err())
	return ""
}
