package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config/tlstest"
	"github.com/freshet/freshet/internal/lab/sandbox/etcd"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
)

// transcript collects a command's output while it runs.
type transcript struct {
	mu   sync.Mutex
	text strings.Builder
}

func (t *transcript) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(p)
}

func (t *transcript) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}

func execute(ctx context.Context, out *transcript, args ...string) error {
	root := newRoot()
	root.SetArgs(args)
	root.SetOut(out)
	root.SetErr(out)
	return root.ExecuteContext(ctx)
}

// operator runs commands against nodes of its own, on a database that no sandbox prepared.
type operator struct {
	t     *testing.T
	ports ports.Claims
	logs  transcript
}

func (o *operator) must(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatalf("%v\n%s", err, &o.logs)
	}
}

func (o *operator) freeAddr() string {
	addr, err := o.ports.Free("127.0.0.1")
	o.must(err)
	return addr
}

func (o *operator) run(args ...string) string {
	o.t.Helper()
	var out transcript
	o.must(execute(o.t.Context(), &out, args...))
	return out.String()
}

// until repeats an attempt until its result contains a text.
func (o *operator) until(want string, attempt func() string) {
	o.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		if got := attempt(); strings.Contains(got, want) {
			return
		} else if time.Now().After(deadline) {
			o.t.Fatalf("got %s\nwant %s\n%s", got, want, &o.logs)
		}
	}
}

func (o *operator) untilPrints(want string, args ...string) {
	o.t.Helper()
	o.until(want, func() string {
		var out transcript
		return fmt.Sprint(execute(o.t.Context(), &out, args...), &out)
	})
}

func (o *operator) startNode(file string) {
	stopped := make(chan error)
	go func() { stopped <- execute(o.t.Context(), &o.logs, "node", "-c", file, "--log-level", "debug") }()
	o.t.Cleanup(func() { o.must(<-stopped) })
}

func TestSecuredNodesServeAndReloadWithoutShowingASecret(t *testing.T) {
	for name, count := range map[string]int{"one node without etcd": 1, "two nodes": 2} {
		t.Run(name, func(t *testing.T) { operateSecuredNodes(t, count) })
	}
}

func operateSecuredNodes(t *testing.T, count int) {
	o := &operator{t: t}
	t.Cleanup(o.ports.Release)
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, `CREATE TABLE cities (name text PRIMARY KEY); INSERT INTO cities VALUES ('Oslo');
		CREATE TABLE riders (id int PRIMARY KEY); INSERT INTO riders VALUES (7)`)

	certificate := tlstest.New(t)
	shared := fmt.Sprintf("tls: %s\nshards: [%q]\nauth: {read: hush-r, fill: hush-f, admin: hush-a, peer: hush-p}\n",
		certificate.YAML(), strings.Replace(primary.TierURL, "@", ":hush-db@", 1))
	if count > 1 {
		server, err := etcd.Start(t.Context(), "127.0.0.1", filepath.Join(t.TempDir(), "etcd.log"))
		o.must(err)
		t.Cleanup(func() { o.must(server.Close()) })
		shared += fmt.Sprintf("etcd: {endpoints: ['http://%s']}\n", server.Addr)
	}
	var files, texts, addrs []string
	for i := range count {
		files, addrs = append(files, filepath.Join(t.TempDir(), "freshet.yaml")), append(addrs, o.freeAddr())
		texts = append(texts, shared+fmt.Sprintf("name: n%d\nlisten: %s\nhttp: %s\npeer: %s\n", i, addrs[i], o.freeAddr(), o.freeAddr()))
		o.must(os.WriteFile(files[i], []byte(texts[i]+"tables: [cities]"), 0o600))
	}
	file := files[0]
	pgtest.Exec(t, primary, o.run("setup", "-c", file))
	for i := range count {
		o.startNode(files[i])
		o.untilPrints(fmt.Sprintf("n%d    active", i), "status", "-c", files[i])
	}

	client, err := freshet.Connect(t.Context(), freshet.Options{Addrs: addrs, Password: "hush-r", TLS: certificate.Config(t)})
	o.must(err)
	defer client.Close()
	read := func(key string) func() string {
		return func() string {
			row, err := client.Get(t.Context(), key)
			return fmt.Sprint(string(row), err)
		}
	}
	o.until(`{"name":"Oslo"}`, read("cities:Oslo"))
	o.untilPrints("  served from memory", "explain", "cities:Oslo", "-c", file)
	o.run("bypass", "on", "--table", "cities", "-c", file)
	o.untilPrints("bypass is on", "explain", "cities:Oslo", "-c", files[count-1])

	o.must(os.WriteFile(file, []byte(texts[0]+"tables: [cities, riders]\norigin_limit: 321"), 0o600))
	pgtest.Exec(t, primary, o.run("setup", "-c", file))
	o.must(syscall.Kill(os.Getpid(), syscall.SIGHUP))
	o.until(`{"id":7}`, read("riders:7"))
	o.untilPrints("of 321", "status", "-c", files[count-1])

	if shown := o.logs.String() + o.run("status", "--json", "-c", file); strings.Contains(shown, "hush") {
		t.Errorf("a secret shows in:\n%s", shown)
	}
}

func TestMisusedCommandsSayHowToUseThem(t *testing.T) {
	for args, want := range map[string]string{
		"member out 1":               "usage: freshet member out|in SHARD MEMBER",
		"member away 1 a":            `say out or in, not "away"`,
		"moved one":                  `"one" is not a shard's number`,
		"status --addr cache1":       "must be HOST:PORT",
		"status --dir /nonexistent":  "no sandbox is running",
		"node --log-level loud":      "--log-level must be",
		"node --config /nonexistent": "no such file",
	} {
		if err := execute(t.Context(), new(transcript), strings.Fields(args)...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", args, err, want)
		}
	}
}
