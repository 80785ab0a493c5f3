//go:build linux

// Command roofline prints each of Freshet's critical paths beside its floor, on this machine.
//
// A floor is the least program that we know for the same work: see the command floor below this one.
// Freshet runs in a sandbox. Its applications are processes of their own, and check every row.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	binary   = flag.String("freshet", "bin/freshet", "the freshet `program`")
	floor    = flag.String("floor", "bin/floor", "the floor `program`")
	paths    = flag.String("paths", "machine,hit,read,commit,probe,get", "what to measure")
	nodes    = flag.Int("nodes", 4, "cache nodes")
	shards   = flag.Int("shards", 4, "shards")
	apps     = flag.Int("apps", min(40, runtime.NumCPU()*5/4), "application processes")
	rate     = flag.Float64("rate", 10_000, "reads a second for each application")
	commits  = flag.Float64("commits", min(2500, 80*float64(runtime.NumCPU())), "commits a second, in all")
	keys     = flag.Int("keys", 60_000, "rows")
	blocking = flag.Bool("blocking", false, "applications give each read a goroutine, rather than a callback")
	local    = flag.Bool("local", false, "each application reads a node's memory, and so does the floor's")
	rounds   = flag.Int("rounds", 3, "turns of the floor and of Freshet")
	duration = flag.Duration("duration", 4*time.Second, "length of each turn")
	socket   = flag.String("socket", "", "internal: the local socket of the application's node")
	getterOf = flag.String("getter-of", "", "internal: time reads of the node with this local socket")
	appOf    = flag.String("app-of", "", "internal: be an application of the nodes at these addresses, or of none")

	getKeys    = flag.Int("get-keys", 3_000_000, "rows for the path get, which has a node and a store of its own")
	getChanges = flag.Float64("get-changes", min(40_000, 5000*float64(runtime.NumCPU())), "how many of those change in a second")
)

func main() {
	flag.Parse()
	if *appOf != "" {
		runApp()
		return
	}
	if *getterOf != "" {
		runGetter()
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		stop()
		log.Fatal("roofline: ", err)
	}
}

func run(ctx context.Context) error {
	measures := map[string]func(*cluster, context.Context) error{
		"read": (*cluster).reads, "commit": (*cluster).feed, "probe": (*cluster).probes,
	}
	names := strings.Split(*paths, ",")
	if i := slices.IndexFunc(names, func(name string) bool {
		return !slices.Contains([]string{"machine", "get", "hit"}, name) && measures[name] == nil
	}); i >= 0 {
		return fmt.Errorf("there is no path %q; choose from machine, get, hit, read, commit and probe", names[i])
	}
	if slices.Contains(names, "machine") {
		steps, err := floorCommand(ctx, "machine").Output()
		if fmt.Printf("%s\n", steps); err != nil {
			return fmt.Errorf("%s machine: %w", *floor, err)
		}
	}
	fmt.Printf("%d nodes, %d shards and %d rows. Medians of %d turns, with ranges.\n\n", *nodes, *shards, *keys, *rounds)
	fmt.Printf(line, "path", "floor", "Freshet", "ratio")
	if slices.Contains(names, "hit") {
		if err := hits(ctx); err != nil {
			return fmt.Errorf("hit: %w", cmp.Or(ctx.Err(), err))
		}
	}
	if err := onCluster(ctx, names, measures); err != nil {
		return err
	}
	// This one is last, since it fails on a machine that cannot make its changes.
	if slices.Contains(names, "get") {
		if err := localGets(ctx); err != nil {
			return fmt.Errorf("get: %w", cmp.Or(ctx.Err(), err))
		}
	}
	return nil
}

// onCluster runs those of the named paths that need a warm cluster.
func onCluster(ctx context.Context, names []string, measures map[string]func(*cluster, context.Context) error) error {
	if names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return measures[name] == nil }); len(names) == 0 {
		return nil
	}
	c, err := startWarmCluster(ctx, *nodes, nil)
	if err != nil {
		return err
	}
	defer c.close()
	for _, name := range names {
		if err := measures[name](c, ctx); err != nil {
			return fmt.Errorf("%s: %w", name, cmp.Or(ctx.Err(), err))
		}
	}
	return nil
}

const line = "%-54s %-24s %-24s %s\n"

// turn measures one figure for each title of a comparison.
type turn func() ([]float64, error)

// compare runs the floor and Freshet in turn, and prints a line for each of their figures.
func compare(floor, freshet turn, titles ...string) error {
	var results [2][][]float64
	for range *rounds {
		for side, measure := range []turn{floor, freshet} {
			figures, err := measure()
			if err != nil {
				return err
			}
			results[side] = append(results[side], figures)
		}
	}
	for i, title := range titles {
		var medians [2]float64
		var cells [2]string
		for side, turns := range results {
			slices.SortFunc(turns, func(a, b []float64) int { return cmp.Compare(a[i], b[i]) })
			medians[side] = turns[len(turns)/2][i]
			cells[side] = fmt.Sprintf("%.2f (%.2f to %.2f)", medians[side], turns[0][i], turns[len(turns)-1][i])
		}
		fmt.Printf(line, title, cells[0], cells[1], fmt.Sprintf("%.2fx", medians[1]/medians[0]))
	}
	return nil
}
