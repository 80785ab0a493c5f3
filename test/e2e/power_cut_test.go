package e2e

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/etcd"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// switchedEtcd keeps its data and its address while it is off.
type switchedEtcd struct {
	t       *testing.T
	member  etcd.Member
	running *etcd.Server
}

func (e *switchedEtcd) on() {
	var err error
	e.running, err = e.member.Start(e.t.Context())
	check(e.t, err)
}

func (e *switchedEtcd) off() {
	if e.running != nil {
		check(e.t, e.running.Close())
		e.running = nil
	}
}

// startSite starts a shard under Patroni, and plans nodes with an etcd of their own.
func startSite(t *testing.T) (*patroniShard, *switchedEtcd) {
	program, c := optional(t, "patroni"), newTier(t)
	c.plan(2)
	peer := c.freeAddr()
	own := &switchedEtcd{t: t, member: etcd.Member{
		Dir: filepath.Join(c.dir, "own-etcd"), Log: filepath.Join(c.dir, "own-etcd.log"), Client: c.freeAddr(), Peer: peer, Peers: []string{peer},
	}}
	own.on()
	t.Cleanup(own.off)
	c.etcd = "etcd: {endpoints: ['http://" + own.member.Client + "']}\n"
	p := startPatroni(c, program, briskly)
	p.awaitLeader(nil, 2)
	return p, own
}

// cutPower crashes every member and its Patroni, and starts them again. Whichever leads has then been promoted.
func (p *patroniShard) cutPower() {
	p.Helper()
	var before string
	check(p.T, pgtest.Connect(p.T, p.leader.Load().dsn).QueryRow(p.Context(), "SELECT freshet.wal_timeline()::text").Scan(&before))
	for _, m := range p.members {
		p.crash(m)
	}
	for _, m := range p.members {
		p.boot(m)
	}
	p.awaitLeader(nil, 2)
	p.awaitOnLeader("SELECT freshet.wal_timeline() > " + before)
}

func (p *patroniShard) awaitOnLeader(condition string, first ...func()) {
	p.Helper()
	conn := pgtest.Connect(p.T, p.leader.Load().dsn)
	eventually(p.T, func() error {
		for _, step := range first {
			step()
		}
		var holds bool
		err := conn.QueryRow(p.Context(), condition).Scan(&holds)
		return cmp.Or(err, complain(holds, "false: %s", condition))
	})
}

// writeAndStartNodes expects a write to be taken before any node runs, and the nodes to serve it.
func (p *patroniShard) writeAndStartNodes() {
	p.Helper()
	p.writeOnceAdmitted(p.leader.Load().dsn, 7)
	p.tier.launch()
	p.reads(p.client.GetStrict, "trips:1", tripRow(1, 7))
}

func TestTwoPowerCutsWithNoWriteBetweenNeedNeitherANodeNorItsEtcd(t *testing.T) {
	t.Parallel()
	p, ownEtcd := startSite(t)
	p.launch(p.leader.Load())
	p.killNodes()
	ownEtcd.off()
	p.cutPower()
	p.awaitOnLeader("SELECT freshet.disk_mark() = freshet.wal_timeline()")
	p.cutPower()
	p.writeOnceAdmitted(p.leader.Load().dsn, 1)
	ownEtcd.on()
	p.writeAndStartNodes()
}

// awaitFirstCallback waits for the end of the callback of the leader's start, which may still admit it and so renew its mark.
func (p *patroniShard) awaitFirstCallback() {
	p.Helper()
	leader := p.leader.Load()
	eventually(p.T, func() error {
		log, err := os.ReadFile(filepath.Join(p.dir, leader.name+".log"))
		ended := strings.Contains(string(log), "admitted "+leader.name) || strings.Contains(string(log), "gave up: unless member")
		return cmp.Or(err, complain(ended, "the callback of %s still runs", leader.name))
	})
}

func TestAPowerCutAfterAChownNeedsNoNode(t *testing.T) {
	t.Parallel()
	p, ownEtcd := startSite(t)
	dataDir := p.leader.Load().dataDir
	p.launch(p.leader.Load())
	p.awaitFirstCallback()
	// The mark allows for a few seconds.
	p.awaitOnLeader("SELECT freshet.disk_mark() IS NULL", func() {
		output(t, exec.Command("chown", "-R", "--reference", dataDir, filepath.Join(dataDir, "pg_stat_tmp")))
	})
	p.prints("its writes wait for a node", p.nodes[0], "doctor")
	p.killNodes()
	ownEtcd.off()
	ownEtcd.on()
	p.cutPower()
	p.writeAndStartNodes()
}

func TestAPowerCutNeedsNoNodeUnderASetUpThatLeavesNoMark(t *testing.T) {
	t.Parallel()
	p, ownEtcd := startSite(t)
	p.launchAfter(p.leader.Load(), "CREATE ROLE freshet LOGIN REPLICATION; "+asOwner)
	p.prints("install deploy/freshet-callback", p.nodes[0], "doctor")
	p.killNodes()
	ownEtcd.off()
	ownEtcd.on()
	p.cutPower()
	p.writeAndStartNodes()
}
