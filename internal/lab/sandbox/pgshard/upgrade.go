package pgshard

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
)

// Upgrade stops a lone primary, passes its data through pg_upgrade, and starts it again. The release
// stays the same, but as after any upgrade it is a new database system, on timeline 1.
func (m *Member) Upgrade(ctx context.Context) error {
	old := m.DataDir + ".old"
	trustLocal := func(dir string) error {
		return m.writeFile(filepath.Join(dir, "pg_hba.conf"), "local all all trust"+accessRules)
	}
	for _, step := range []func() error{
		func() error { return m.Stop(ctx) },
		func() error { return os.Rename(m.DataDir, old) },
		func() error { return m.initialize(ctx) },
		func() error { return trustLocal(old) },
		func() error { return trustLocal(m.DataDir) },
		func() error {
			cmd := m.shard.install.Command("pg_upgrade", "--no-sync", "-U", superuser, "-b", m.shard.install.Dir, "-d", old, "-D", m.DataDir)
			cmd.Dir = old // It must be able to write there.
			return m.runCommand(ctx, cmd)
		},
		func() error { return m.Start(ctx) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("upgrade %s: %w", m.Name, err)
		}
	}
	return nil
}

// ResetLog runs pg_resetwal on a member that is down. After a crash, that loses the writes since its last checkpoint.
func (m *Member) ResetLog(ctx context.Context) error {
	return m.run(ctx, "pg_resetwal", "--force", m.DataDir)
}
