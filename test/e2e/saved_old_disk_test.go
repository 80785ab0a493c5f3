package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

func TestALoneNodesDropOutlastsADiskFromBeforeIt(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, solo.with(savedSchema+"; CREATE EXTENSION pg_surgery", "trips"))
	n, s := c.nodes[0], c.shards[0]
	c.saveAndStop(n)
	earlier, err := os.ReadFile(c.file())
	check(t, err)
	c.startNode(n)
	check(t, complain(c.awaitLoad(n, 0).Rows >= savedTrips, "the file was of no use"))
	c.awaitFresh()
	s.exec("SELECT heap_force_kill('trips'::regclass, ARRAY(SELECT ctid FROM trips WHERE id <= 100))")
	c.command("drop", "--table", "trips")
	n.Kill()

	check(t, os.WriteFile(c.file(), earlier, 0o600))
	c.startNode(n)
	if load := c.awaitLoad(n, 0); load.Rows != 0 || load.Changed < savedTrips {
		t.Errorf("the load was %+v", load)
	}
	c.agrees(n)

	c.Log("A drop fails while the primary cannot take its mark.")
	s.Primary().Kill()
	said, err := exec.Command(binary(t), "drop", "--table", "trips", "--config", n.file).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "run this again") {
		t.Errorf("the command gave %v, and said: %s", err, said)
	}
}

// The file's name is a link to a link, which leads to a directory until the node has failed to read that.
func TestAPassingErrorOfTheDiskCostsNoSavedRow(t *testing.T) {
	t.Parallel()
	c := deploySavers(t, solo.with(savedSchema, "trips"))
	n, between := c.nodes[0], filepath.Join(c.dir, "between")
	c.saveAndStop(n)
	rows := filepath.Join(c.dir, "rows")
	check(t, os.Rename(c.file(), rows))
	check(t, os.Symlink(c.dir, between))
	check(t, os.Symlink(between, c.file()))
	c.startNode(n)
	eventually(t, func() error {
		log, err := os.ReadFile(filepath.Join(c.dir, n.name+".log"))
		return complain(bytes.Contains(log, []byte("is a directory")), "no read has failed (%v)", err)
	})
	check(t, os.Rename(rows, between))
	if load := c.awaitLoad(n, 0); load.Rows < savedTrips {
		t.Errorf("the load was %+v", load)
	}
}

func TestALoneNodesDropOutlastsAnOldDiskAndAFailover(t *testing.T) {
	t.Parallel()
	c := launchSavers(prepare(t, asyncPair.with(savedSchema+"; CREATE EXTENSION pg_surgery", "trips")), 1)
	n, s := c.nodes[0], c.shards[0]
	c.saveAndStop(n)
	earlier, err := os.ReadFile(c.file())
	check(t, err)
	c.startNode(n)
	c.awaitLoad(n, 0)
	c.awaitFresh()
	s.exec("SELECT heap_force_kill('trips'::regclass, ARRAY(SELECT ctid FROM trips WHERE id <= 100)), pg_current_xact_id()")
	former, standby := s.Primary(), s.Replicas()[0]
	s.await(standby, "SELECT NOT EXISTS (SELECT FROM trips WHERE id <= 100)")
	standby.Kill()
	c.command("drop", "--table", "trips")
	n.Kill()
	former.Kill()
	check(t, standby.Start(t.Context()))
	s.failOver()
	check(t, s.Rejoin(t.Context(), former))
	s.exec(admitByHand)

	check(t, os.WriteFile(c.file(), earlier, 0o600))
	c.startNode(n)
	load := c.awaitLoad(n, 0)
	knownbug.Expect(t, "W807", complain(load.Rows == 0, "%d dropped rows were loaded", load.Rows))
}
