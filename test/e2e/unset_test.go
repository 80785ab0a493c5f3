package e2e

import (
	"strings"
	"testing"
)

// These are the steps of pg_restore --clean, in the middle of which the keepers load the catalog.
func TestAProblemOfAShardWithoutASetUpIsNotKeptAndTheSetUpEndsIt(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	c.warm("trips:1")
	saysOnlyThat := func() {
		t.Helper()
		eventually(t, func() error {
			status := c.command("status")
			return complain(strings.Contains(status, "not set up") && !strings.Contains(status, "there is no table"), "%s", status)
		})
	}
	s.exec("DROP SCHEMA freshet CASCADE; DROP TABLE trips")
	saysOnlyThat()
	s.exec(tripsSchema)
	s.setRev(1, 1)
	saysOnlyThat()
	c.setUp(s)
	c.follows("trips:1", tripRow(1, 1))
	eventually(t, func() error {
		status := c.command("status")
		return complain(!strings.Contains(status, "not set up") && !strings.Contains(status, "there is no table"), "%s", status)
	})
}
