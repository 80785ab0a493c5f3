package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

// curtain stands between the nodes and one member, which the other members reach without it.
type curtain struct {
	t            *testing.T
	addr, behind string
	relay        *relay.Relay
}

// curtain must be called before the nodes start.
func (c *tier) curtain(s *shard, member int) *curtain {
	k := &curtain{t: c.T, addr: c.freeAddr(), behind: s.Members[member].Addr}
	s.listed[member].url = pgshard.TierURLAt(k.addr)
	k.open()
	c.Cleanup(k.close)
	return k
}

func (k *curtain) open() {
	var err error
	k.relay, err = relay.Listen(k.addr, relay.To(k.behind))
	check(k.t, err)
}

func (k *curtain) close() {
	if k.relay != nil {
		k.relay.Close()
		k.relay = nil
	}
}

// redirect has a replica follow another member, or none.
func (s *shard) redirect(m, upstream *pgshard.Member) {
	s.t.Helper()
	s.set(m, "primary_conninfo", "")
	s.await(m, "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
	if upstream != nil {
		s.set(m, "primary_slot_name", "")
		s.set(m, "primary_conninfo", upstream.DSN+"&application_name="+m.Name)
		s.await(m, "SELECT EXISTS (SELECT FROM pg_stat_wal_receiver)")
	}
}

// copyRunning copies a member's disk as of one instant, and keeps its connections.
func (s *shard) copyRunning(m *pgshard.Member) (dir string) {
	s.t.Helper()
	m.Pause()
	defer m.Resume()
	dir = m.DataDir + ".copy"
	output(s.t, exec.Command("cp", "-a", m.DataDir, dir))
	check(s.t, os.Remove(filepath.Join(dir, "postmaster.pid")))
	return dir
}

func (s *shard) restoreFrom(dir string, m *pgshard.Member) {
	s.t.Helper()
	m.Kill()
	check(s.t, os.RemoveAll(m.DataDir))
	check(s.t, os.Rename(dir, m.DataDir))
	check(s.t, m.Start(s.t.Context()))
}

// awaitWitnesses waits until the keepers have nothing to say against any member.
func (c *tier) awaitWitnesses() {
	c.Helper()
	eventually(c.T, func() error {
		status := c.command("status")
		return complain(!strings.Contains(status, "member s0m"), "%s", status)
	})
}

// awaitProbed waits until each node has a sample of a member that has just started, and expects them to connect within the bound.
// It asks the member, so a node that is slow to act on its sample gains no time.
func (c *tier) awaitProbed(m *pgshard.Member) {
	c.Helper()
	type statement struct {
		Session, Text string
		PID           int
	}
	began, conn := time.Now(), pgtest.Connect(c.T, m.DSN)
	connected, probed, starts := map[string]bool{}, map[string]bool{}, map[statement][]time.Time{}
	eventually(c.T, func() error {
		var s statement
		var opened, start time.Time
		rows, _ := conn.Query(c.Context(), `SELECT application_name, query, pid, backend_start, query_start FROM pg_stat_activity
			WHERE application_name LIKE 'freshet:%:probe' AND query_start IS NOT NULL`)
		_, err := pgx.ForEachRow(rows, []any{&s.Session, &s.Text, &s.PID, &opened, &start}, func() error {
			if !connected[s.Session] && opened.Sub(began) > bound {
				c.Errorf("%s connected only after %v", s.Session, opened.Sub(began))
			}
			if connected[s.Session] = true; !slices.ContainsFunc(starts[s], start.Equal) {
				starts[s] = append(starts[s], start)
			}
			if len(starts[s]) > 2 { // The first probe reads the member twice.
				probed[s.Session] = true
			}
			return nil
		})
		check(c.T, err)
		return complain(len(probed) == len(c.nodes), "only these have probed %s: %v", m.Name, probed)
	})
}

// outgrow writes more log than the test has before, and waits for no replica.
const outgrow = "SET synchronous_commit = local; " + padding

// The replicas take the other log from the start of their last segment, and confirm it, while their positions stand still.
func TestReplicasThatTurnToAnUnseenRestoreProveNothing(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	s.exec("SELECT pg_switch_wal()")
	restore, hidden := s.snapshot(s.Primary()), c.curtain(s, 0)
	c.start(2)
	s.exec(padding)
	s.setRev(1, 1)
	check(t, s.CatchUp(t.Context()))
	c.follows("trips:1", tripRow(1, 1))
	c.warm("trips:1")
	c.awaitWitnesses()

	hidden.close()
	restore()
	s.setRev(1, 2)
	c.neverStale("trips:1", tripRow(1, 2))
	hidden.open()
	for _, m := range s.Replicas() {
		c.command("member", "out", "0", m.Name)
	}
	s.set(s.Primary(), "synchronous_standby_names", "")
	c.follows("trips:1", tripRow(1, 2))
}

func TestAReplicaWithDiscardedLogIsNoWitnessOfARestart(t *testing.T) {
	variants(t, map[string]bool{"both have it": false, "the other follows the restore": true}, func(t *testing.T, follower bool) {
		c := prepare(t, quorum)
		s := c.shards[0]
		primary, ahead, other := s.Members[0], s.Members[1], s.Members[2]
		hidden := c.curtain(s, 0)
		c.start(2)
		c.warm("trips:1")
		c.awaitWitnesses()

		if hidden.close(); follower {
			s.redirect(other, nil)
		}
		early := s.copyRunning(primary)
		s.setRev(1, 1)
		c.follows("trips:1", tripRow(1, 1))
		c.warm("trips:1")

		s.redirect(ahead, nil)
		s.redirect(other, nil)
		s.restoreFrom(early, primary)
		s.exec(outgrow)
		check(t, primary.Stop(t.Context()))
		check(t, primary.Start(t.Context()))
		if follower {
			s.redirect(other, primary)
			s.await(other, "SELECT to_regclass('padding') IS NOT NULL")
		}
		hidden.open()
		eventually(t, func() error { // Until the keepers reach it, it is a dead primary.
			status := c.command("status")
			return complain(strings.Contains(status, primary.Name+"(primary)"), "%s", status)
		})
		c.neverStale("trips:1", tripRow(1, 0))
		c.neverStale("trips:1", tripRow(1, 0)) // also once the streams have moved
	})
}

// But for the restore, this is what Patroni does with a crashed primary.
func TestARestoredPrimaryThatIsPromotedAgainDropsTheEntries(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	primary, hidden := s.Members[0], c.curtain(s, 0)
	c.start(2)
	early := s.copyRunning(primary)
	s.setRev(1, 1)
	c.follows("trips:1", tripRow(1, 1))
	c.warm("trips:1")
	c.awaitWitnesses()

	hidden.close()
	s.redirect(s.Members[1], nil)
	s.redirect(s.Members[2], nil)
	s.restoreFrom(early, primary)
	s.exec(outgrow)
	check(t, primary.Stop(t.Context()))
	check(t, os.WriteFile(filepath.Join(primary.DataDir, "standby.signal"), nil, 0o644))
	check(t, primary.Start(t.Context()))
	pgtest.Exec(t, primary, "SELECT pg_promote()")
	c.command("member", "out", "0", s.Members[1].Name)
	s.set(primary, "synchronous_standby_names", "")
	hidden.open()
	eventually(t, func() error {
		status := c.command("status")
		return complain(strings.Contains(status, primary.Name+"(primary)"), "%s", status)
	})
	c.command("member", "out", "0", s.Members[2].Name)
	c.awaitFresh()
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 0))
}

