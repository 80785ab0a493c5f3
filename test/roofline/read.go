//go:build linux

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet"
)

const (
	// noCache, as the addresses of the nodes, has an application answer its own reads.
	noCache = "none"
	// Waits are counted in steps, and the last step stands for all that are longer, and for failures.
	waitStep, waitSteps = 10 * time.Microsecond, 10_000
	appProcs            = 4
)

// reads compares the cores of the nodes and the client library with all those of the floor.
func (c *cluster) reads(ctx context.Context) error {
	var addrs []string
	for _, n := range c.info.Nodes {
		addrs = append(addrs, n.Addr)
	}
	return compare(func() ([]float64, error) {
		o, err := runFloor(ctx, *apps)
		return []float64{o.Tier + o.Apps, o.Tier, o.Apps, o.P50, o.P99}, err
	}, func() (figures []float64, err error) {
		err = c.whileWriting(ctx, func() error {
			alone, err1 := c.runApps(ctx, noCache)
			o, err2 := c.runApps(ctx, strings.Join(addrs, ","))
			figures = []float64{o.Tier + o.Apps - alone.Apps, o.Tier, o.Apps - alone.Apps, o.P50, o.P99}
			return errors.Join(err1, err2)
		})
		return figures, err
	}, fmt.Sprintf("%d applications' reads, %.0f a second each: cores", *apps, *rate),
		"  of the nodes", "  of the client library, or the floor's whole process", "  p50, ms, from when a read was due", "  p99, ms")
}

// runApps runs the applications for a turn.
func (c *cluster) runApps(ctx context.Context, of string) (o floorOutcome, err error) {
	self, err := os.Executable()
	if err != nil {
		return o, err
	}
	type app struct {
		orders  io.Writer
		replies *bufio.Reader
	}
	var running []app
	var pids []int
	for i := range *apps {
		cmd := exec.CommandContext(ctx, self, slices.Concat(os.Args[1:], []string{"-app-of", of, "-socket", c.info.Nodes[i%*nodes].Local})...)
		cmd.Env, cmd.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", appProcs)), os.Stderr
		orders, err1 := cmd.StdinPipe()
		replies, err2 := cmd.StdoutPipe()
		if err := errors.Join(err1, err2, cmd.Start()); err != nil {
			return o, err
		}
		defer func() {
			orders.Close()
			_ = cmd.Wait() // It has said what went wrong.
		}()
		running, pids = append(running, app{orders, bufio.NewReader(replies)}), append(pids, cmd.Process.Pid)
	}
	// Each says that it is ready, and is then told when to start and to stop counting.
	order := func() {
		for _, a := range running {
			fmt.Fprintln(a.orders)
		}
	}
	for _, a := range running {
		if _, err := a.replies.ReadString('\n'); err != nil {
			return o, fmt.Errorf("an application did not start: %w", err)
		}
	}
	time.Sleep(time.Second)
	order()
	rates := spent(c.nodePIDs(), pids)
	order()
	o.Tier, o.Apps = rates[0].cores(), rates[1].cores()

	var waits [waitSteps + 1]float64
	var total float64
	for _, a := range running {
		for step := range waits {
			var count float64
			if _, err := fmt.Fscan(a.replies, &count); err != nil {
				return o, fmt.Errorf("an application failed: %w", err)
			}
			waits[step], total = waits[step]+count, total+count
		}
	}
	quantile := func(q float64) float64 {
		step := 0
		for seen := waits[0]; seen < q*total; seen += waits[step] {
			step++
		}
		return float64(step+1) * waitStep.Seconds() * 1000
	}
	o.P50, o.P99 = quantile(0.5), quantile(0.99)
	return o, nil
}

// runApp reads single keys at Poisson times, waking each millisecond, until its input ends.
func runApp() {
	get := func(_ string, _ int, done func(right bool)) { done(true) }
	if *appOf != noCache {
		get = connect(strings.Split(*appOf, ","))
	}
	names := make([]string, *keys)
	for row := range names {
		names[row] = string(appendKey(nil, row))
	}
	var counting atomic.Bool
	var waits [waitSteps + 1]atomic.Int64
	go func() {
		// Row r is drawn with a weight of about 1/r^skew.
		const skew = 0.85
		top := math.Pow(float64(*keys), 1-skew) - 1
		for due := time.Now(); ; time.Sleep(time.Millisecond) {
			for now := time.Now(); !due.After(now); due = due.Add(time.Duration(rand.ExpFloat64() / *rate * 1e9)) {
				row, due := int(math.Pow(1+rand.Float64()*top, 1/(1-skew)))-1, due
				done := func(answered bool) {
					step := min(time.Since(due)/waitStep, waitSteps)
					if !answered {
						step = waitSteps
					}
					if counting.Load() {
						waits[step].Add(1)
					}
				}
				if *blocking {
					go get(names[row], row, done)
				} else {
					get(names[row], row, done)
				}
			}
		}
	}()
	fmt.Println("ready")
	orders, out := bufio.NewScanner(os.Stdin), bufio.NewWriter(os.Stdout)
	counting.Store(orders.Scan())
	orders.Scan()
	counting.Store(false)
	for step := range waits {
		fmt.Fprintln(out, waits[step].Load())
	}
	out.Flush()
}

func connect(addrs []string) func(key string, row int, done func(answered bool)) {
	ctx := context.Background()
	client, err := freshet.Connect(ctx, freshet.Options{Addrs: addrs, Local: *socket})
	if err != nil {
		log.Fatal(err)
	}
	return func(key string, row int, done func(bool)) {
		check := func(answer freshet.Row, err error) {
			if err == nil && !isRow(answer, row) {
				log.Fatalf("%s is %.60q", key, answer)
			}
			done(err == nil)
		}
		if *blocking {
			check(client.Get(ctx, key))
		} else {
			client.GetAsync(ctx, key, check)
		}
	}
}
