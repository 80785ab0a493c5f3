package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
)

// A node without etcd counts its drops anew at each start, so a later drop can have the count of the one in its file.
func TestADropRemovesAFileThatCameAfterAnEarlierDrop(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, solo.with(savedSchema, "trips"))
	n := c.nodes[0]
	c.command("drop", "--table", "trips")
	c.shards[0].exec("CALL replenish()")
	c.saveAndStop(n)
	c.startNode(n)
	if load := c.awaitLoad(n, 0); load.Rows < savedTrips {
		t.Errorf("rows from after the first drop were left out: %+v", load)
	}
	c.command("drop", "--table", "trips")
	if _, err := os.Stat(c.file()); !os.IsNotExist(err) {
		t.Errorf("the file outlasts the second drop: %v", err)
	}
}

func TestADropRemovesAFileThatTheNodeHasNotOpened(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, solo.with(savedSchema, "trips"))
	n := c.nodes[0]
	c.saveAndStop(n)
	// A node that cannot count its loads opens no file.
	loads := filepath.Join(c.dataDir(n), "loads")
	check(t, os.RemoveAll(loads))
	check(t, os.Mkdir(loads, 0o700))
	c.startNode(n)
	c.awaitFresh()
	c.command("drop", "--table", "trips")
	if _, err := os.Stat(c.file()); !os.IsNotExist(err) {
		t.Errorf("the file outlasts the drop: %v", err)
	}

	c.Log("A drop fails for as long as a file cannot be removed.")
	c.saveAndStop(n)
	c.startNode(n)
	c.awaitFresh()
	check(t, os.Remove(c.file()))
	check(t, os.MkdirAll(filepath.Join(c.file(), "in the way"), 0o700))
	for range 2 {
		said, err := exec.Command(binary(t), "drop", "--table", "trips", "--config", n.file).CombinedOutput()
		if err == nil || !strings.Contains(string(said), "could not be removed") {
			t.Errorf("the command gave %v, and said: %s", err, said)
		}
	}
}

// The stream has no commit for a renamed label, so the landmark stays before it. Run again on a restored copy, the
// migration gets the same transaction id, and so the table gets the same fingerprint.
func TestALateNodeSavesNoRowFromAfterAChangeThatItsLandmarkPrecedes(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, layout{nodes: 3}.with(savedSchema, "trips"))
	s := c.shards[0]
	var status admin.Status
	c.awaitTripwire()
	check(t, c.nodes[0].fetch("/v1/status", &status))
	late := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return !slices.Contains(status.Shards[0].Keepers, placement.NodeID(n.name)) })]
	c.stopNode(late)
	check(t, os.RemoveAll(c.dataDir(late)))

	s.exec("CALL replenish()")
	s.exec("CHECKPOINT")
	primary := s.Primary()
	output(t, exec.Command("cp", "-a", primary.DataDir, primary.DataDir+".copy"))
	rename := func(to string) (xid string) {
		s.exec("ALTER TYPE state RENAME VALUE 'new' TO '" + to + "'")
		check(t, pgtest.Connect(t, primary.DSN).QueryRow(t.Context(), "SELECT xmin::text FROM pg_enum WHERE enumlabel = $1", to).Scan(&xid))
		return xid
	}
	first := rename("requsted")
	for _, n := range c.nodes {
		if n != late {
			c.awaitNextPoll(n) // so that the late node hears only of the new label
		}
	}
	c.startNode(late)
	c.awaitFresh()
	for key := range c.truth {
		c.warm(key)
	}
	for range 3 {
		c.awaitNextPoll(late)
	}
	c.stopNode(late)
	for _, n := range c.nodes {
		n.Kill()
	}

	primary.Kill()
	check(t, os.RemoveAll(primary.DataDir))
	check(t, os.Rename(primary.DataDir+".copy", primary.DataDir))
	check(t, primary.Start(t.Context()))
	if second := rename("requested"); second != first {
		t.Fatalf("the migrations have the ids %s and %s", first, second)
	}
	c.startNode(late)
	c.awaitLoad(late, 0)
	c.agrees(late)
}

// A subscription's commit has the publisher's time. A restored copy that applies it again at the same place gives it the same stamp.
func TestARelayedCommitIsALandmarkOnlyWithinItsRun(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, solo.with(savedSchema, "trips"))
	n, s := c.nodes[0], c.shards[0]
	s.exec("SELECT pg_replication_origin_create('publisher')")
	c.marking = "SELECT pg_replication_origin_session_setup('publisher'), pg_replication_origin_xact_setup('0/1', '2020-01-01');"
	c.play(
		downtime{name: "the run goes on", happen: func() { s.exec(someWrites) }, keeps: unchangedBySomeWrites},
		downtime{name: "another run begins", happen: s.crash, why: "a subscription's"},
	)
	c.prints("a subscription's", n, "status")
}
