package e2e

import (
	_ "embed"
	"strings"
	"testing"
)

// firstSetUp is what the first release printed for a lone shard that caches trips.
//
//go:embed testdata/setup-format1.sql
var firstSetUp string

func TestFirstSetUpFormatIsServedAndUpgraded(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	s := c.addShard(solo.watch())
	s.exec(firstSetUp)
	c.start(1)
	c.warm("trips:1", "trips:2")
	const warning = "set-up is from an older release"
	if findings := c.command("doctor"); !strings.Contains(findings, warning) {
		t.Errorf("the doctor does not ask for the upgrade:\n%s", findings)
	}

	release := s.streams.Delay(patience)
	first := c.tokenOf(s.Primary(), 1, 1)
	if !strings.HasPrefix(first, "f1.0.1.1.") {
		t.Fatalf("token %q is not of format 1", first)
	}
	c.reads(c.resume(first).Get, "trips:1", tripRow(1, 1))
	release()

	c.setUp(s)
	if findings := c.command("doctor"); strings.Contains(findings, warning) {
		t.Errorf("after the upgrade:\n%s", findings)
	}
	second := c.tokenOf(s.Primary(), 2, 1)
	if !strings.HasPrefix(second, "f1.0.100001.") {
		t.Fatalf("token %q is not of format 2", second)
	}
	session := c.resume(first + "," + second)
	eventually(t, func() error {
		c.reads(session.Get, "trips:2", tripRow(2, 1))
		return complain(session.Token() == "", "the token is still %q", session.Token())
	})
	c.reads(c.resume(first).Get, "trips:1", tripRow(1, 1))
}
