// Package trial records a load in a sandbox while faults strike it. It drives the sandbox through
// the freshet command alone.
package trial

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/test/audit/history"
	"github.com/freshet/freshet/test/audit/record"
)

// HistoryFile is the record's name in a trial's directory.
const HistoryFile = "history.jsonl"

const (
	shards = 2
	nodes  = 4
)

// Trial is one cluster, load and plan of faults.
type Trial struct {
	Name string
	// Flags go to sandbox up.
	Flags []string
	// Settings, each as name = value, go to every member.
	Settings []string
	Header   history.Header
	Load     record.Load
	// Lanes run side by side. Within one, each fault ends before the next begins.
	Lanes [][]Step
	// For, if set, has each lane draw its steps at random for that long. Otherwise it runs each once.
	For time.Duration
	// Earlier, if set, is the program that the sandbox starts with.
	Earlier string
	// Etcd, if set, is the program that takes the place of the sandbox's etcd.
	Etcd string
	// Endpoint has the nodes know shard 0 by one address that can move.
	Endpoint bool
}

// run is a trial in progress.
type run struct {
	Trial
	// binary is what the sandbox runs. It differs from audited only in an upgrade.
	binary, audited, dir string
	portBase             int
	log                  *history.Log
	recorder             *record.Recorder
	// gone names the members that a step stopped for good.
	gone []string
	// adopted has those members of shard 0 that are started from snapshots.
	adopted  [3]*server
	etcd     *etcd
	endpoint *endpoint
	// splits counts the multi-gets that were split, each among other nodes.
	splits atomic.Int32
	// columns counts those added.
	columns int
}

// started counts the trials of this process.
var started atomic.Int32

// nextPorts returns a trial's first port. Left to themselves, sandboxes that start together would
// all choose the usual ones. A node's HTTP port is 100 higher. All stay below 12000, above which
// sandboxes take ports at random.
func nextPorts() int {
	port := int(started.Add(1)-1) * (nodes + 1)
	return 8200 + os.Getpid()%9*400 + port/100*200 + port%100
}

// Run leaves the record and all logs in dir.
func (t Trial) Run(ctx context.Context, binary, dir string) (err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	r := &run{Trial: t, binary: binary, audited: binary, dir: dir, portBase: nextPorts()}
	if t.Earlier != "" {
		r.binary = filepath.Join(dir, "freshet")
		if err := r.install(t.Earlier); err != nil {
			return err
		}
	}
	stop, err := r.startSandbox(ctx)
	if err != nil {
		return err
	}
	defer stop()
	defer func() {
		for _, s := range r.adopted {
			s.crash()
		}
	}()
	defer func() { r.etcd.kill() }()
	if t.Etcd != "" {
		if err := r.replaceEtcd(ctx); err != nil {
			return err
		}
	}
	if t.Endpoint {
		closeEndpoint, err := r.useEndpoint(ctx)
		if err != nil {
			return err
		}
		defer closeEndpoint() //nolint:errcheck // Nothing needs it any more.
	}
	if r.log, err = history.Create(filepath.Join(dir, HistoryFile)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.log.Close()) }()
	r.log.Add(history.History{Header: &t.Header})

	cluster, err := r.cluster()
	if err != nil {
		return err
	}
	if err := r.prepare(ctx, cluster); err != nil {
		return err
	}
	if r.recorder, err = record.Open(ctx, cluster, t.Load, r.log); err != nil {
		return err
	}
	defer r.recorder.Close()
	load, endLoad := context.WithCancel(ctx)
	struck := make(chan error, 1)
	go func() {
		defer endLoad()
		struck <- r.strike(ctx)
	}()
	if err := errors.Join(r.recorder.Run(load), <-struck, ctx.Err()); err != nil {
		return err
	}
	return errors.Join(r.shutDown(ctx), r.readLogs(cluster))
}

func (r *run) cluster() (record.Cluster, error) {
	c, err := record.ReadCluster(filepath.Join(r.dir, "sandbox.json"))
	for i, s := range r.adopted {
		if err == nil && s != nil {
			c.Shards[0].Members[i] = s.Member
		}
	}
	return c, err
}

func (r *run) startSandbox(ctx context.Context) (stop func(), err error) {
	out, err := os.Create(filepath.Join(r.dir, "sandbox.out"))
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd := exec.Command(r.binary, slices.Concat([]string{
		"sandbox", "up", "--dir", r.dir, "--shards", fmt.Sprint(shards), "--nodes", fmt.Sprint(nodes),
		"--origin-limit", fmt.Sprint(r.Header.OriginLimit), "--proxy-clients", "--port-base", fmt.Sprint(r.portBase),
	}, r.Flags)...)
	cmd.Stdout, cmd.Stderr, cmd.Env = out, out, append(os.Environ(), "TZ=UTC", "GOMAXPROCS=4")
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = cmd.Wait() // Its output says why.
	}()
	stop = func() {
		_ = cmd.Process.Signal(syscall.SIGTERM) // It may have ended already.
		<-ended
	}
	for {
		select {
		case <-ended:
			return nil, fmt.Errorf("the sandbox ended; see %s", out.Name())
		case <-ctx.Done():
			stop()
			return nil, ctx.Err()
		case <-time.After(100 * time.Millisecond):
			if _, err := r.cluster(); err == nil {
				return stop, nil
			}
		}
	}
}

// restartWith edits every node's file, and then starts them all again.
func (r *run) restartWith(ctx context.Context, edit func(file []byte) []byte) error {
	return errors.Join(r.editFiles(edit), r.fault(ctx, "{do: all_nodes_kill, for_s: 1}"))
}

func (r *run) editFiles(edit func(file []byte) []byte) (err error) {
	for node := range nodes {
		path := filepath.Join(r.dir, fmt.Sprintf("node%d.yaml", node))
		file, unread := os.ReadFile(path)
		err = errors.Join(err, unread, os.WriteFile(path, edit(file), 0o644))
	}
	return err
}

func execute(ctx context.Context, m record.Member, statements ...string) error {
	conn, err := pgx.Connect(ctx, m.DSN)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, sql := range statements {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return fmt.Errorf("%s: %w", m.Name, err)
		}
	}
	return nil
}

func query(ctx context.Context, m record.Member, sql string, into ...any) error {
	conn, err := pgx.Connect(ctx, m.DSN)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return conn.QueryRow(ctx, sql).Scan(into...)
}

func (r *run) prepare(ctx context.Context, c record.Cluster) (err error) {
	statements := []string{record.ReconnectFills}
	for _, setting := range r.Settings {
		statements = append(statements, "ALTER SYSTEM SET "+setting, "SELECT pg_reload_conf()")
	}
	for _, shard := range c.Shards {
		err = errors.Join(err, execute(ctx, shard.Members[0], record.LogFills))
		time.Sleep(time.Second) // for the replicas to learn of it
		for _, m := range shard.Members {
			err = errors.Join(err, execute(ctx, m, statements...))
		}
	}
	return err
}

func (r *run) readLogs(c record.Cluster) error {
	for number, shard := range c.Shards {
		for _, m := range shard.Members {
			if err := record.AddLookups(r.log, number, filepath.Join(r.dir, m.Name+".log")); err != nil {
				return err
			}
		}
	}
	return nil
}
