package goclient_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/nap"
)

// The benchmarks here have many applications, each a process of four processors, in front of nodes
// that answer with a constant row. Run them with -run '^$' -bench Applications -benchtime 1x.

const applicationVariable = "FRESHET_BENCHMARK_APPLICATION"

// application makes requests at Poisson times, and wakes for them once a millisecond at most.
type application struct {
	Addr     string
	Way      string
	Rate     float64
	RowBytes int
}

const (
	shapeWarmUp = time.Second
	shapeLasts  = 4 * time.Second
)

// ways are what a request can be. Each calls done with its last outcome.
var ways = map[string]func(c *freshet.Client, key string, done freshet.Callback){
	"none":            func(_ *freshet.Client, _ string, done freshet.Callback) { done(nil, nil) },
	"none, goroutine": func(_ *freshet.Client, _ string, done freshet.Callback) { go done(nil, nil) },
	"callback": func(c *freshet.Client, key string, done freshet.Callback) {
		c.GetAsync(context.Background(), key, done)
	},
	"goroutine": func(c *freshet.Client, key string, done freshet.Callback) {
		go func() { done(c.Get(context.Background(), key)) }()
	},
	"three in a row": func(c *freshet.Client, key string, done freshet.Callback) {
		go func() {
			session := c.NewSession()
			_, _ = session.Get(context.Background(), key+"1")
			_, _ = session.Get(context.Background(), key+"2")
			done(session.Get(context.Background(), key))
		}()
	},
}

// outcome is what an application saw after its warm-up.
type outcome struct {
	CPU                             time.Duration
	Answered, Failed, Late, WakeUps int
	Stats                           freshet.Stats
	// Latencies are of a sample of the answers, each from the moment that its request was made.
	Latencies []time.Duration
}

// run prints a line when it is connected, starts at a line of input, and prints its outcome.
func (a application) run() {
	client, err := freshet.Connect(context.Background(), freshet.Options{Addrs: []string{a.Addr}})
	if err != nil {
		log.Fatal(err)
	}
	time.Sleep(300 * time.Millisecond)
	fmt.Println("0")
	bufio.NewScanner(os.Stdin).Scan()

	var mu sync.Mutex
	var seen outcome
	var before time.Duration
	request, start, every := ways[a.Way], time.Now(), int(a.Rate/5000)+1
	for next, i := time.Duration(0), 0; next < shapeWarmUp+shapeLasts; time.Sleep(max(time.Millisecond, next-time.Since(start))) {
		for now := time.Since(start); next <= now; next, i = next+time.Duration(rand.ExpFloat64()/a.Rate*1e9), i+1 {
			if before == 0 && now >= shapeWarmUp {
				before, seen.WakeUps = cpuTime(), wakeUps()
			}
			request(client, benchmarkKeys[i%len(benchmarkKeys)], func(row freshet.Row, err error) {
				ended := time.Since(start)
				if err == nil && len(row) != a.RowBytes && !strings.HasPrefix(a.Way, "none") {
					log.Fatalf("a row of %d bytes", len(row))
				}
				mu.Lock()
				defer mu.Unlock()
				if ended < shapeWarmUp {
					return
				}
				if err != nil || ended-now > 10*time.Millisecond {
					seen.Late++
				}
				if err != nil {
					seen.Failed++
				} else if seen.Answered++; seen.Answered%every == 0 {
					seen.Latencies = append(seen.Latencies, ended-now)
				}
			})
		}
	}
	mu.Lock()
	seen.CPU, seen.WakeUps, seen.Stats = cpuTime()-before, wakeUps()-seen.WakeUps, client.Stats()
	_ = json.NewEncoder(os.Stdout).Encode(seen)
}

// wakeUps counts the times that this process's threads have slept.
func wakeUps() int {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return int(usage.Nvcsw)
}

