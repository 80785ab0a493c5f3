//go:build linux

// Command tenfold measures one node of a cluster that is too large for the machine.
//
// One node is whole. The others are hollow: they keep their shards for it, take its keepers' feeds and ask those for fills,
// but store nothing. The store is synthetic: its log and rows are functions of a counter that all processes share. The whole node
// spins in place of talking to PostgreSQL. All else is the real node. There is no network card or failover.
//
// This process moves the store on, plays the whole node's clients, and checks each answer. It takes the cluster through stages,
// and prints a line for each:
//
//	idle     each shard commits ten times a second
//	changes  the shards commit at their full rate
//	misses   and all nodes' clients read keys that no node holds
//	reads    and the whole node's clients read the active rows
//	surge    as changes, with a multiple of the commits
//	crowd    as reads, while as many clients again connect at once
//	restart  as reads, after the whole node has stopped in order and started again
//	saving   as reads, after timing the hits with and without a periodic save
//	pause    as changes, while the whole node is stopped
//
// The defaults are ten times Tramline's load, on a tenth of its rows:
//
//	go run ./internal/lab/tenfold
//	go run ./internal/lab/tenfold -stages changes,surge,changes,pause,changes
//	go run ./internal/lab/tenfold -nodes 32 -copies 2 -shards 128 -rows 300000000 -changes 200000 -misses 100000 -reads 312500 -clients 5000 -memory 24GiB
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/ports"
)

// Options size the cluster and its load. Rates are for each second.
type Options struct {
	Nodes, Shards int
	Copies        string
	Memory        string
	// Keeper says that the whole node keeps its share of the shards.
	Keeper bool
	// Partners gives the other shards their second keepers too, whose answers to its polls are a tenth of the whole node's reports.
	// It is off by default because it nearly doubles the hollow nodes' work. Turn it on with 32 idle cores; see journal/tenfold.md.
	Partners bool

	// Rows, Changes and Misses are the whole cluster's.
	Rows            int64
	Changes, Misses float64
	// Repeats is the share of the reads of cold keys whose key some node has asked for in the last second.
	Repeats float64

	// Reads, in batches of Batch, are the whole node's. Threads share its Clients.
	Reads                   float64
	Batch, Clients, Threads int
	// Tokens is the share of batches that carry one, and OwnWrites that of reads which ask for the latest commit.
	Tokens, OwnWrites float64

	// OriginLimit is each shard's. The hollow nodes have no active rows to miss, so a run that refills should give the whole node's share.
	OriginLimit int
	// SaveRows gives the whole node a data_dir, and the store scouts. ColdDisk has a restart read the files from the disk, as after a reboot.
	SaveRows, ColdDisk bool
	// Cert and Key name the files of a certificate for all nodes, or are empty.
	Cert, Key string
	Passwords bool

	// The whole node spins for so long in place of a probe, a commit's decoding and a fill.
	ProbeCost, CommitCost, FillCost time.Duration

	// Cores is how many processors the whole node has to itself. Each thread then has one too. With zero, all share all.
	Cores int
	// Profile, if set, begins the names of the whole node's CPU profiles.
	Profile string
}

func defaultOptions() Options {
	return Options{
		Nodes: 20, Shards: 640, Copies: "all", Memory: "8GiB", Keeper: true, OriginLimit: 4000,
		Rows: 3_000_000, Changes: 400_000, Misses: 210_000, Repeats: 0.2,
		Reads: 1_000_000, Batch: 10, Clients: 100, Threads: 3, Tokens: 0.5, OwnWrites: 0.005,
		// These were measured against PostgreSQL 18 on one machine.
		ProbeCost: 40 * time.Microsecond, CommitCost: 2500 * time.Nanosecond, FillCost: 40 * time.Microsecond,
	}
}

func (o *Options) check() error {
	switch {
	case o.Nodes < 3 || o.Shards < 1:
		return errors.New("give at least 3 nodes and a shard")
	case o.Rows < int64(o.Shards)*tiers:
		return fmt.Errorf("give at least %d rows for each shard", tiers)
	case o.Batch < 1 || o.Threads < 1 || o.Clients < o.Threads:
		return errors.New("give a batch and a thread at least, and a client for each thread")
	}
	return nil
}

