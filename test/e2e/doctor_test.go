package e2e

import "testing"

func TestTheDoctorsAdviceToMarkAMemberOutEndsItsFault(t *testing.T) {
	t.Parallel()
	c := deploy(t, async)
	lost := c.shards[0].Replicas()[0]
	lost.Kill()
	c.command("member", "out", "0", lost.Name)
	c.command("doctor") // which fails on a fault
}
