package goclient_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge"
	"github.com/freshet/freshet/internal/model/placement"
)

// The benchmarks read a constant row from edge servers in a second process, so that each side's
// CPU time is its own. Run them with -run '^$' -bench . -benchtime 500000x.

const serveVariable = "FRESHET_BENCHMARK_NODES"

// serving describes the nodes of a benchmark.
type serving struct {
	nodes, rowBytes int
	tls             bool
	// loses closes one node when the measurement starts.
	loses bool
	// work is added to each read, of which a node then does one at a time.
	work time.Duration
	// delay is that of the network to a single node, for applications.
	delay time.Duration
}

var usual = serving{nodes: 4, rowBytes: 400}

func TestMain(m *testing.M) {
	var s serving
	if _, err := fmt.Sscan(os.Getenv(serveVariable), &s.nodes, &s.rowBytes, &s.tls, &s.loses, &s.work); err == nil {
		serveConstantRows(s)
		return
	}
	var a application
	if json.Unmarshal([]byte(os.Getenv(applicationVariable)), &a) == nil {
		a.run()
		return
	}
	os.Exit(m.Run())
}

// configs returns TLS settings for both ends, or nil. The certificate is the same in every process.
func (s serving) configs() (server, client *tls.Config) {
	if !s.tls {
		return nil, nil
	}
	lender := httptest.NewTLSServer(http.NotFoundHandler())
	lender.Close()
	return &tls.Config{Certificates: lender.TLS.Certificates}, lender.Client().Transport.(*http.Transport).TLSClientConfig
}

type constantCache struct {
	node
	row     string
	work    time.Duration
	working sync.Mutex
}

func (c *constantCache) Try(read *cache.Read, answer *cache.Answer) bool {
	if c.work > 0 {
		c.working.Lock()
		defer c.working.Unlock()
		for start := time.Now(); time.Since(start) < c.work; {
		}
	}
	answer.FreshUntil = read.Arrived.Add(1900 * time.Millisecond)
	answer.Status, answer.Row = cache.Found, append(answer.Row[:0], c.row...)
	return true
}

