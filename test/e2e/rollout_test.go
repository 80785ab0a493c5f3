package e2e

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/config/tlstest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
)

// newNode starts a node under a new name, with the present settings.
func (c *tier) newNode(name string) *node {
	n := &node{name: name, addr: c.freeAddr(), http: c.freeAddr(), peer: c.freeAddr()}
	c.configure(n)
	n.Process = c.spawn(n.name, exec.Command(binary(c.T), "node", "--config", n.file))
	return n
}

func (n *node) ready() error {
	var status admin.Status
	return cmp.Or(n.fetch("/v1/status", &status), complain(status.Ready, "%s is not ready: %s", n.name, status.Unwelcome))
}

// replaceOldest is one step of a rollout.
func (c *tier) replaceOldest(name string) {
	n := c.newNode(name)
	eventually(c.T, n.ready)
	c.nodes[0].Stop(syscall.SIGTERM, patience)
	c.nodes = append(c.nodes[1:], n)
}

// attempt runs a command that may fail, with a node's file.
func (c *tier) attempt(n *node, args ...string) (string, error) {
	out, err := exec.Command(binary(c.T), append(args, "--config", n.file)...).CombinedOutput()
	return string(out), err
}

func (c *tier) prints(want string, n *node, args ...string) {
	c.Helper()
	eventually(c.T, func() error {
		out, _ := c.attempt(n, args...)
		return complain(strings.Contains(out, want), "freshet %s printed no %q:\n%s", args, want, out)
	})
}

func TestARolloutUnderNewNamesChangesTheLimitAndTheColumns(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 2, settings: "origin_limit: 500"})
	c.settings = "origin_limit: 700"
	c.replaceOldest("second0")
	for _, command := range []string{"status", "doctor"} {
		c.prints("origin_limit is 700 in the file and 500 in the cluster", c.nodes[1], command)
	}
	c.replaceOldest("second1")
	c.prints("of 700", c.nodes[0], "status")

	c.warm("trips:1")
	c.tables = "{name: trips, columns: [id]}"
	c.replaceOldest("third0")
	c.client = c.connect()
	c.follows("trips:1", `{"id":1}`)
}

func TestANodeOfAnotherClusterExitsAndChangesNothing(t *testing.T) {
	t.Parallel()
	production, staging := deploy(t, layout{nodes: 2}), prepare(t, layout{})
	staging.etcd = production.etcd
	staging.shards[0].setRev(1, 666)
	production.settings = "auth: {read: r, admin: a, peer: mistyped}"
	for want, n := range map[string]*node{"none of the databases": staging.newNode("staging"), "auth.peer": production.newNode("mistyped")} {
		eventually(t, func() error { return complain(!n.Alive(), "%s runs", n.name) })
		if log := n.LogTail(); !strings.Contains(log, want) || !strings.Contains(log, "etcd.prefix") {
			t.Errorf("%s said:\n%s", n.name, log)
		}
	}
	production.reads(production.client.GetStrict, "trips:1", tripRow(1, 0))
}

