package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

// The node runs throughout, and cannot log in to the copy until that has crashed.
func TestABaseBackupThatPassesATokenOutOfReachAndCrashesIsReported(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	s.exec("ALTER ROLE freshet NOLOGIN")
	copied := s.copyRunning(s.Primary())
	s.exec("ALTER ROLE freshet LOGIN")
	check(t, os.WriteFile(filepath.Join(copied, "backup_label.old"), []byte("as a base backup's first start leaves it"), 0o644))
	reader := c.readersToken("trips:1", 1, 1)

	s.restoreFrom(copied, s.Primary())
	s.exec(padding)
	s.crash()
	s.exec("ALTER ROLE freshet LOGIN")
	c.follows("trips:1", tripRow(1, 0))
	c.isToldOnce(reader, "trips:1", tripRow(1, 0))

	s.exec(admitByHand)
	reader = c.readersToken("trips:1", 1, 2)
	s.crash()
	c.awaitNewerProof()
	c.reads(c.resume(reader).Get, "trips:1", tripRow(1, 2))
}

func TestARestoreAndAnUpgradeAreReportedByANewNode(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	copied := s.copyRunning(s.Primary())
	reader := c.readersToken("trips:1", 1, 1)
	c.killNodes()
	s.restoreFrom(copied, s.Primary())
	check(t, s.Primary().Upgrade(t.Context()))
	c.launch()
	c.isToldOnce(reader, "trips:1", tripRow(1, 0))
}