func runApplications(b *testing.B, s serving, count int, a application) {
	addr, nodesTime := startNodes(b, s)
	if s.delay > 0 {
		addr = delayed(b, addr, s.delay)
	}
	a.Addr, a.RowBytes = addr, s.rowBytes
	settings, _ := json.Marshal(a)
	var starts []func()
	var outputs []*json.Decoder
	for range count {
		process := exec.CommandContext(b.Context(), os.Args[0])
		process.Env, process.Stderr = append(os.Environ(), applicationVariable+"="+string(settings), "GOMAXPROCS=4", "GOGC=400"), os.Stderr
		in, _ := process.StdinPipe()
		out, _ := process.StdoutPipe()
		check(b, process.Start())
		b.Cleanup(func() { _ = process.Wait() })
		starts, outputs = append(starts, func() { fmt.Fprintln(in) }), append(outputs, json.NewDecoder(out))
	}
	for _, output := range outputs {
		check(b, output.Decode(new(int)))
	}
	for _, start := range starts {
		start()
	}
	time.Sleep(shapeWarmUp)
	nodesBefore := nodesTime()
	time.Sleep(shapeLasts)
	b.ReportMetric((nodesTime()-nodesBefore).Seconds()/shapeLasts.Seconds(), "node-cores")

	var all outcome
	for _, output := range outputs {
		var one outcome
		check(b, output.Decode(&one))
		all.CPU, all.Answered, all.Failed = all.CPU+one.CPU, all.Answered+one.Answered, all.Failed+one.Failed
		all.Stats.Reads, all.Stats.Writes = all.Stats.Reads+one.Stats.Reads, all.Stats.Writes+one.Stats.Writes
		all.WakeUps, all.Late = all.WakeUps+one.WakeUps, all.Late+one.Late
		all.Latencies = append(all.Latencies, one.Latencies...)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(all.CPU.Seconds()/shapeLasts.Seconds(), "app-cores")
	b.ReportMetric(float64(all.WakeUps)/shapeLasts.Seconds()/float64(count), "wake-ups/s")
	b.ReportMetric(float64(all.Answered)/shapeLasts.Seconds(), "answered/s")
	b.ReportMetric(float64(all.Failed)/shapeLasts.Seconds(), "failed/s")
	b.ReportMetric(float64(all.Late)/a.Rate/float64(count), "lost_s")
	b.ReportMetric(float64(all.Stats.Reads)/float64(max(all.Stats.Writes, 1)), "reads/write")
	if slices.Sort(all.Latencies); len(all.Latencies) > 0 {
		b.ReportMetric(float64(all.Latencies[len(all.Latencies)/2].Microseconds()), "p50-µs")
		b.ReportMetric(float64(all.Latencies[len(all.Latencies)*99/100].Microseconds()), "p99-µs")
	}
}

// BenchmarkApplications has Tramline's ratio of reads to applications. The ways "none" give the
// generators' own cost.
func BenchmarkApplications(b *testing.B) {
	for _, shape := range []struct{ nodes, applications int }{{4, 40}, {20, 12}, {4, 4}} {
		for _, way := range []string{"none", "none, goroutine", "callback", "goroutine"} {
			b.Run(fmt.Sprintf("%dx%d/%s", shape.nodes, shape.applications, way), func(b *testing.B) {
				runApplications(b, serving{nodes: shape.nodes, rowBytes: 570}, shape.applications, application{Way: way, Rate: 10_000})
			})
		}
	}
	b.Run("lone reads", func(b *testing.B) {
		runApplications(b, serving{nodes: 4, rowBytes: 570}, 1, application{Way: "goroutine", Rate: 120})
	})
	for _, rate := range []float64{300, 10_000} {
		b.Run(fmt.Sprintf("handlers/%v", rate), func(b *testing.B) {
			runApplications(b, serving{nodes: 4, rowBytes: 570}, 1, application{Way: "three in a row", Rate: rate})
		})
	}
}

// BenchmarkSlowNetwork has one node, whose replies are delayed.
func BenchmarkSlowNetwork(b *testing.B) {
	for _, delay := range []time.Duration{2 * time.Millisecond, 6 * time.Millisecond} {
		for _, way := range []string{"none", "callback", "goroutine"} {
			b.Run(fmt.Sprintf("%v/%s", delay, way), func(b *testing.B) {
				runApplications(b, serving{nodes: 1, rowBytes: 570, delay: delay}, 10, application{Way: way, Rate: 10_000})
			})
		}
	}
}

// delayed returns an address that leads to another. Replies keep their order, and take from half to one and a half times the delay.
func delayed(b *testing.B, addr string, delay time.Duration) string {
	type piece struct {
		bytes []byte
		due   time.Time
	}
	return relayTo(b, addr, func(client, server net.Conn) {
		pieces := make(chan piece, 1024)
		defer close(pieces)
		go func() {
			sleeper := nap.New()
			defer sleeper.Close()
			for p := range pieces {
				sleeper.Yield(time.Until(p.due))
				_, _ = client.Write(p.bytes)
			}
		}()
		for buffer := make([]byte, 1<<16); ; {
			n, err := server.Read(buffer)
			if err != nil {
				return
			}
			pieces <- piece{slices.Clone(buffer[:n]), time.Now().Add(delay/2 + rand.N(delay))}
		}
	})
}

// BenchmarkOverload offers a node of one processor, which works 20 µs on each read, up to ten times what it can serve.
func BenchmarkOverload(b *testing.B) {
	for _, rate := range []float64{40_000, 100_000, 500_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			runApplications(b, serving{nodes: 1, rowBytes: 570, work: 20 * time.Microsecond}, 10, application{Way: "callback", Rate: rate / 10})
		})
	}
}

// BenchmarkLostNode loses one of eight such nodes, while 24 applications use 70% of them.
func BenchmarkLostNode(b *testing.B) {
	s := serving{nodes: 8, rowBytes: 570, loses: true, work: 20 * time.Microsecond}
	runApplications(b, s, 24, application{Way: "callback", Rate: 0.7 * 8 * 47_000 / 24})
}
