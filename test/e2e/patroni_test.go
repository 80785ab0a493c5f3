package e2e

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// documented returns the block of code in a page of the manual that contains a text.
func documented(t *testing.T, page, containing string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(checkout, "docs", page))
	check(t, err)
	for i, piece := range strings.Split(string(text), "```") {
		if _, code, _ := strings.Cut(piece, "\n"); i%2 == 1 && strings.Contains(code, containing) {
			return code
		}
	}
	t.Fatalf("%s has no code with %q", page, containing)
	return ""
}

// managed is a member that Patroni runs.
type managed struct {
	name, host, addr, api, dsn, dataDir string
	patroni                             *proc.Process
}

// patroniShard is three members under Patroni and etcd, set up by the text of docs/patroni.md.
type patroniShard struct {
	*tier
	shard *shard
	// hosts are given to the members in turn.
	hosts   []string
	install pgbin.Install
	// manager is Patroni's program.
	manager string
	// store is the address of Patroni's etcd, and dcs has the settings that it keeps there.
	store, dcs string
	// home belongs to PostgreSQL's user.
	home    string
	members []*managed
	leader  atomic.Pointer[managed]
}

// localPatroniSettings is what the manual leaves to the reader, with short timeouts.
const localPatroniSettings = `scope: shard%[8]d
name: %[1]s
restapi: {listen: "%[2]s", connect_address: "%[2]s"}
etcd3: {host: "%[3]s"}
bootstrap:
  initdb: [{encoding: UTF8}, {auth: trust}, no-sync, {set: reserved_connections=10}] # which Patroni 3.0.2 drops from its own settings
  dcs: {%[7]s, postgresql: {parameters: {unix_socket_directories: ""}}}
postgresql:
  listen: "%[4]s"
  connect_address: "%[4]s"
  data_dir: %[5]s
  pgpass: %[5]s.pgpass
  basebackup: {checkpoint: fast}
  authentication: {superuser: {username: postgres}, replication: {username: postgres}}
  callbacks: {on_role_change: %[6]q, on_start: %[6]q}
watchdog: {mode: "off"}
`

// These go under dcs. Patroni's defaults take 30 s to notice a death, and 10 s for each next step.
const (
	briskly = "ttl: 20, loop_wait: 1, retry_timeout: 9"
)

func startPatroni(c *tier, program, dcs string) *patroniShard {
	return startPatroniOn(c, program, dcs, "127.0.0.1")
}

func startPatroniOn(c *tier, program, dcs string, hosts ...string) *patroniShard {
	install, err := pgbin.Find()
	check(c.T, err)
	home, remove, err := proc.TempDir("/tmp", "freshet-patroni-")
	check(c.T, err)
	c.Cleanup(func() { check(c.T, remove()) })
	check(c.T, install.Own(home))
	p := &patroniShard{tier: c, shard: &shard{t: c.T, number: len(c.shards)}, hosts: hosts, install: install, manager: program, home: home}
	freshet, err := os.ReadFile(binary(c.T))
	check(c.T, err)
	p.put("freshet", string(freshet))
	script, err := os.ReadFile(filepath.Join(checkout, "deploy", "freshet-callback"))
	check(c.T, err)
	p.put("freshet-callback", string(script))

	p.store, p.dcs = c.startEtcd(), dcs
	c.shards = append(c.shards, p.shard)
	for range 3 {
		p.addMember()
	}
	return p
}

// addMember starts a Patroni on an empty disk.
func (p *patroniShard) addMember() *managed {
	m := &managed{name: fmt.Sprint("m", 10*p.shard.number+len(p.members)), host: p.hosts[len(p.members)%len(p.hosts)]}
	m.addr, m.api = net.JoinHostPort(m.host, p.freePort()), net.JoinHostPort(m.host, p.freePort())
	m.dsn, m.dataDir = "postgres://postgres@"+m.addr+"/postgres", filepath.Join(p.home, m.name)
	p.put(m.name+".d/1.yml", documented(p.T, "patroni.md", "synchronous_mode_strict"))
	callback := fmt.Sprintf("%s/freshet-callback %d %s %[1]s/freshet.yaml %[4]s", p.home, p.shard.number, m.name, m.dsn)
	p.put(m.name+".d/2.yml", fmt.Sprintf(localPatroniSettings, m.name, m.api, p.store, m.addr, m.dataDir, callback, p.dcs, p.shard.number))
	p.boot(m)
	var reaping sync.WaitGroup
	ctx, stopReaping := context.WithCancel(context.Background())
	reaping.Go(func() { m.reap(ctx) })
	p.Cleanup(func() {
		p.crash(m)
		stopReaping()
		reaping.Wait()
	})
	p.members = append(p.members, m)
	p.shard.listed = append(p.shard.listed, listing{name: m.name, url: pgshard.TierURLAt(m.addr)})
	return m
}

