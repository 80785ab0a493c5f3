package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/node/admin"
)

func TestADropHoldsOnANodeThatIsAwayAndOnOneThatRestarts(t *testing.T) {
	// With restartFirst, no other node remembers the drop by the time that the one which is away can hear of it.
	type story struct{ paused, restartFirst bool }
	variants(t, map[string]story{
		"cut off": {}, "paused too": {paused: true},
		"cut off until the restart": {restartFirst: true}, "paused until the restart": {paused: true, restartFirst: true},
	}, func(t *testing.T, s story) {
		c := prepare(t, solo)
		w := startSeverable(c)
		dropper, away := c.nodes[0], c.nodes[1]
		for id := 2; id < 500; id++ {
			c.warm(tripKey(id)) // so that the monitor is unlikely to be what finds the entry
		}
		c.shards[0].exec("CREATE EXTENSION pg_surgery")
		c.warm("trips:1")
		mend := w.peerValve.Shut()
		c.prints("does not hear", dropper, "status")
		c.awaitReply(away, "trips:1", tripRow(1, 0))
		// No stream tells of this change.
		c.shards[0].exec("SELECT heap_force_kill('trips', array(SELECT ctid FROM trips WHERE id = 1))")
		if s.paused {
			away.Pause()
		}
		if out, err := c.attempt(dropper, "drop", "--table", "trips"); err != nil {
			t.Fatal(out, err)
		}
		restart := func() {
			dropper.Kill()
			mend()
			dropper.Process = c.spawn(dropper.name, exec.Command(binary(t), "node", "--config", dropper.file))
		}
		if s.restartFirst {
			restart()
		}
		if s.restartFirst && s.paused {
			eventually(t, dropper.ready)
		}
		away.Resume()
		for began := time.Now(); time.Since(began) < time.Second; {
			if row, _ := overRESP(away.addr)(t.Context(), "trips:1"); len(row) > 0 {
				t.Fatalf("the node that is away serves %s", row)
			}
			time.Sleep(10 * time.Millisecond)
		}
		if !s.restartFirst {
			restart()
		}
		for _, n := range c.nodes {
			c.reads(overRESP(n.addr), "trips:1", "")
		}
	})
}

func TestADropThatEtcdCannotRecordSaysSo(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	w := startSeverable(c)
	c.warm("trips:1")
	defer w.etcdValve.Shut()()
	if out, err := c.attempt(c.nodes[1], "drop", "--table", "trips"); err == nil || !strings.Contains(out, "run this again") {
		t.Errorf("the drop said %q (%v)", out, err)
	}
	c.awaitStatus(func(status admin.Status) error {
		return complain(status.Shards[0].Resets > 0, "%s has dropped nothing", status.Node)
	})
}

func TestAHangupDuringAJoinIsNotLost(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	w := startSeverable(c)
	late := c.nodes[1]
	late.Stop(syscall.SIGTERM, patience)
	mend := w.etcdValve.Shut()
	late.Process = c.spawn("late", exec.Command(binary(t), "node", "--config", late.file))
	eventually(t, func() error {
		return complain(strings.Contains(late.LogTail(), "waiting to join"), "the node is not waiting")
	})
	text, err := os.ReadFile(late.file)
	check(t, err)
	c.writeFile(late.name+".yaml", fmt.Sprintf("%s\norigin_limit: 777\n", text))
	late.Signal(syscall.SIGHUP)
	mend()
	c.prints("of 777", c.nodes[0], "status")
}
