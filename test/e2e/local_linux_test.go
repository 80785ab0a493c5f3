package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet"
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