// serveConstantRows prints an address, then its CPU time for each line that it reads.
func serveConstantRows(s serving) {
	var listeners []net.Listener
	var nodes []placement.Node
	for i := range s.nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			panic(err)
		}
		listeners = append(listeners, listener)
		nodes = append(nodes, placement.Node{ID: placement.NodeID(fmt.Sprint("node", i)), Addr: listener.Addr().String(), State: placement.Active})
	}
	topology := placement.Steady(placement.All).Place(nodes)
	config, _ := s.configs()
	var last *edge.Server
	for i, listener := range listeners {
		server := edge.New(edge.Options{
			Cache: &constantCache{row: strings.Repeat("x", s.rowBytes), work: s.work}, TLS: config,
			Self: string(nodes[i].ID), Topology: func() *placement.Map { return topology },
		})
		go func() { _ = server.Serve(listener) }()
		last = server
	}
	fmt.Println(nodes[0].Addr)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		fmt.Println(int64(cpuTime()))
		if s.loses {
			s.loses = false
			last.Close()
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

var benchmarkKeys = func() (keys [1 << 16]string) {
	for i := range keys {
		keys[i] = fmt.Sprint("trips:", i)
	}
	return keys
}()

// startNodes returns a node's address, and a way to ask for the CPU time of them all.
func startNodes(b *testing.B, s serving) (addr string, cpu func() time.Duration) {
	nodes := exec.CommandContext(b.Context(), os.Args[0])
	nodes.Env = append(os.Environ(), fmt.Sprintf("%s=%d %d %t %t %d", serveVariable, s.nodes, s.rowBytes, s.tls, s.loses, s.work))
	if s.work > 0 && s.nodes == 1 {
		nodes.Env = append(nodes.Env, "GOMAXPROCS=1")
	}
	in, _ := nodes.StdinPipe()
	out, _ := nodes.StdoutPipe()
	check(b, nodes.Start())
	b.Cleanup(func() { _, _ = in.Close(), nodes.Wait() })
	_, _ = fmt.Fscanln(out, &addr)
	return addr, func() (t time.Duration) {
		fmt.Fprintln(in)
		_, _ = fmt.Fscanln(out, &t)
		return t
	}
}

// measure runs load, which reads b.N keys and fills in each one's latency.
func measure(b *testing.B, s serving, options freshet.Options, load func(*freshet.Client, []time.Duration)) {
	addr, nodesTime := startNodes(b, s)
	_, options.TLS = s.configs()
	options.Addrs = []string{addr}
	client, err := freshet.Connect(b.Context(), options)
	check(b, err)
	defer client.Close()
	await(b, "connections", func() bool { return client.Stats().Nodes == s.nodes })

	latencies := slices.Repeat([]time.Duration{-1}, b.N)
	// An application has a heap. With none, the collector would run every few milliseconds.
	defer runtime.KeepAlive(make([]byte, 128<<20))
	b.ReportAllocs()
	b.ResetTimer()
	nodesBefore, before := nodesTime(), cpuTime()
	load(client, latencies)
	b.ReportMetric(float64(cpuTime()-before)/float64(b.N), "client-cpu-ns/op")
	b.ReportMetric(float64(nodesTime()-nodesBefore)/float64(b.N), "nodes-cpu-ns/op")
	b.StopTimer()
	stats := client.Stats()
	if stats.Failed > 0 {
		b.Fatalf("%d reads failed", stats.Failed)
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(b.N)/float64(stats.Writes), "reads/write")
	b.ReportMetric(float64(stats.Hedges), "hedges")
}

func BenchmarkClosedLoop(b *testing.B) {
	for _, goroutines := range []int{1, 8, 64, 1000} {
		b.Run(fmt.Sprint("goroutines=", goroutines), func(b *testing.B) {
			measure(b, usual, freshet.Options{}, func(client *freshet.Client, latencies []time.Duration) {
				closedLoop(client, benchmarkKeys[:], goroutines, 1, latencies)
			})
		})
	}
}

// closedLoop has goroutines read so many keys a call, each call after the last.
func closedLoop(client *freshet.Client, from []string, goroutines, keys int, latencies []time.Duration) {
	var readers sync.WaitGroup
	for reader := range goroutines {
		readers.Go(func() {
			for i, end := len(latencies)*reader/goroutines, len(latencies)*(reader+1)/goroutines; i < end; i += keys {
				start, first, count := time.Now(), i%(len(from)-keys), min(keys, end-i)
				if keys == 1 {
					_, _ = client.Get(context.Background(), from[first])
				} else {
					client.GetMany(context.Background(), from[first:first+count])
				}
				for j, took := 0, time.Since(start); j < count; j++ {
					latencies[i+j] = took
				}
			}
		})
	}
	readers.Wait()
}

// BenchmarkCeiling finds the most that one client can read, with no goroutine to wake for each key.
func BenchmarkCeiling(b *testing.B) {
	measure(b, usual, freshet.Options{}, func(client *freshet.Client, latencies []time.Duration) {
		closedLoop(client, benchmarkKeys[:], 256, 64, latencies)
	})
}

// BenchmarkRows times gets and multi-gets of each size of row, from 16 goroutines. An op is a key.
func BenchmarkRows(b *testing.B) {
	for _, rowBytes := range []int{50, 400, 4 << 10, 60 << 10, 1 << 20} {
		for _, keys := range []int{1, 16} {
			for _, secure := range []bool{false, true} {
				b.Run(fmt.Sprintf("bytes=%d/keys=%d/tls=%t", rowBytes, keys, secure), func(b *testing.B) {
					b.SetBytes(int64(rowBytes))
					measure(b, serving{nodes: 4, rowBytes: rowBytes, tls: secure}, freshet.Options{Timeout: time.Minute}, func(client *freshet.Client, latencies []time.Duration) {
						closedLoop(client, benchmarkKeys[:min(len(benchmarkKeys), 1<<30/rowBytes)], 16, keys, latencies)
					})
				})
			}
		}
	}
}

// BenchmarkBacklog keeps 100,000 reads waiting, as after a stall. The client must then still
// answer far more than it is asked in normal times, or it would never catch up.
func BenchmarkBacklog(b *testing.B) {
	measure(b, usual, freshet.Options{Timeout: time.Minute}, func(client *freshet.Client, latencies []time.Duration) {
		window := make(chan struct{}, 100_000)
		for i := range b.N {
			window <- struct{}{}
			start := time.Now()
			client.GetAsync(context.Background(), benchmarkKeys[i%len(benchmarkKeys)], func(freshet.Row, error) {
				latencies[i] = time.Since(start)
				<-window
			})
		}
		await(b, "the last answers", func() bool { return len(window) == 0 })
	})
}