func (p *patroniShard) boot(m *managed) {
	cmd := p.install.Command("postgres") // for its user and environment
	cmd.Path, cmd.Args = p.manager, []string{p.manager, filepath.Join(p.home, m.name+".d")}
	cmd.Env = append(cmd.Env, "PATH="+p.install.Dir+":"+p.home+":/usr/bin:/bin")
	m.patroni = p.spawn(m.name, cmd)
}

// reap buries the member's postmasters. Patroni leaves that to init and waits for it, but package
// proc makes this process the parent of all orphans.
func (m *managed) reap(ctx context.Context) {
	seen := map[int]bool{}
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		text, _ := os.ReadFile(filepath.Join(m.dataDir, "postmaster.pid"))
		var pid int
		if _, err := fmt.Sscan(string(text), &pid); err == nil && pid > 0 {
			seen[pid] = true
		}
		maps.DeleteFunc(seen, func(pid int, _ bool) bool {
			reaped, err := syscall.Wait4(pid, nil, syscall.WNOHANG, nil)
			return reaped == pid || err != nil
		})
	}
}

// put writes a file that PostgreSQL's user can read and run.
func (p *patroniShard) put(name, content string) string {
	path := filepath.Join(p.home, name)
	check(p.T, os.MkdirAll(filepath.Dir(path), 0o700))
	check(p.T, os.WriteFile(path, []byte(content), 0o700))
	check(p.T, cmp.Or(p.install.Own(filepath.Dir(path)), p.install.Own(path)))
	return path
}

// crash ends a member and its Patroni, as the loss of their machine would.
func (p *patroniShard) crash(m *managed) {
	m.patroni.Kill()
	_ = p.install.Command("pg_ctl", "stop", "-D", m.dataDir, "-m", "immediate").Run() // it may be down already
}

// awaitLeader waits for a primary other than old, with that many replicas, and returns it and
// its synchronous replica's name.
func (p *patroniShard) awaitLeader(old *managed, replicas int) (leader *managed, successor string) {
	p.Helper()
	ask := func(m *managed) error {
		ctx, cancel := context.WithTimeout(p.Context(), 5*time.Second)
		defer cancel()
		conn, err := pgx.Connect(ctx, m.dsn)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		return conn.QueryRow(ctx, `SELECT application_name FROM pg_stat_replication WHERE sync_state = 'sync'
			AND NOT pg_is_in_recovery() AND current_setting('synchronous_standby_names') <> '*'
			AND (SELECT count(*) FROM pg_stat_replication WHERE application_name ~ '^m' AND state = 'streaming') = $1`, replicas).Scan(&successor)
	}
	eventually(p.T, func() error {
		for _, leader = range p.members {
			if leader != old && ask(leader) == nil {
				return nil
			}
		}
		time.Sleep(200 * time.Millisecond)
		return fmt.Errorf("no new primary has %d replicas", replicas)
	})
	p.leader.Store(leader)
	return leader, successor
}

func (p *patroniShard) switchOver(from *managed, to string) {
	p.Helper()
	// Patroni refuses until it has recorded the synchronous replica.
	eventually(p.T, func() error {
		request := fmt.Sprintf(`{"leader": %q, "candidate": %q}`, from.name, to)
		reply, err := http.Post("http://"+from.api+"/switchover", "application/json", strings.NewReader(request))
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		return complain(reply.StatusCode != http.StatusPreconditionFailed, "switchover: %s", reply.Status)
	})
}

// crashLevel crashes the primary while its replicas have all its log. Patroni promotes the synchronous
// one, and strands the other if that had received more.
func (p *patroniShard) crashLevel(m *managed, traffic *load) {
	db := pgtest.Connect(p.T, m.dsn)
	resume := traffic.holdWrites()
	eventually(p.T, func() error {
		var level bool
		err := db.QueryRow(p.Context(), "SELECT bool_and(flush_lsn = pg_current_wal_lsn()) FROM pg_stat_replication WHERE application_name ~ '^m'").Scan(&level)
		return cmp.Or(err, complain(level, "the replicas are not level"))
	})
	p.crash(m)
	resume()
}

