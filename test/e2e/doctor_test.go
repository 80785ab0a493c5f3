package e2e

import "testing"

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
	c.shards[0].exec("SELECT freshet.release('{0}')")
	c.settings += "\norigin_limit: 700"
	c.configure(c.nodes[0])
	c.prints("bring it up to date and run freshet doctor again; only if it is to replace them, if these rows", c.nodes[0], "doctor")
}
