package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/node/admin"
)

const patroniPassword = "hunter2"

// scriptedPatroni answers for Patroni. It tells the nodes apart by their logins.
type scriptedPatroni struct {
	c       *tier
	mu      sync.Mutex
	answers map[string]string
	asked   map[string]int
}

// scriptPatroni plans the nodes, and leaves the first shard's members to a script.
func (c *tier) scriptPatroni(nodes int) *scriptedPatroni {
	p := &scriptedPatroni{c: c, answers: map[string]string{}, asked: map[string]int{}}
	server := httptest.NewServer(p)
	c.Cleanup(server.Close)
	c.shards[0].patroni = []string{server.URL}
	c.plan(nodes)
	for _, n := range c.nodes {
		n.settings = fmt.Sprintf("patroni: {user: %s, password: %s}\n", n.name, patroniPassword)
	}
	return p
}

func (p *scriptedPatroni) ServeHTTP(reply http.ResponseWriter, request *http.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	node, _, _ := request.BasicAuth()
	p.asked[node]++
	_, _ = io.WriteString(reply, p.answers[node]) // the node may have gone
}

// tell has a node hear of some members, of which the first leads.
func (p *scriptedPatroni) tell(n *node, members ...listing) {
	var listed []string
	role := "leader"
	for _, m := range members {
		u, err := url.Parse(m.url)
		check(p.c.T, err)
		listed = append(listed, fmt.Sprintf(`{"name": %q, "role": %q, "host": %q, "port": %s}`, m.name, role, u.Hostname(), u.Port()))
		role = "replica"
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answers[n.name] = `{"members": [` + strings.Join(listed, ",") + "]}"
	clear(p.asked)
}

func (p *scriptedPatroni) tellAll(members ...listing) {
	for _, n := range p.c.nodes {
		p.tell(n, members...)
	}
}

// askers returns the nodes that have asked since the answers last changed.
func (p *scriptedPatroni) askers() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Sorted(maps.Keys(p.asked))
}

// awaitListed waits until every node has exactly these members for the first shard.
func (c *tier) awaitListed(names ...string) {
	c.Helper()
	c.awaitStatus(func(status admin.Status) error {
		var listed []string
		for _, m := range status.Shards[0].Members {
			listed = append(listed, m.Name)
		}
		slices.Sort(listed)
		same := slices.Equal(listed, slices.Sorted(slices.Values(names))) && len(status.Differences) == 0
		return complain(same, "%s lists %v, not %v: %s %v", status.Node, listed, names, status.Shards[0].Admission.Discovery, status.Differences)
	})
}

// awaitHeardBy waits until a node's own keeper has heard from a replica of the first shard.
func (c *tier) awaitHeardBy(n *node, replica string) {
	c.Helper()
	heard := func(m admin.MemberStatus) bool { return m.Name == replica && m.Role == admin.Replica }
	eventually(c.T, func() error {
		var status admin.Status
		if err := n.fetch("/v1/status", &status); err != nil {
			return err
		}
		members := status.Shards[0].Members
		return complain(slices.ContainsFunc(members, heard), "%s has %+v", n.name, members)
	})
}

func (c *tier) awaitHeldUp(reason string) {
	c.Helper()
	eventually(c.T, func() error {
		status, _ := c.attempt(c.nodes[0], "status")
		return complain(strings.Contains(strings.Join(strings.Fields(status), " "), reason), "the status lacks %q:\n%s", reason, status)
	})
}

// awaitOneList waits until etcd has no former list of the first shard. A node that is cut off before then keeps a new member from being named.
func (c *tier) awaitOneList() {
	c.Helper()
	etcd := c.etcdClient()
	eventually(c.T, func() error {
		reply, err := etcd.Get(c.Context(), config.DefaultEtcdPrefix+"/former/shard/0")
		if err != nil || len(reply.Kvs) != 1 {
			return complain(false, "etcd answers %v, %v", reply, err)
		}
		var former struct{ Value []json.RawMessage }
		check(c.T, json.Unmarshal(reply.Kvs[0].Value, &former))
		return complain(len(former.Value) == 0, "etcd has %s", reply.Kvs[0].Value)
	})
}

