package e2e

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/node/admin"
)

// readsLocally waits until a read gives a row without asking a node.
func (c *tier) readsLocally(client *freshet.Client, read reader, key, want string) {
	c.Helper()
	eventually(c.T, func() error {
		before := client.Stats().Local
		row, err := read(c.Context(), key)
		stats := client.Stats()
		return complain(string(row) == want && err == nil && stats.Local > before, "got %s (%v), and %+v", row, err, stats)
	})
}

func TestLocalReadsKeepEveryPromise(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c, client, _ := deployWithLocal(t, l)
		s := c.shards[0]
		c.readsLocally(client, client.Get, "trips:1", tripRow(1, 0))
		c.readsLocally(client, client.Get, "trips:5000", "")
		session := client.NewSession()
		for rev := 1; rev <= 50; rev++ {
			s.write(session, fmt.Sprintf("UPDATE trips SET rev = %d WHERE id = 1", rev), "trips:1")
			c.reads(session.Get, "trips:1", tripRow(1, rev))
			s.setRev(2, rev)
			c.reads(client.GetStrict, "trips:2", tripRow(2, rev))
		}
		c.readsLocally(client, session.Get, "trips:1", tripRow(1, 50))

		keys, wants := []string{"trips:7", "trips:1", "trips:8", "trips:5000"}, []string{tripRow(7, 0), tripRow(1, 50), tripRow(8, 0), ""}
		for i, result := range session.GetMany(t.Context(), keys) {
			if string(result.Row) != wants[i] && !freshet.Retryable(result.Err) {
				t.Errorf("%s: got %s (%v)", keys[i], result.Row, result.Err)
			}
		}

		s.exec("ALTER TABLE trips ALTER rev TYPE bigint USING rev + 100")
		time.Sleep(bound)
		c.reads(client.Get, "trips:1", tripRow(1, 150))
		c.readsLocally(client, client.Get, "trips:1", tripRow(1, 150))
	})
}

func TestLocalReadsGoElsewhereWhileTheirNodeIsFrozenOrDead(t *testing.T) {
	t.Parallel()
	c, client, _ := deployWithLocal(t, quorum)
	n := c.nodes[0]
	c.readsLocally(client, client.Get, "trips:1", tripRow(1, 0))

	n.Pause()
	c.shards[0].setRev(1, 1)
	time.Sleep(bound)
	c.reads(client.Get, "trips:1", tripRow(1, 1))
	n.Resume()
	c.readsLocally(client, client.Get, "trips:1", tripRow(1, 1))

	n.Kill()
	c.shards[0].setRev(1, 2)
	time.Sleep(bound)
	c.reads(client.Get, "trips:1", tripRow(1, 2))
	n.Process = c.spawn(n.name, exec.Command(binary(t), "node", "--config", n.file))
	c.readsLocally(client, client.Get, "trips:1", tripRow(1, 2))
}

const containedVariable = "FRESHET_TEST_CONTAINED"

// The reader has no network, other users and processes, and no files but the socket's directory.
func TestLocalReadsNeedNothingButThePath(t *testing.T) {
	if dir := os.Getenv(containedVariable); dir != "" {
		readContained(t, dir)
		return
	}
	t.Parallel()
	_, _, path := deployWithLocal(t, solo)
	reader := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	reader.Env = append(os.Environ(), containedVariable+"="+filepath.Dir(path))
	reader.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS | syscall.CLONE_NEWNET | syscall.CLONE_NEWPID | syscall.CLONE_NEWIPC | syscall.CLONE_NEWUTS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	var output bytes.Buffer
	reader.Stdout, reader.Stderr = &output, &output
	if err := reader.Start(); err != nil {
		t.Skip("this system allows no such container:", err)
	}
	if err := reader.Wait(); err != nil {
		t.Errorf("%v\n%s", err, &output)
	}
}

func readContained(t *testing.T, dir string) {
	if err := syscall.Chroot(dir); err != nil {
		t.Skip("this system allows no such container:", err)
	}
	var client *freshet.Client
	eventually(t, func() (err error) {
		client, err = freshet.Connect(t.Context(), freshet.Options{Local: "/node.sock"})
		return err
	})
	defer client.Close()
	c := &tier{T: t}
	c.readsLocally(client, client.Get, "trips:7", tripRow(7, 0))
	c.reads(client.GetStrict, "trips:8", tripRow(8, 0))
}

func TestAStockClientCanUseTheLocalSocket(t *testing.T) {
	t.Parallel()
	c, _, path := deployWithLocal(t, solo)
	c.warm("trips:1")
	eventually(t, func() error {
		conn, err := net.Dial("unix", path)
		check(t, err)
		defer conn.Close()
		fmt.Fprint(conn, "EXISTS trips:1\r\n")
		reply, err := bufio.NewReader(conn).ReadString('\n')
		return complain(reply == ":1\r\n", "got %q (%v)", reply, err)
	})
}

