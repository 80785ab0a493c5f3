//go:build linux && (amd64 || arm64)

package main

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/edge/resp"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

const (
	shards    = 4
	loadBatch = 500
	// The feed is that of tramline.yaml. Each shard has so many writes and misses a second.
	writeRate, missRate = 625, 340
)

// cluster is the sandbox of one Freshet program. Reads go to its first node.
type cluster struct {
	sandbox.Info
	rows int
}

// startFreshet runs a program's own sandbox, so that each release has its own set-up, and has the first node read every row.
func (s *site) startFreshet(program string, nodes int) (_ *server, stop func()) {
	dir := must(os.MkdirTemp(s.dir, "sandbox"))
	check(os.Chmod(dir, 0o755)) //nolint:gosec // PostgreSQL may run as another user
	args := []string{"sandbox", "up", "--dir", dir, "--shards", strconv.Itoa(shards), "--replicas", "1", "--nodes", strconv.Itoa(nodes),
		"--cache-mb", strconv.Itoa(nodes * s.megabytes()), "--origin-limit", "100000"}
	if ports.Allowed != (ports.Range{}) {
		args = append(args, "--ports", ports.Allowed.String(), "--port-base", strconv.Itoa(ports.Allowed.Last+1+int(s.nodePorts.Add(int32(nodes)))-nodes))
	}
	box, c := must(proc.Start(exec.Command(program, args...), filepath.Join(dir, "sandbox.log"))), &cluster{rows: s.rows}
	awaitUp(box, func() bool {
		var err error
		c.Info, err = sandbox.ReadInfo(dir)
		return err == nil
	})

	// A node fits its threads to the processors that it has at its start.
	node := c.Nodes[0]
	check(syscall.Kill(node.PID, syscall.SIGTERM))
	awaitUp(box, func() bool { return syscall.Kill(node.PID, 0) != nil })
	p := s.start(filepath.Base(dir)+".log", exec.Command(program, "node", "--config", node.Config))
	awaitUp(p, func() bool {
		reply, err := http.Get("http://" + node.HTTP + "/readyz") //nolint:noctx // the node answers or ends
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	})

	c.onEachShard(func(shard int, db *pgx.Conn) {
		for first := 1; first <= s.rows; first += shards * loadBatch {
			must(db.Exec(context.Background(), "INSERT INTO trips SELECT id, 'active', "+bodySQL+", 1 FROM generate_series($1::bigint, $2) id WHERE id % $3 = $4",
				first, min(first+shards*loadBatch-1, s.rows), shards, shard))
		}
	})
	c.readAll()
	freshet := &server{name: filepath.Base(program), addr: node.Addr, protocol: "get", pid: p.PID(), tokens: [2][]byte{c.token(1), c.token(2)}, cluster: c}
	return freshet, func() {
		p.KillAlone()
		box.Stop(syscall.SIGTERM, time.Minute)
	}
}

func (c *cluster) onEachShard(work func(shard int, db *pgx.Conn)) {
	var running sync.WaitGroup
	for shard := range shards {
		running.Go(func() {
			db := must(pgx.Connect(context.Background(), must(c.PrimaryFor(int64(shard)))))
			defer db.Close(context.Background())
			work(shard, db)
		})
	}
	running.Wait()
}

// readAll reads the rows again and again, until each has been answered.
func (c *cluster) readAll() {
	conn := must(net.Dial("tcp", c.Nodes[0].Addr))
	defer conn.Close()
	replies, get := bufio.NewReaderSize(conn, 64<<10), protocols["get"].get
	const batch = 4 * loadBatch
	for first, failures := 1, 0; first <= c.rows; {
		var out []byte
		end, whole := rowID(min(first+batch, c.rows+1)), true
		for id := rowID(first); id < end; id++ {
			out = get(out, id.appendKey(nil), nil)
		}
		must(conn.Write(out))
		for id := rowID(first); id < end; id++ {
			if row := readBulk(replies); !id.owns(row) {
				if whole = false; failures == 600 {
					check(fmt.Errorf("row %d is still %.200q after a minute", id, row))
				}
			}
		}
		if failures++; whole {
			first, failures = int(end), 0
		} else {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// token writes a row, and returns the token of a session that has seen it.
func (c *cluster) token(id rowID) []byte {
	conn := must(net.Dial("tcp", c.Nodes[0].Addr))
	defer conn.Close()
	replies := bufio.NewReaderSize(conn, 64<<10)
	for range 100 {
		c.onEachShard(func(_ int, db *pgx.Conn) {
			must(db.Exec(context.Background(), "UPDATE trips SET rev = rev + 1 WHERE id = $1", int64(id)))
		})
		var w resp.Writer
		w.Array(4)
		w.Text("FCALL_RO", "get_strict", "1", string(id.appendKey(nil)))
		must(conn.Write(w.Buf))
		if id.owns(readBulk(replies)) {
			if token := readBulk(replies); len(token) > 0 {
				return token
			}
		}
	}
	check(fmt.Errorf("node %s gives no token for a new row", c.Nodes[0].Addr))
	return nil
}

// feed writes rows, and has the first node miss, until stop is called.
func (c *cluster) feed() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	atRate := func(rate int, do func()) {
		for next := time.Now(); ctx.Err() == nil; time.Sleep(time.Until(next)) {
			do()
			next = next.Add(time.Second / time.Duration(rate))
		}
	}
	var running sync.WaitGroup
	const writers = 2
	for range writers {
		running.Go(func() {
			c.onEachShard(func(shard int, db *pgx.Conn) {
				atRate(writeRate/writers, func() {
					id := rand.IntN(c.rows/shards-1)*shards + shards + shard
					must(db.Exec(context.Background(), "UPDATE trips SET rev = rev + 1 WHERE id = $1", id))
				})
			})
		})
	}
	for range shards {
		running.Go(func() {
			conn := must(net.Dial("tcp", c.Nodes[0].Addr))
			defer conn.Close()
			replies := bufio.NewReader(conn)
			atRate(missRate, func() {
				absent := rowID(c.rows + 1 + rand.IntN(1<<30))
				must(conn.Write(protocols["get"].get(nil, absent.appendKey(nil), nil)))
				readBulk(replies)
			})
		})
	}
	return func() {
		cancel()
		running.Wait()
	}
}
