//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/cpus"
	"github.com/freshet/freshet/internal/lab/sandbox/etcd"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// patience bounds each wait for the nodes.
const patience = 2 * time.Minute

// cluster is a run's processes, of which the first node is the whole one.
type cluster struct {
	Options
	dir     files
	world   *world
	store   *store
	writers *writers
	clients *clients
	nodes   []*exec.Cmd
	// forThreads has a processor for each of the clients' threads, or none.
	forThreads cpus.Set
	forWhole   cpus.Set
	// ended gets the index of any node that exits.
	ended chan int
	// addr is the whole node's, for clients.
	addr     string
	cleanUps []func()
}

// start returns a cluster whose whole node holds its share of the active rows.
func start(ctx context.Context, o Options) (_ *cluster, err error) {
	if err := o.check(); err != nil {
		return nil, err
	}
	c := &cluster{Options: o, store: newStore(o), ended: make(chan int, o.Nodes)}
	defer func() {
		if err != nil {
			c.close()
		}
	}()
	dir, remove, err := proc.TempDir("", "tenfold-")
	if err != nil {
		return nil, err
	}
	c.dir = files(dir)
	c.onClose(func() { _ = remove() })
	if c.world, err = openWorld(c.dir.world()); err != nil {
		return nil, err
	}
	c.world.head.Store(int64(logStart))
	c.writers = &writers{world: c.world}
	if err := c.startNodes(ctx); err != nil {
		return nil, err
	}
	if err := c.await(ctx, "the nodes to join", c.world.placed.Load); err != nil {
		return nil, err
	}
	if err := c.load(ctx); err != nil {
		return nil, err
	}
	c.onClose(c.writers.start())
	if c.clients, err = connect(c); err != nil {
		return nil, err
	}
	c.onClose(c.disconnect)
	return c, nil
}

func (c *cluster) onClose(cleanUp func()) { c.cleanUps = append(c.cleanUps, cleanUp) }

func (c *cluster) close() {
	for i := len(c.cleanUps) - 1; i >= 0; i-- {
		c.cleanUps[i]()
	}
}

func (c *cluster) startNodes(ctx context.Context) error {
	coordinator, err := etcd.Start(ctx, "127.0.0.1", filepath.Join(string(c.dir), "etcd.log"))
	if err != nil {
		return err
	}
	claims := new(ports.Claims)
	c.onClose(func() {
		_ = coordinator.Close()
		claims.Release()
	})
	if err := writeJSON(c.dir.options(), c.Options); err != nil {
		return err
	}
	own, rest, err := c.divideProcessors()
	if err != nil {
		return err
	}
	c.forWhole, c.nodes = own, make([]*exec.Cmd, c.Nodes)
	for index := range c.Nodes {
		if err := c.writeFile(index, coordinator.Addr, claims); err != nil {
			return err
		}
		processors := rest
		if index == 0 {
			processors = own
		}
		if err := processors.Confine(func() error { return c.startNode(index) }); err != nil {
			return err
		}
	}
	return nil
}

// divideProcessors gives the whole node and each of the clients' threads their own. All else shares the rest.
func (c *cluster) divideProcessors() (own, rest cpus.Set, err error) {
	if c.Cores == 0 {
		return nil, nil, nil
	}
	all, err := cpus.Mine()
	if err != nil {
		return nil, nil, err
	}
	if c.Cores < 0 || c.Cores+c.Threads >= len(all) {
		return nil, nil, fmt.Errorf("give the whole node and the threads fewer than the %d cores that there are", len(all))
	}
	own, c.forThreads, rest = all[:c.Cores], all[c.Cores:][:c.Threads], all[c.Cores+c.Threads:]
	return own, rest, rest.Move()
}