func TestANodeTakesNoTrafficWhileTheOthersCannotHearOfIt(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{})
	c.plan(2)
	direct, etcdAddr := c.etcd, strings.TrimPrefix(strings.Split(c.etcd, "'")[1], "http://")
	var valve relay.Valve
	between, err := relay.Listen(c.freeAddr(), relay.To(etcdAddr, &valve))
	check(t, err)
	t.Cleanup(between.Close)
	c.etcd = strings.Replace(direct, etcdAddr, between.Addr(), 1)
	c.launch()
	c.awaitFresh()

	heal := valve.Shut()
	c.etcd = direct
	newcomer := c.newNode("newcomer")
	c.prints("do not connect to this one", newcomer, "status")
	// A client that starts now may well ask the newcomer for the way.
	client, err := freshet.Connect(t.Context(), freshet.Options{Addrs: []string{newcomer.addr}})
	check(t, err)
	defer client.Close()
	for id, began := 0, time.Now(); time.Since(began) < 10*time.Second; id++ {
		c.reads(client.Get, tripKey(id%1000), tripRow(id%1000, 0))
		var status admin.Status
		check(t, newcomer.fetch("/v1/status", &status))
		for _, n := range status.Nodes {
			if want := map[bool]placement.State{true: placement.Joining, false: placement.Active}[n.ID == "newcomer"]; n.State != want || len(status.Nodes) != 3 {
				t.Fatalf("the newcomer sees %+v", status.Nodes)
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
	heal()
	eventually(t, newcomer.ready)
}

func TestSecretsAndCertificatesRotateWithNoFailedConnection(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{})
	old, renewed := tlstest.New(t), tlstest.New(t)
	var pem []byte
	for _, files := range []tlstest.Files{old, renewed} {
		text, err := os.ReadFile(files.Cert)
		check(t, err)
		pem = append(pem, text...)
	}
	both := c.writeFile("both.pem", string(pem))
	settings := func(secrets string, files tlstest.Files, ca string) string {
		named := func(right string) string { return strings.ReplaceAll(secrets, "-", right) }
		return fmt.Sprintf("auth: {read: %s, admin: %s, peer: %s}\ntls: {cert: %q, key: %q, ca: %q}",
			named("read"), named("admin"), named("peer"), files.Cert, files.Key, ca)
	}
	c.settings = settings("old-", old, old.Cert)
	c.plan(3)
	for i, n := range c.nodes {
		c.nodes[i] = c.newNode(n.name)
	}
	for _, n := range c.nodes {
		c.prints(n.name+"    active", n, "status")
	}
	authorities, err := config.LoadCA(both)
	check(t, err)
	// Each read is on a new connection.
	read := func(password string) error {
		for _, n := range c.nodes {
			client, err := freshet.Connect(t.Context(), freshet.Options{Addrs: []string{n.addr}, Password: password, TLS: &tls.Config{RootCAs: authorities}})
			if err != nil {
				return err
			}
			c.reads(client.Get, "trips:1", tripRow(1, 0))
			client.Close()
		}
		return nil
	}
	roll := func(to, password, took string) {
		t.Helper()
		c.settings = to
		var reading sync.WaitGroup
		done := make(chan struct{})
		reading.Go(func() {
			for err := error(nil); err == nil; time.Sleep(20 * time.Millisecond) {
				select {
				case <-done:
					return
				default:
					if err = read(password); err != nil {
						t.Error(err)
					}
				}
			}
		})
		defer reading.Wait()
		defer close(done)
		for _, n := range c.nodes {
			c.configure(n)
			if out, err := c.attempt(n, "reload", "--ca", both); err != nil || !strings.Contains(out, took) {
				t.Fatalf("%s: %v\n%s", n.name, err, out)
			}
		}
	}

	// A slip that would cut the node off is not taken.
	c.settings = strings.Replace(c.settings, "oldpeer", "mistyped", 1)
	c.configure(c.nodes[0])
	c.prints("would reject this one", c.nodes[0], "reload")

	roll(settings("[new-, old-]", old, both), "oldread", "took auth.read")
	// ping has each secret's open connection answer.
	open := map[string]*tls.Conn{}
	ping := func(password, command, want string) error {
		if open[password] == nil {
			open[password], err = tls.Dial("tcp", c.nodes[0].addr, &tls.Config{RootCAs: authorities})
			check(t, err)
			t.Cleanup(func() { _ = open[password].Close() })
		}
		_, _ = fmt.Fprint(open[password], command, "\r\n")
		reply, err := bufio.NewReader(open[password]).ReadString('\n')
		return cmp.Or(err, complain(reply == want+"\r\n", "got %q", reply))
	}
	check(t, errors.Join(ping("oldread", "AUTH oldread", "+OK"), ping("newread", "AUTH newread", "+OK")))
	roll(settings("new-", renewed, both), "newread", "took tls")
	roll(settings("new-", renewed, renewed.Cert), "newread", "took tls")
	if err := read("oldread"); err == nil {
		t.Error("the old secret still works")
	}
	eventually(t, func() error {
		return complain(ping("oldread", "PING", "+PONG") != nil, "the old secret's connection is open")
	})
	check(t, ping("newread", "PING", "+PONG"))
	c.prints("late  active", c.newNode("late"), "status")
}

func TestAReloadSaysWhatItIgnored(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{})
	n := c.nodes[0]
	c.settings = "origin_limit: 700\ntls: " + tlstest.New(t).YAML()
	c.reload()
	eventually(t, func() error {
		return complain(strings.Contains(n.LogTail(), "tls: this change needs a restart"), "the log names no tls")
	})
	log, err := os.ReadFile(filepath.Join(c.dir, n.name+".log"))
	check(t, err)
	status := output(t, exec.Command(binary(t), "status", "--addr", n.http))
	if strings.Contains(string(log), "reloaded the configuration") || !strings.Contains(status, "of 700") || !strings.Contains(status, "needs a restart for its file's tls") {
		t.Errorf("the log and the status say:\n%s\n%s", log, status)
	}
}

func TestAnEtcdThatRestartsEmptyCostsNoEntryAndNoMark(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	c.plan(3)
	first := strings.TrimPrefix(strings.Split(c.etcd, "'")[1], "http://")
	var server atomic.Pointer[string]
	server.Store(&first)
	between := func(addr string) *relay.Relay {
		r, err := relay.Listen(addr, func(context.Context, net.Conn, func()) (relay.Route, error) {
			return relay.Route{Upstream: *server.Load()}, nil
		})
		check(t, err)
		t.Cleanup(r.Close)
		return r
	}
	way := between(c.freeAddr())
	c.etcd = strings.Replace(c.etcd, first, way.Addr(), 1)
	c.launch()
	c.awaitFresh()
	c.command("member", "out", "0", c.shards[0].Replicas()[1].Name)
	c.warm("trips:1", "trips:2", "trips:3")
	resets := func(s admin.Status) uint64 { return s.Shards[0].Resets }
	before := c.total(resets)

	server.Store(new(c.startEtcd()))
	way.Close()
	between(way.Addr())
	late := c.newNode("late")
	eventually(t, late.ready)
	c.prints("(out)", late, "status")
	if after := c.total(resets); after != before {
		t.Errorf("entries were dropped %d times", after-before)
	}
	c.nodes = append(c.nodes, late)
	for _, key := range []string{"trips:1", "trips:2", "trips:3"} {
		c.kept(key)
	}
}
