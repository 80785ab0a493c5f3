package e2e

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
)

func TestARefusedLoginKeepsANodeJoiningButAnOutageDoesNot(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	s.exec("SET scram_iterations = 16; ALTER ROLE freshet PASSWORD 'right'")
	check(t, os.WriteFile(filepath.Join(s.Primary().DataDir, "pg_hba.conf"), []byte("host all,replication all all scram-sha-256\n"), 0o600))
	pgtest.Exec(t, s.Primary(), "SELECT pg_reload_conf()")
	usePassword := func(file, text string) {
		c.settings = fmt.Sprintf("database: {password: {file: %s}}", c.writeFile(file, text))
	}
	usePassword("password", "right")
	c.start(2)
	c.awaitFresh()
	for _, n := range c.nodes {
		eventually(t, n.ready)
	}

	usePassword("mistyped", "wrong")
	n := c.newNode("mistyped")
	staysJoining := func(reason string) {
		t.Helper()
		eventually(t, func() error {
			var status admin.Status
			err := n.fetch("/v1/status", &status)
			check(t, complain(!status.Ready, "the node is ready, and should speak of %s", reason))
			// A node gives its own keepers 5 s, and would then be ready without them.
			waited := status.Uptime > 4*bound
			return cmp.Or(err, complain(waited && strings.Contains(status.Unwelcome, reason), "the node says %q", status.Unwelcome))
		})
	}
	staysJoining("database.password")
	s.setRev(1, 1)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
	// The keepers' sessions outlive their role's rights.
	s.exec("ALTER ROLE freshet NOREPLICATION; REVOKE CONNECT ON DATABASE postgres FROM PUBLIC, freshet")
	usePassword("mistyped", "right")
	n.Signal(syscall.SIGHUP)
	staysJoining("permission denied for database")
	s.exec("GRANT CONNECT ON DATABASE postgres TO PUBLIC")
	staysJoining("permission denied to start WAL sender")
	s.exec("ALTER ROLE freshet REPLICATION")
	eventually(t, n.ready)

	s.exec("ALTER ROLE freshet NOLOGIN")
	s.await(s.Primary(), "SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_activity WHERE usename = 'freshet'")
	c.awaitStale()
	eventually(t, c.newNode("refused-like-all").ready)
	s.Primary().Kill()
	eventually(t, c.newNode("unanswered").ready)
}

func TestANodeThatCouldNotTakeOverFromTheOthersIsNotReady(t *testing.T) {
	t.Parallel()
	c := deploy(t, async)
	s := c.shards[0]
	right, nowhere := slices.Clone(s.listed), pgshard.TierURLAt(c.freeAddr())
	slipped := map[string]*node{}
	for name, slip := range map[string]func(m *listing, isPrimary bool){
		"primary": func(m *listing, isPrimary bool) {
			if isPrimary {
				m.fillURL = strings.Replace(m.url, "//"+pgshard.TierRole, "//nobody", 1)
			}
		},
		"database": func(m *listing, _ bool) { m.fillURL = inDatabase(t, m.url, "none") },
		"address":  func(m *listing, _ bool) { m.fillURL = nowhere },
	} {
		s.listed = slices.Clone(right)
		for i := range s.listed {
			slip(&s.listed[i], i == 0)
		}
		slipped[name] = c.newNode(name)
	}
	for name, n := range slipped {
		eventually(t, func() error {
			var status admin.Status
			err := n.fetch("/v1/status", &status)
			check(t, complain(!status.Ready, "the node with a slip in its %s is ready", name))
			return cmp.Or(err, complain(status.Uptime > 4*bound && strings.Contains(status.Unwelcome, "other nodes serve"), "%s says %q", name, status.Unwelcome))
		})
	}
}

func TestAMemberThatIsMarkedOutKeepsNoNodeFromJoining(t *testing.T) {
	t.Parallel()
	c := deploy(t, async)
	s := c.shards[0]
	replica := s.Members[len(s.Members)-1]
	c.command("member", "out", "0", replica.Name)
	check(t, os.WriteFile(filepath.Join(replica.DataDir, "pg_hba.conf"), []byte("host all,replication freshet all reject\nhost all all all trust\n"), 0o600))
	pgtest.Exec(t, replica, "SELECT pg_reload_conf()")
	eventually(t, c.newNode("late").ready)
}

// Nodes that start together try no login, since nobody serves a shard yet.
func TestOneOfTheFirstNodesJoinsAgainAfterItWasRemoved(t *testing.T) {
	t.Parallel()
	l := solo
	l.nodes = 3
	c := deploy(t, l)
	eventually(t, c.nodes[0].hasActive(3))
	for i, n := range c.nodes[:2] {
		other := c.nodes[i+1]
		n.Pause()
		eventually(t, other.hasActive(2))
		n.Resume()
		eventually(t, other.hasActive(3))
	}
}

func (n *node) hasActive(want int) func() error {
	return func() error {
		var status admin.Status
		err := n.fetch("/v1/status", &status)
		active := slices.DeleteFunc(status.Nodes, func(other admin.NodeStatus) bool { return other.State != placement.Active })
		return cmp.Or(err, complain(len(active) == want, "%s knows of %d active nodes, not %d", n.name, len(active), want))
	}
}
