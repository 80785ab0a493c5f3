package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func demandPasswords(t *testing.T, s *shard) {
	check(t, os.WriteFile(filepath.Join(s.Primary().DataDir, "pg_hba.conf"), []byte("host all,replication all all scram-sha-256\n"), 0o600))
	s.set(s.Primary(), "work_mem", "5MB") // which shows when it has reloaded
}

func TestNoStrictReadIsRefusedWhenALoneServersPasswordChanges(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	s.exec("ALTER ROLE freshet PASSWORD 'old'")
	demandPasswords(t, s)
	c.settings = "database: {password: [new, old]}"
	c.start(1)
	c.awaitFresh()
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 0))
	s.exec("ALTER ROLE freshet PASSWORD 'new'; UPDATE trips SET rev = 1 WHERE id = 1")
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
}

func TestNoReadIsRefusedBetweenTheReloadsThatBringARoleWithItsOwnPassword(t *testing.T) {
	t.Parallel()
	undisturbed(t, func(t *testing.T, neverRefuses refusalCheck) {
		c := prepare(t, solo)
		s := c.shards[0]
		logInAs := func(login string) { s.listed[0].url = strings.Replace(s.Primary().TierURL, "freshet@", login+"@", 1) }
		s.exec("ALTER ROLE freshet PASSWORD 'old'; CREATE ROLE heir LOGIN REPLICATION PASSWORD 'new'")
		demandPasswords(t, s)
		logInAs("freshet:old")
		c.start(3)
		c.awaitFresh()
		logInAs("heir:new")
		c.setUp(s)

		for i, n := range c.nodes {
			c.configure(n)
			eventually(t, func() error {
				out, err := c.attempt(n, "reload")
				return complain(err == nil, "%s: %v", out, err)
			})
			for id := 10 * i; id < 10*i+3 && i < len(c.nodes)-1; id++ {
				neverRefuses(c, tripKey(id), tripRow(id, 0))
			}
		}
		c.follows("trips:100", tripRow(100, 0))
	})
}
