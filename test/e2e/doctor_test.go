package e2e

import (
	"strings"
	"testing"
)

func TestTheDoctorsAdviceToMarkAMemberOutEndsItsFault(t *testing.T) {
	t.Parallel()
	for name, l := range map[string]layout{"cluster": async, "no etcd": {store: async.store}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := deploy(t, l)
			lost := c.shards[0].Replicas()[0]
			lost.Kill()
			c.command("member", "out", "0", lost.Name)
			c.command("doctor") // which fails on a fault
		})
	}
}

func TestTheDoctorDoubtsAFileThatIsNotTheClusters(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 2, shards: 2, settings: "routing: {by: modulo}"})
	c.shards[0].release("{0}")
	c.settings += "\norigin_limit: 700"
	c.configure(c.nodes[0])
	c.prints("bring it up to date and run freshet doctor again; only if it is to replace them, if these rows", c.nodes[0], "doctor")
}

func TestTheDoctorShowsAForgottenMarkBeforeAndAfterTheFailoverThatItHoldsUp(t *testing.T) {
	t.Parallel()
	c := deploy(t, async)
	s := c.shards[0]
	old, marked := s.Primary(), s.Replicas()[0]
	c.command("member", "out", "0", marked.Name)
	c.prints("member s0m1 is marked out, but runs as a replica", c.nodes[0], "doctor")
	check(t, old.Stop(t.Context()))
	check(t, s.Promote(t.Context(), marked))
	c.prints("freshet member in 0 s0m1", c.nodes[0], "doctor")
	c.awaitStale()
	if status := c.command("status"); strings.Contains(status, "seize") || strings.Contains(status, "Finish the move") {
		t.Errorf("the status blames a move:\n%s", status)
	}
}