func TestARestoreThatARelayHidesDropsTheEntries(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{store: pgtest.Options{Replicas: 3, Async: true}})
	s := c.shards[0]
	primary, successor, current, between := s.Members[0], s.Members[1], s.Members[2], s.Members[3]
	s.listed = s.listed[:3]
	hidden := c.curtain(s, 0)
	asRelay := primary.DSN + "&application_name=relay"
	s.set(between, "primary_conninfo", asRelay)
	s.redirect(successor, between)
	c.start(2)
	c.warm("trips:1")
	c.awaitWitnesses()

	s.stall(current) // so that a stream comes from the successor, and stays there
	s.setRev(2, 1)
	s.streamed([]*pgshard.Member{successor})
	s.redirect(between, nil)
	early := s.copyRunning(primary)
	s.setRev(1, 1)
	c.follows("trips:1", tripRow(1, 1))
	c.warm("trips:1")

	hidden.close()
	current.Kill()
	c.awaitStale()
	s.restoreFrom(early, primary)
	s.exec(outgrow)
	s.set(between, "primary_conninfo", asRelay)
	s.await(successor, "SELECT to_regclass('padding') IS NOT NULL")
	primary.Kill()
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	c.command("member", "out", "0", primary.Name)
	c.command("member", "out", "0", current.Name)
	c.awaitFresh()
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 0))
}

func TestReplicasProveNothingOnceThePrimaryIsRestoredToBeforeTheFailover(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	old := s.Primary()
	early := s.copyRunning(old)
	c.start(2)
	s.failOver()
	check(t, s.Rejoin(t.Context(), old))
	s.setRev(1, 1)
	c.follows("trips:1", tripRow(1, 1))
	c.warm("trips:1")
	c.awaitWitnesses()

	primary := s.Primary()
	s.restoreFrom(early, primary)
	c.awaitProbed(primary) // Until then it is a dead primary, which has acknowledged nothing.
	var strict sync.WaitGroup
	strict.Go(func() {
		if row, err := c.client.GetStrict(t.Context(), "trips:1"); !freshet.Retryable(err) {
			t.Errorf("a strict read got %s (%v)", row, err)
		}
	})
	t.Cleanup(strict.Wait)
	c.neverStale("trips:1", tripRow(1, 0))
	strict.Wait()
	if status := c.command("status"); !strings.Contains(status, "has come back with another history") {
		t.Errorf("the status does not say why:\n%s", status)
	}
	for _, m := range s.Replicas() {
		c.command("member", "out", "0", m.Name)
	}
	s.set(primary, "synchronous_standby_names", "")
	c.follows("trips:1", tripRow(1, 0))
}

func TestStatusBlamesNoPrimaryForAReplicaThatWasDownAtTheStart(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{store: pgtest.Options{Replicas: 1, Async: true}})
	s := c.shards[0]
	s.Members[1].Kill()
	c.plan(1)
	c.launch()
	var status string
	eventually(t, func() error {
		status = c.command("status")
		return complain(strings.Contains(status, "freshet member out 0 s0m1") && strings.Contains(status, "s0m0(primary)"), "%s", status)
	})
	if strings.Contains(status, "rebuild") || strings.Contains(status, "second primary") {
		t.Errorf("the status blames the primary:\n%s", status)
	}
}