func TestAnAsynchronousMultiGetJoinsLocalHitsAndMisses(t *testing.T) {
	t.Parallel()
	c, client, _ := deployWithLocal(t, solo)
	c.readsLocally(client, client.Get, "trips:1", tripRow(1, 0))
	unread := 100
	eventually(t, func() error {
		unread += 2
		ids, before := []int{unread, 1, unread + 1, 1}, client.Stats()
		keys, errs := make([]string, len(ids)), make([]error, len(ids))
		for i, id := range ids {
			keys[i] = tripKey(id)
		}
		var reads sync.WaitGroup
		reads.Add(len(keys))
		client.GetManyAsync(t.Context(), keys, func(i int, row freshet.Row, err error) {
			defer reads.Done()
			if errs[i] = err; err == nil && string(row) != tripRow(ids[i], 0) {
				t.Errorf("%s is %s", keys[i], row)
			}
		})
		reads.Wait()
		after := client.Stats()
		return errors.Join(append(errs, complain(after.Local == before.Local+2 && after.Reads == before.Reads+4, "%+v became %+v", before, after))...)
	})
}

func TestLocalRowsHaveOnlyTheCachedColumnsAndTheirPresentTypes(t *testing.T) {
	t.Parallel()
	c, client, _ := deployWithLocal(t, solo.with(`CREATE TABLE trips (id bigint PRIMARY KEY, note text); INSERT INTO trips VALUES (1, 'done')`, "trips"))
	type asBytes struct{ Note []byte }
	var decoded *asBytes
	var decodeErr error
	decoding := func(ctx context.Context, key string) (freshet.Row, error) {
		row, err := client.Get(ctx, key)
		decoded, decodeErr = freshet.Decode[asBytes](row, err)
		return row, err
	}
	c.readsLocally(client, decoding, "trips:1", `{"id":1,"note":"done"}`)
	if !strings.Contains(fmt.Sprint(decodeErr), "trips:1") {
		t.Errorf("a text was decoded as %+v (%v)", decoded, decodeErr)
	}
	c.shards[0].exec("ALTER TABLE trips ALTER note TYPE bytea USING note::bytea")
	c.readsLocally(client, decoding, "trips:1", `{"id":1,"note":"ZG9uZQ=="}`)
	if decodeErr != nil || string(decoded.Note) != "done" {
		t.Errorf("a bytea was decoded as %+v (%v)", decoded, decodeErr)
	}
	c.tables = "{name: trips, columns: [id]}"
	c.setUp(c.shards[0])
	c.reload()
	c.readsLocally(client, client.Get, "trips:1", `{"id":1}`)
}

func TestABypassedTableIsNotReadLocally(t *testing.T) {
	t.Parallel()
	c, client, _ := deployWithLocal(t, solo)
	c.readsLocally(client, client.Get, "trips:1", tripRow(1, 0))
	c.command("bypass", "on", "--table", "trips")
	c.awaitStatus(func(status admin.Status) error { return complain(status.Bypass.Covers("trips", 0), "no bypass yet") })
	before := client.Stats().Local
	for range 3 {
		c.reads(client.Get, "trips:1", tripRow(1, 0))
	}
	if after := client.Stats().Local; after != before {
		t.Errorf("%d reads were answered from memory", after-before)
	}
	c.command("bypass", "off", "--table", "trips")
	c.readsLocally(client, client.Get, "trips:1", tripRow(1, 0))
}

func TestAReloadThatRemovesASecretEndsItsLocalReads(t *testing.T) {
	t.Parallel()
	secrets := func(read string) string { return "auth: {read: [" + read + "], admin: a, peer: p}" }
	c, path := prepare(t, solo), socketPath(t)
	c.settings = secrets("old, new")
	c.plan(1)
	n := c.nodes[0]
	n.settings = fmt.Sprintf("local: %s\n", path)
	c.configure(n)
	n.Process = c.spawn(n.name, exec.Command(binary(t), "node", "--config", n.file))
	connect := func(password string) (client *freshet.Client) {
		eventually(t, func() (err error) {
			client, err = freshet.Connect(t.Context(), freshet.Options{Local: path, Password: password})
			return err
		})
		t.Cleanup(client.Close)
		c.readsLocally(client, client.Get, "trips:1", tripRow(1, 0))
		return client
	}
	withdrawn, kept := connect("old"), connect("new")
	c.settings = secrets("new")
	c.configure(n)
	c.command("reload")
	if row, err := withdrawn.Get(t.Context(), "trips:1"); err == nil {
		t.Errorf("the old secret still reads %s", row)
	}
	c.readsLocally(kept, kept.Get, "trips:1", tripRow(1, 0))
	kept.Close()
	if _, err := kept.Get(t.Context(), "trips:1"); !errors.Is(err, freshet.ErrClosed) {
		t.Errorf("a closed client's read ends with %v", err)
	}
}

func TestAnotherClustersNodeAtTheLocalPathIsNotRead(t *testing.T) {
	t.Parallel()
	theirs, theirClient, theirPath := deployWithLocal(t, solo)
	theirs.shards[0].setRev(1, 9)
	theirs.readsLocally(theirClient, theirClient.Get, "trips:1", tripRow(1, 9))
	ours, path := deploy(t, solo), socketPath(t)
	client, err := freshet.Connect(t.Context(), freshet.Options{Addrs: []string{ours.nodes[0].addr}, Local: path})
	check(t, err)
	defer client.Close()
	check(t, os.Symlink(theirPath, path))
	eventually(t, func() error {
		ours.reads(client.Get, "trips:1", tripRow(1, 0))
		problem := client.Stats().LocalProblem
		return complain(strings.Contains(fmt.Sprint(problem), "another cluster"), "its problem is %v", problem)
	})
}