// launch sets the shard up, starts the nodes, and gives the callbacks a node's file.
func (p *patroniShard) launch(primary *managed) { p.launchAfter(primary, "") }

// launchAfter is launch, with statements before the set-up.
func (p *patroniShard) launchAfter(primary *managed, sql string) {
	_, err := pgtest.Connect(p.T, primary.dsn).Exec(p.Context(), tripsSchema+sql+p.setupSQL(0))
	check(p.T, err)
	p.tier.launch()
	p.awaitFresh()
	file, err := os.ReadFile(p.nodes[0].file)
	check(p.T, err)
	p.put("freshet.yaml", string(file))
}

func (p *patroniShard) awaitCallback(m *managed) {
	p.Helper()
	eventually(p.T, func() error {
		log, err := os.ReadFile(filepath.Join(p.dir, m.name+".log"))
		return cmp.Or(err, complain(strings.Contains(string(log), "admitted "+m.name), "the callback of %s admitted nothing", m.name))
	})
}

func TestPatroniSwitchoverAndFailoverKeepThePromisesUnderLoad(t *testing.T) {
	t.Parallel()
	program := optional(t, "patroni")
	c := newTier(t)
	c.acks = "quorum"
	c.plan(2)
	p := startPatroni(c, program, briskly)
	first, successor := p.awaitLeader(nil, 2)
	p.launch(first)
	traffic := c.startLoad(func(int) string { return p.leader.Load().dsn })
	c.warm("trips:100")

	p.switchOver(first, successor)
	second, _ := p.awaitLeader(first, 2)
	p.awaitCallback(second)
	if findings := c.command("doctor"); strings.Contains(findings, "ALTER SYSTEM") || strings.Contains(findings, "waits for no replica") {
		t.Errorf("the doctor would have Patroni's settings overridden:\n%s", findings)
	}
	traffic.flows()
	c.kept("trips:100")
	for _, m := range p.members { // Patroni has dropped the slots that it does not know from the member that it restarted.
		eventually(t, func() error {
			conn, err := pgx.Connect(t.Context(), m.dsn)
			if err != nil {
				return err
			}
			defer conn.Close(t.Context())
			var slots int
			err = conn.QueryRow(t.Context(), "SELECT count(*) FROM pg_replication_slots WHERE "+isHomeSlot).Scan(&slots)
			return cmp.Or(err, complain(slots == 1, "%s has %d home slots", m.name, slots))
		})
	}

	p.crashLevel(second, traffic)
	third, _ := p.awaitLeader(second, 1)
	p.awaitCallback(third)
	traffic.flows()
	c.kept("trips:100")
	c.reads(c.client.GetStrict, "trips:101", tripRow(101, 0))
}

func TestPatronisCallbackAdmitsAPromotedMemberWhileNoNodeRuns(t *testing.T) {
	t.Parallel()
	program := optional(t, "patroni")
	c := newTier(t)
	c.plan(2)
	p := startPatroni(c, program, briskly)
	first, successor := p.awaitLeader(nil, 2)
	p.launch(first)
	for _, n := range c.nodes {
		n.Kill()
	}

	p.switchOver(first, successor)
	second, successor := p.awaitLeader(first, 2)
	p.awaitCallback(second)
	_, err := pgtest.Connect(t, second.dsn).Exec(t.Context(), "UPDATE trips SET rev = 1 WHERE id = 1")
	check(t, err)
	file, err := config.LoadShared(c.nodes[0].file)
	check(t, err)
	inspection, err := cluster.Inspect(t.Context(), file)
	if check(t, err); !strings.Contains(second.dsn, inspection.Records[0].Server) {
		t.Errorf("%s takes writes under the record %+v", second.name, inspection.Records[0])
	}

	// A callback that cannot write the record admits nothing.
	right, err := os.ReadFile(c.nodes[0].file)
	check(t, err)
	p.put("freshet.yaml", "")
	p.switchOver(second, successor)
	third, _ := p.awaitLeader(second, 2)
	c.takesNoWrite(third.dsn)

	p.put("freshet.yaml", string(right))
	c.launch()
	c.writeOnceAdmitted(third.dsn, 3)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 3))
}