func main() {
	runIfNode()
	runIfCrowd()
	o := defaultOptions()
	flag.IntVar(&o.Nodes, "nodes", o.Nodes, "nodes, of which one is whole")
	flag.IntVar(&o.Shards, "shards", o.Shards, "shards, of three members each")
	flag.StringVar(&o.Copies, "copies", o.Copies, "the nodes' setting")
	flag.StringVar(&o.Memory, "memory", o.Memory, "the nodes' setting")
	flag.BoolVar(&o.Keeper, "keeper", o.Keeper, "the whole node keeps its share of the shards")
	flag.BoolVar(&o.Partners, "partners", o.Partners, "the shards that it does not keep have two keepers as well")
	flag.Int64Var(&o.Rows, "rows", o.Rows, "active rows of all shards")
	flag.Float64Var(&o.Changes, "changes", o.Changes, "commits a second of all shards")
	flag.Float64Var(&o.Misses, "misses", o.Misses, "reads of cold keys a second, on all nodes")
	flag.Float64Var(&o.Repeats, "repeats", o.Repeats, "share of those whose key was asked for in the last second")
	flag.Float64Var(&o.Reads, "reads", o.Reads, "reads of active rows a second, on the whole node")
	flag.IntVar(&o.Batch, "batch", o.Batch, "reads in a batch")
	flag.IntVar(&o.Clients, "clients", o.Clients, "connections to the whole node")
	flag.IntVar(&o.Threads, "threads", o.Threads, "threads that play those clients")
	flag.Float64Var(&o.Tokens, "tokens", o.Tokens, "share of batches that carry a token")
	flag.Float64Var(&o.OwnWrites, "own-writes", o.OwnWrites, "share of reads that ask for a shard's latest commit")
	flag.IntVar(&o.OriginLimit, "origin-limit", o.OriginLimit, "the nodes' setting")
	flag.BoolVar(&o.SaveRows, "save-rows", o.SaveRows, "the whole node saves its rows, in the temporary directory")
	flag.BoolVar(&o.ColdDisk, "cold-disk", o.ColdDisk, "a restart finds those files on the disk, and not in the page cache")
	flag.StringVar(&o.Cert, "cert", "", "`file` of the nodes' certificate for 127.0.0.1, which is its own authority")
	flag.StringVar(&o.Key, "key", "", "`file` of its key")
	flag.BoolVar(&o.Passwords, "passwords", o.Passwords, "clients and nodes have passwords")
	flag.DurationVar(&o.ProbeCost, "probe-cost", o.ProbeCost, "time spun for a probe")
	flag.DurationVar(&o.CommitCost, "commit-cost", o.CommitCost, "time spun for decoding a commit")
	flag.DurationVar(&o.FillCost, "fill-cost", o.FillCost, "time spun for a fill")
	flag.IntVar(&o.Cores, "cores", o.Cores, "processors that the whole node has to itself (default: it shares all)")
	flag.StringVar(&o.Profile, "profile", "", "write the whole node's CPU profile of each stage to `PREFIX`N.pprof")
	flag.Var(&ports.Allowed, "ports", "ports to choose from, as `FIRST-LAST`")
	var p pacing
	names := flag.String("stages", "idle,changes,misses,reads", "the stages, in order")
	flag.DurationVar(&p.settle, "settle", 4*time.Second, "time before a stage is measured")
	flag.DurationVar(&p.measure, "for", 4*time.Second, "time for which it is measured")
	flag.DurationVar(&p.pause, "pause", 10*time.Second, "length of the pause")
	flag.DurationVar(&p.saving, "saving-for", 30*time.Second, "time for which a save is compared with none")
	flag.Float64Var(&p.surge, "surge", 15, "the surge's multiple of the commits")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := benchmark(ctx, o, p, strings.Split(*names, ","))
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func benchmark(ctx context.Context, o Options, p pacing, names []string) error {
	stages, err := p.stages(o, names)
	if err != nil {
		return err
	}
	c, err := start(ctx, o)
	if err != nil {
		return err
	}
	defer c.close()
	fmt.Printf("%d rows were loaded, and %d clients connected in %v.\n", c.world.counters[changesTaken].Load(), o.Clients, c.clients.connectedIn.Round(time.Millisecond))
	out := newPrinter(os.Stdout)
	var wrong int64
	for _, s := range stages {
		if s.restarts {
			outcome, err := c.restart(ctx, s)
			if err != nil {
				return err
			}
			fmt.Println(outcome)
			wrong += outcome.wrong
		}
		if s.saves {
			comparison, err := c.compareSaving(ctx, s, p.saving)
			if err != nil {
				return err
			}
			fmt.Print(comparison)
		}
		result, err := c.run(ctx, s, p)
		if err != nil {
			return err
		}
		out.add(s, result)
		wrong += result.wrong
	}
	out.end()
	if wrong > 0 {
		return fmt.Errorf("%d answers were wrong; the first: %s", wrong, c.clients.firstWrong())
	}
	return nil
}
