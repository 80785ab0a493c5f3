package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

var asyncPair = layout{store: pgtest.Options{Replicas: 1, Async: true}}

func TestANodeThatRestartsWithAnotherPrefixAdmitsNoPrimaryBehindTheOthersBack(t *testing.T) {
	t.Parallel()
	c := prepare(t, asyncPair)
	s, cut := c.shards[0], new(relay.Valve)
	c.plan(2)
	stayer, mover := c.nodes[0], c.nodes[1]
	s.listed[0].url = c.divert(s.listed[0].url, map[string]*relay.Valve{mover.name: cut})
	s.listed[1].url = c.divert(s.listed[1].url, map[string]*relay.Valve{stayer.name: cut})
	c.launch()
	c.awaitSealed()
	mover.Stop(syscall.SIGTERM, patience)
	c.etcd = strings.Replace(c.etcd, "]}", "], prefix: /next}", 1)
	c.configure(mover)
	c.run(mover)
	c.prints("nodes with another etcd or etcd.prefix use this shard", mover, "status")

	heal := cut.Shut()
	c.promoteInVain(s.Members[1])
	c.refuses(overRESP(mover.addr), "trips:2", bound)
	c.takesNoWrite(s.Members[1].DSN)

	stayer.Stop(syscall.SIGTERM, patience)
	s.Members[0].Kill()
	heal()
	c.nodes = []*node{mover}
	c.command("member", "out", "0", s.Members[0].Name)
	c.writeOnceAdmitted(s.Members[1].DSN, 1)
	c.awaitReply(mover, "trips:1", tripRow(1, 1))
}

func TestAnOldPrimaryThatCrashedIsNotTakenForANewOneAfterAPowerCut(t *testing.T) {
	t.Parallel()
	c := prepare(t, asyncPair)
	c.shards[0].exec("DROP SCHEMA freshet CASCADE; DROP PUBLICATION freshet")
	c.shards[0].exec(asOwner + c.setupSQL(0))
	s := c.sealed(1)
	old, successor := s.Members[0], s.Members[1]
	old.Kill()
	check(t, s.Promote(t.Context(), successor))
	c.writeOnceAdmitted(successor.DSN, 1)

	c.nodes[0].Kill()
	successor.Kill()
	check(t, old.Start(t.Context()))
	c.launch()
	c.refuses(c.client.GetStrict, "trips:1", bound)
	c.takesNoWrite(old.DSN)
	check(t, successor.Start(t.Context()))
	c.writeOnceAdmitted(successor.DSN, 2)
	c.follows("trips:1", tripRow(1, 2))
	c.takesNoWrite(old.DSN)
}

func TestTheCallbackDoesNotNameADeposedPrimaryWhosePatroniStarts(t *testing.T) {
	t.Parallel()
	c := prepare(t, asyncPair)
	s := c.sealed(2)
	old, successor := s.Members[0], s.Members[1]
	c.promoteAndWrite(successor, 1)
	for _, m := range s.Members {
		callback := exec.Command(filepath.Join(checkout, "deploy", "freshet-callback"), "0", m.Name, c.nodes[0].file, m.DSN, "on_start", "primary", "shard0")
		callback.Env = append(os.Environ(), fmt.Sprintf("PATH=%s:%s", filepath.Dir(binary(t)), os.Getenv("PATH")))
		if out, err := callback.CombinedOutput(); (err != nil) != (m == old) {
			t.Errorf("the callback of %s ended with %v:\n%s", m.Name, err, out)
		}
		file, err := config.LoadShared(c.nodes[0].file)
		check(t, err)
		found, err := cluster.Inspect(t.Context(), file)
		if check(t, err); !strings.Contains(successor.DSN, found.Records[0].Server) {
			t.Fatalf("after the callback of %s the record is %+v", m.Name, found.Records[0])
		}
	}
}
