package e2e

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
)

func TestTheDoctorsAdviceToMarkAMemberOutEndsItsFault(t *testing.T) {
	t.Parallel()
	c := deploy(t, async)
	lost := c.shards[0].Replicas()[0]
	lost.Kill()
	c.command("member", "out", "0", lost.Name)
	c.command("doctor") // which fails on a fault
}

func TestTheDoctorDoubtsAFileThatIsNotTheClusters(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 2, shards: 2, settings: "routing: {by: modulo}"})
	c.shards[0].exec("SELECT freshet.release('{0}')")
	c.settings += "\norigin_limit: 700"
	c.configure(c.nodes[0])
	c.prints("bring it up to date and run freshet doctor again; only if it is to replace them, if these rows", c.nodes[0], "doctor")
}

// The servers show nothing wrong, as after a handshake that stalled. Only the keepers' record does.
func TestTheDoctorWarnsOfAConnectionThatTheKeepersHaveNotTied(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	all := s.listed
	s.listed = all[:2]
	c.start(2)
	c.awaitPast(func(past protocol.Past) bool { return past.Census.Unlisted == 1 })
	if out := c.command("doctor"); strings.Count(out, `"`+s.Members[2].Name+`"`) != 1 {
		t.Errorf("want one warning of the unlisted standby:\n%s", out)
	}
	s.listed = all
	c.configure(c.nodes[0]) // which is not reloaded
	c.prints(`the keepers have tied the connection "`+s.Members[2].Name+`" to no member`, c.nodes[0], "doctor")
}