// cycle ends some nodes with a signal, and starts them again.
func (c *tier) cycle(signal syscall.Signal, nodes ...*node) {
	c.Helper()
	for _, n := range nodes {
		n.Signal(signal)
	}
	for _, n := range nodes {
		eventually(c.T, func() error { return complain(!n.Alive(), "%s still runs", n.name) })
	}
	for _, n := range nodes {
		n.Process = c.spawn(n.name, exec.Command(binary(c.T), "node", "--config", n.file))
	}
	c.awaitFresh()
}

// tellOnlyTheOther starts two nodes on two of three members, and has Patroni tell only the one that is not i of the third.
// The valve cuts node i off from that member, etcd and its peer.
func tellOnlyTheOther(t *testing.T, i int) (*tier, *relay.Valve) {
	c := prepare(t, async)
	s, p, dark := c.shards[0], c.scriptPatroni(2), new(relay.Valve)
	doubter, witness := c.nodes[i], c.nodes[1-i]
	s.listed[2].url = c.divert(s.listed[2].url, map[string]*relay.Valve{doubter.name: dark})
	p.tellAll(s.listed[:2]...)
	etcd, reach := c.startEtcd(), "etcd: {endpoints: ['http://%s']}\n"
	doubter.settings += fmt.Sprintf(reach, c.through(etcd, dark))
	witness.settings += fmt.Sprintf(reach, etcd)
	for _, n := range c.nodes {
		n.settings += "peer_advertise: " + c.through(n.peer, dark) + "\n"
	}
	c.etcd = ""
	c.launch()
	c.etcd = fmt.Sprintf(reach, etcd)
	c.warm("trips:1")
	c.awaitSealed()
	p.tell(witness, s.listed...)
	return c, dark
}

func TestAMemberThatIsPromotedJustAfterItWasListedIsAdmitted(t *testing.T) {
	variants(t, map[string]int{"n0": 0, "n1": 1}, func(t *testing.T, i int) {
		c, dark := tellOnlyTheOther(t, i)
		added := c.shards[0].Members[2]
		c.awaitSuccessors(2)
		dark.Shut() // The second keeper has yet to take the list.
		pgtest.Exec(t, added, "SELECT pg_promote()")
		// A node that is cut off with the former list must first be removed.
		c.writeOnceAdmitted(added.DSN, 1)
	})
}

// The doubter is cut off with the old primary. With its own list, it would hear all of its members, read no record, and serve the old row.
func TestAKeeperWhosePatroniOmitsTheNewPrimaryDoesNotProveTheOld(t *testing.T) {
	variants(t, map[string]int{"n0": 0, "n1": 1}, func(t *testing.T, i int) {
		c, dark := tellOnlyTheOther(t, i)
		doubter, witness, added := c.nodes[i], c.nodes[1-i], c.shards[0].Members[2]
		// The second keeper takes a new list 3 s after the first.
		c.awaitHeardBy(witness, added.Name)
		c.awaitSuccessors(2)
		c.awaitOneList()
		dark.Shut()
		pgtest.Exec(t, added, "SELECT pg_promote()")
		c.writeOnceAdmitted(added.DSN, 1)
		witness.Kill()
		c.nodes = []*node{doubter}
		c.refuses(c.client.GetStrict, "trips:1", 2*bound)
	})
}

func TestWrongAnswersFromPatroniChangeNoMember(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s, p := c.shards[0], c.scriptPatroni(4)
	stranger := listing{name: "stranger", url: pgshard.TierURLAt(prepare(t, solo).shards[0].Primary().Addr)}
	all := []string{s.listed[0].name, s.listed[1].name, s.listed[2].name}
	p.tellAll(s.listed...)
	c.launch()
	c.awaitFresh()
	traffic := c.startLoad(c.toPrimary)

	for reason, answer := range map[string][]listing{
		"lists none of the shard's servers": {stranger},
		"another database system":           append([]listing{stranger}, s.listed...),
		"its server still answers":          s.listed[:2],
		"the same server as":                append(slices.Clone(s.listed), listing{name: "twin", url: c.divert(s.listed[1].url, nil)}),
	} {
		p.tellAll(answer...)
		c.awaitHeldUp(reason)
		c.awaitListed(all...)
		if askers := p.askers(); len(askers) > 2 {
			t.Errorf("%v have asked Patroni", askers)
		}
	}
	traffic.flows()

	p.tellAll()
	c.cycle(syscall.SIGKILL, c.nodes...)
	c.awaitListed(all...)
	c.awaitHeldUp("lists no members")
	traffic.flows()
	c.command("promoted", "0", all[0])
	if report, _ := c.attempt(c.nodes[0], "doctor"); !strings.Contains(report, "Checked 3 members") {
		t.Errorf("without Patroni the doctor says:\n%s", report)
	}

	stored, err := c.etcdClient().Get(t.Context(), config.DefaultEtcdPrefix, clientv3.WithPrefix())
	check(t, err)
	status, _ := c.attempt(c.nodes[0], "status")
	shown := map[string]string{"etcd": fmt.Sprint(stored.Kvs), "the status": status}
	for _, n := range c.nodes {
		log, err := os.ReadFile(filepath.Join(c.dir, n.name+".log"))
		check(t, err)
		shown["the log of "+n.name] = string(log)
	}
	for place, text := range shown {
		if strings.Contains(text, patroniPassword) {
			t.Errorf("%s has the password", place)
		}
	}
}

