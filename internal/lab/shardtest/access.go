package shardtest

import (
	"os"
	"path/filepath"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// RefusePhysicalReplication leaves a member with only an ordinary line in pg_hba.conf.
func (s *Shard) RefusePhysicalReplication(m *pgshard.Member) {
	s.t.Helper()
	Must(s.t, os.WriteFile(filepath.Join(m.DataDir, "pg_hba.conf"), []byte("host all all all trust\n"), 0o600))
	loaded := pgtest.Value[string](s.t, m, "SELECT pg_conf_load_time()::text")
	pgtest.Exec(s.t, m, "SELECT pg_reload_conf()")
	AwaitSQL(s.t, m, "SELECT pg_conf_load_time() > '"+loaded+"'")
}