func (c *cluster) writeFile(index int, coordinator string, claims *ports.Claims) error {
	type object = map[string]any
	var shards []object
	for shard := range c.Shards {
		var members []object
		for member := range memberCount {
			members = append(members, object{"url": fmt.Sprintf("postgres:///app?user=freshet&host=%s/none/s%dm%d", c.dir, shard, member)})
		}
		shards = append(shards, object{"members": members})
	}
	file := object{
		"name": nodeName(index), "memory": c.Memory, "copies": c.Copies, "etcd": object{"endpoints": []string{"http://" + coordinator}},
		"acks": "quorum", "interlock": "off", "origin_limit": c.OriginLimit, "routing": object{"by": "modulo", "buckets": c.Shards},
		"tables": []string{table}, "shards": shards,
	}
	if copies, err := strconv.Atoi(c.Copies); err == nil {
		file["copies"] = copies
	}
	for _, setting := range []string{"listen", "http", "peer"} {
		addr, err := claims.Free("127.0.0.1")
		if err != nil {
			return err
		}
		file[setting] = addr
	}
	c.secure(file)
	if index == 0 {
		c.addr = file["listen"].(string)
		if c.SaveRows {
			file["data_dir"] = c.dir.savedRows()
		}
		if !c.Keeper {
			file["local"] = c.dir.of(index, ".socket") // Such a node is the last choice of keeper.
		}
	}
	return writeJSON(c.dir.of(index, ".yaml"), file)
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

func (c *cluster) startNode(index int) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(c.dir.of(index, ".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(self, nodeWord, string(c.dir), strconv.Itoa(index))
	cmd.Stdout, cmd.Stderr = log, log
	if index > 0 {
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "GOGC=400")
	}
	if _, err := cmd.StdinPipe(); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	gone := make(chan struct{})
	go func() {
		_ = cmd.Wait()
		c.ended <- index
		close(gone)
	}()
	c.nodes[index] = cmd
	c.onClose(func() {
		_ = cmd.Process.Kill()
		<-gone
	})
	return nil
}

// load makes the loading commits, as fast as the whole node takes them.
func (c *cluster) load(ctx context.Context) error {
	// A step's rows must fit in the keepers' logs.
	const stepRows = 15_000
	share := 0.0
	for slot := range keyspace.Slot(keyspace.Slots) {
		if c.world.held.Has(slot) {
			share += 1.0 / keyspace.Slots
		}
	}
	step := max(1, commit(float64(stepRows*c.Nodes)/(share*float64(loadRows*c.Shards))))
	moved := clock.Now()
	followed := func() bool { return clock.Instant(c.world.horizon.Load()) > moved }
	err := c.await(ctx, "the whole node to follow all shards", func() bool {
		c.world.head.Add(1) // A keeper trusts a replica only once it has seen the log move.
		return followed()
	})
	for next := commit(0); err == nil && next < c.store.loaded; {
		next = min(next+step, c.store.loaded)
		c.world.head.Store(int64(next))
		moved = clock.Now()
		err = c.await(ctx, "the whole node to take the rows", followed)
	}
	return err
}

func (c *cluster) await(ctx context.Context, what string, done func() bool) error {
	for began := time.Now(); !done(); {
		if time.Since(began) > patience {
			return fmt.Errorf("waited %v for %s; the whole node's log ends:\n%s", patience, what, c.logTail(0))
		}
		if err := c.sleep(ctx, 5*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// sleep fails if a node or a client does.
func (c *cluster) sleep(ctx context.Context, d time.Duration) error {
	var clientFailed <-chan error
	if c.clients != nil {
		clientFailed = c.clients.failed
	}
	select {
	case <-time.After(d):
		return nil
	case index := <-c.ended:
		return fmt.Errorf("%s has exited; its log ends:\n%s", nodeName(index), c.logTail(index))
	case err := <-clientFailed:
		return errors.Join(err, errors.New(c.logTail(0)))
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *cluster) logTail(index int) string {
	text, _ := os.ReadFile(c.dir.of(index, ".log"))
	return string(text[max(0, len(text)-4000):])
}