func TestALoneNodeRemovesAMemberOnlyOnceThatIsSafe(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	s, p := c.addShard(async), c.scriptPatroni(1)
	primary, kept, lost := s.Members[0], s.Members[1], s.Members[2]
	apis := s.patroni
	s.patroni, c.settings = nil, "interlock: off"
	c.setUp(s)
	s.patroni, c.settings = apis, ""
	p.tellAll(s.listed[:2]...)
	c.launch()
	c.awaitFresh() // Otherwise the first record would wait for the member that is to be lost.
	p.tellAll(s.listed...)
	c.awaitListed(primary.Name, kept.Name, lost.Name)

	s.set(primary, "synchronous_standby_names", fmt.Sprintf("ANY 1 (%s, %s)", kept.Name, lost.Name))
	lost.Kill()
	p.tellAll(s.listed[:2]...)
	c.awaitHeldUp("not removed yet: the shard is not sealed")
	c.setUp(s)
	c.awaitHeldUp("not removed yet: it has not been seen with the present set-up")
	c.command("member", "out", "0", lost.Name)
	c.awaitHeldUp("not removed yet: synchronous_standby_names has it")
	s.set(primary, "synchronous_standby_names", kept.Name)
	c.awaitListed(primary.Name, kept.Name)
	s.setRev(1, 1)
	c.follows("trips:1", tripRow(1, 1))
	if report, _ := c.attempt(c.nodes[0], "doctor"); !strings.Contains(report, "Checked 2 members") {
		t.Errorf("the doctor says:\n%s", report)
	}
}

func TestAListedShardTurnsToPatroniAndTakesItsNamesAndAddresses(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s, p := c.shards[0], c.scriptPatroni(2)
	apis, managed := s.patroni, slices.Clone(s.listed)
	s.patroni, s.listed[1].name = nil, "misnamed"
	c.launch()
	c.awaitFresh() // An entry from before the first stream would not outlive its start.
	c.warm("trips:100")
	traffic := c.startLoad(c.toPrimary)

	managed[2].url = c.divert(managed[2].url, nil)
	p.tellAll(managed...)
	s.patroni = apis
	for _, n := range c.nodes {
		c.configure(n)
		n.Signal(syscall.SIGHUP)
	}
	c.awaitListed(managed[0].name, managed[1].name, managed[2].name)
	file, err := config.LoadShared(c.nodes[0].file)
	check(t, err)
	eventually(t, func() error {
		found, err := cluster.Inspect(t.Context(), file)
		check(t, err)
		moved := found.Marked.Shards[0].Members[2]
		return complain(moved.URL == managed[2].url, "%s is still at %s", moved.Name, moved.URL)
	})
	traffic.flows()
	c.kept("trips:100")
}

func TestACopyThatWasNeverAMemberIsNotListedWhileTheMembersAreSilent(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s, p := c.shards[0], c.scriptPatroni(1)
	p.tellAll(s.listed[:2]...)
	c.launch()
	c.awaitFresh()
	s.Members[0].Kill()
	s.Members[1].Kill()
	pgtest.Exec(t, s.Members[2], "SELECT pg_promote()")
	p.tellAll(s.listed[2])
	c.awaitHeldUp("lists none of the shard's servers")
	c.awaitListed(s.listed[0].name, s.listed[1].name)
}

