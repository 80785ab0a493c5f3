package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// The directory of its file is also each node's working, home and temporary directory.
func TestNodesKeepNothingOnDisk(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	c.plan(2)
	for _, n := range c.nodes {
		c.configure(n)
		home := t.TempDir()
		file := filepath.Join(home, "freshet.yaml")
		check(t, os.Rename(n.file, file))
		n.file = file
		cmd := exec.Command(binary(t), "node", "--config", file)
		cmd.Dir, cmd.Env = home, os.Environ()
		for _, name := range []string{"HOME", "TMPDIR", "XDG_CACHE_HOME", "XDG_CONFIG_HOME", "XDG_DATA_HOME", "XDG_STATE_HOME"} {
			cmd.Env = append(cmd.Env, name+"="+home)
		}
		n.Process = c.spawn(n.name, cmd)
	}
	leftNothing := func(n *node) {
		t.Helper()
		entries, err := os.ReadDir(filepath.Dir(n.file))
		check(t, err)
		if len(entries) != 1 {
			t.Errorf("the directory of %s holds %v", n.name, entries)
		}
	}
	c.client = c.connect()
	c.awaitFresh()
	c.warm("trips:1")
	c.shards[0].setRev(1, 1)
	c.follows("trips:1", tripRow(1, 1))
	for _, n := range c.nodes {
		leftNothing(n)
		n.Stop(syscall.SIGTERM, patience)
		check(t, n.Err())
		leftNothing(n)
	}
}

func TestOnlyTheTwoKeepersConnectToAMemberHoweverManyNodesMiss(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 4})
	// Keepers change as nodes join, so an early look may find a former one. Each follows new misses.
	id := 0
	eventually(t, func() error {
		for range 20 {
			id++
			c.warm(tripKey(id))
		}
		connected := pgtest.Value[[]string](t, c.shards[0].Primary(), `SELECT array(SELECT DISTINCT split_part(application_name, ':', 2)
			FROM pg_stat_activity WHERE usename = $1)`, pgshard.TierRole)
		return complain(len(connected) == 2, "the member has connections from %q", connected)
	})
}
