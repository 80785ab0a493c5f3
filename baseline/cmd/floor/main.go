//go:build linux && (amd64 || arm64)

// Command floor runs the least program that we know for a tier of a given shape, and prints its cores and waits as JSON.
// journal/roofline.md explains its figures.
package main

import (
	"encoding/json"
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"
)

var (
	layout = flag.String("layout", "copies", "slots: two holders a key; copies: every node holds every key; "+
		"mapped: copies, read through shared memory; null: the applications' generator alone")
	nodes    = flag.Int("nodes", 4, "cache nodes")
	keepers  = flag.Int("keepers", 2, "processes that send the feed")
	apps     = flag.Int("apps", 40, "application processes")
	rate     = flag.Float64("rate", 10_000, "reads a second for each application")
	changes  = flag.Float64("changes", 2500, "writes and fills a second, in all")
	keys     = flag.Int("keys", 60_000, "rows")
	appTick  = flag.Duration("app-tick", time.Millisecond, "how often an application issues its reads, which it sends at once")
	eager    = flag.Bool("eager", true, "an application wakes for its answers; otherwise it finds them at its next tick")
	nodeTick = flag.Duration("node-tick", 0, "how often a node looks at its sockets; 0 wakes it for each message")
	feedTick = flag.Duration("feed-tick", 4*time.Millisecond, "how often a keeper sends")
	duration = flag.Duration("duration", 4*time.Second, "length of the measurement")
	role     = flag.String("role", "", "internal")
	index    = flag.Int("index", 0, "internal")
)

const noPreemption = "asyncpreemptoff=1"

func init() { runtime.LockOSThread() }

var roles = map[string]func(index int){"node": runNode, "keeper": runKeeper, "app": runApp}

func main() {
	flag.Parse()
	debug.SetGCPercent(-1)
	// Raw system calls look like a busy goroutine to the runtime, whose signals would then wake it.
	if os.Getenv("GODEBUG") != noPreemption {
		must(0, os.Setenv("GODEBUG", noPreemption))
		must(0, syscall.Exec(must(os.Executable()), os.Args, os.Environ()))
	}
	if *role != "" {
		roles[*role](*index)
		return
	}
	must(0, json.NewEncoder(os.Stdout).Encode(runFloor()))
}