func TestALeaderIsListedOnceAllKnownServersAreSilent(t *testing.T) {
	variants(t, map[string]int{"under its own name": 2, "under the primary's": 0}, func(t *testing.T, namesake int) {
		c := prepare(t, async)
		s, p := c.shards[0], c.scriptPatroni(1)
		p.tellAll(s.listed...)
		c.launch()
		c.awaitFresh()
		c.awaitSealed()
		s.Members[2].Kill()
		p.tellAll(s.listed[:2]...)
		c.awaitListed(s.listed[0].name, s.listed[1].name)
		s.Members[0].Kill()
		s.Members[1].Kill()
		check(t, s.Members[2].Start(t.Context()))
		pgtest.Exec(t, s.Members[2], "SELECT pg_promote()")
		leader := listing{name: s.listed[namesake].name, url: s.listed[2].url}
		p.tellAll(leader)
		c.awaitStatus(func(status admin.Status) error {
			return complain(len(status.Shards[0].Members) == 3, "the members are %+v", status.Shards[0].Members)
		})
		eventually(t, func() error {
			_, err := c.attempt(c.nodes[0], "promoted", "0", leader.name)
			return err
		})
		c.writeOnceAdmitted(s.Members[2].DSN, 1)
		c.follows("trips:1", tripRow(1, 1))
	})
}

func TestAPrimaryThatReturnsAtANewAddressIsServedWithNoCommand(t *testing.T) {
	type way struct{ promoted, callback bool }
	variants(t, map[string]way{
		"promoted again": {true, true}, "restarted": {false, true}, "promoted again with no callback": {true, false}, "restarted with no callback": {},
	}, func(t *testing.T, it way) {
		c := prepare(t, async)
		s, p, oldAddress := c.shards[0], c.scriptPatroni(1), new(relay.Valve)
		before := slices.Clone(s.listed)
		before[0].url = c.divert(before[0].url, map[string]*relay.Valve{c.nodes[0].name: oldAddress})
		p.tellAll(before...)
		c.launch()
		c.awaitFresh()
		c.awaitSealed()
		oldAddress.Shut()
		if s.Primary().Kill(); it.promoted {
			s.promoteAgain(s.Primary())
		} else {
			check(t, s.Primary().Start(t.Context()))
		}
		if it.callback {
			c.command("promoted", "0", s.listed[0].name) // before the address is known
		}
		// By then the nodes refuse reads, and a promotion is too old to be taken for a failover.
		eventually(t, func() error {
			return complain(c.firstRefusal("trips:1", tripRow(1, 0)) != nil, "the shard is still served")
		})
		p.tellAll(s.listed...)
		c.writeOnceAdmitted(s.Primary().DSN, 1)
		c.follows("trips:1", tripRow(1, 1))
		c.awaitStatus(func(status admin.Status) error {
			return complain(len(status.Shards[0].Members) == len(s.listed), "the members are %+v", status.Shards[0].Members)
		})
	})
}

func TestAPrimaryThatRestartsAtAReplicasFormerAddressIsServedWithNoCommand(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s, p := c.shards[0], c.scriptPatroni(1)
	after := slices.Clone(s.listed)
	left, taken := c.curtain(s, 0), c.curtain(s, 1)
	p.tellAll(s.listed...)
	c.launch()
	c.awaitFresh()
	c.awaitSealed()
	left.close()
	taken.close()
	s.restart(s.Primary())
	taken.behind, after[0].url = s.Primary().Addr, s.listed[1].url
	taken.open()
	p.tellAll(after...)
	c.writeOnceAdmitted(s.Primary().DSN, 1)
	var refusal error
	for end := time.Now().Add(8 * bound); time.Now().Before(end); {
		s.setRev(1, 1)
		if refusal = c.firstRefusal("trips:1", tripRow(1, 1)); refusal == nil {
			break
		}
	}
	check(t, refusal)
}

func TestTheStatusFollowsMembersThatExchangeNames(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	swapped := slices.Clone(c.sealed(1).listed)
	swapped[0].name, swapped[1].name = swapped[1].name, swapped[0].name
	c.relist(swapped...)
	c.awaitStatus(func(status admin.Status) error {
		first := status.Shards[0].Members[0]
		return complain(first.Name == swapped[0].name && first.Role == admin.Primary, "the first member is %+v", first)
	})
}
