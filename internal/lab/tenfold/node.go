//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node"
)

// nodeWord, as the first argument, makes this program one node of a run.
const nodeWord = "run-node"

// The first node is the whole one.
var wholeNode = nodeName(0)

func nodeName(index int) placement.NodeID { return placement.NodeID("node" + strconv.Itoa(index)) }

// files is the directory of a run.
type files string

func (f files) world() string   { return filepath.Join(string(f), "world") }
func (f files) options() string { return filepath.Join(string(f), "options.json") }

func (f files) savedRows() string { return f.of(0, ".rows") }

func (f files) of(index int, suffix string) string {
	return filepath.Join(string(f), string(nodeName(index))+suffix)
}

func (f files) readOptions(into *Options) error {
	text, err := os.ReadFile(f.options())
	if err == nil {
		err = json.Unmarshal(text, into)
	}
	if err != nil {
		return fmt.Errorf("read the options: %w", err)
	}
	return nil
}

// runIfNode does not return if this process is a node. That ends with its standard input.
func runIfNode() {
	if len(os.Args) != 4 || os.Args[1] != nodeWord {
		return
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	index, err := strconv.Atoi(os.Args[3])
	if err == nil {
		err = runNode(files(os.Args[2]), index)
	}
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

func runNode(dir files, index int) error {
	r := &rig{index: index}
	if err := dir.readOptions(&r.Options); err != nil {
		return err
	}
	cfg, err := config.Load(dir.of(index, ".yaml"))
	if err != nil {
		return err
	}
	if r.world, err = openWorld(dir.world()); err != nil {
		return err
	}
	r.spec, r.store = cfg.Spec, newStore(r.Options)
	var rig node.Rig = &hollow{rig: r}
	if index == 0 {
		rig = &whole{rig: r}
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	return node.RunInRig(ctx, cfg, slog.Default(), rig)
}

// rig is the part of a node.Rig that whole and hollow nodes share.
type rig struct {
	Options
	index int
	spec  config.Spec
	store *store
	world *world
	// placed is nil until all nodes are active.
	placed atomic.Pointer[placement.Map]
}

// Keeps starts no keeper before all nodes are active, since the first would have to keep every shard.
func (r *rig) Keeps(m *placement.Map, cfg *keeper.Config) bool {
	inactive := func(n placement.Node) bool { return n.State != placement.Active }
	if r.placed.Load() == nil && len(m.Nodes) == r.Nodes && !slices.ContainsFunc(m.Nodes, inactive) {
		r.placed.Store(m)
		if r.world.placing.CompareAndSwap(false, true) {
			r.world.held = m.Held(wholeNode)
			r.world.placed.Store(true)
		}
	}
	if !slices.Contains(m.UsualKeepers(cfg.Shard), wholeNode) {
		cfg.Nodes = 2 // It hears only the whole node and its own.
		if cfg.Rank > 0 && !r.Partners {
			return false
		}
	}
	return r.placed.Load() != nil && cfg.Rank < placement.Owners
}

func (r *rig) count(c counter, n int) {
	if r.index == 0 {
		r.world.counters[c].Add(int64(n))
	}
}

func (r *rig) spin(d time.Duration) {
	if r.index != 0 {
		return
	}
	for began := time.Now(); time.Since(began) < d; {
	}
	r.count(spun, int(d))
}
