package scarcity

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

// The rows here are large and the nodes have one processor each, so that one machine can overload them.
const (
	rows, rowBytes = 4000, 16_000
	appsPerNode    = 8
	// Reads are counted in steps.
	step = 100 * time.Millisecond
)

// tier is warm nodes and their applications.
type tier struct {
	*testing.B
	box  *sandbox.Sandbox
	apps []*freshet.Client
	keys []string
}

func newTier(b *testing.B, nodes int) *tier {
	binary.Path(b) // which should be built with all processors
	b.Setenv("GOMAXPROCS", "1")
	t := &tier{B: b, box: up(b, sandbox.Options{Shards: 1, Nodes: nodes})}
	execute(b, t.box, fmt.Sprintf("INSERT INTO %s (id, body) SELECT generate_series(0, %d), repeat('x', %d)", sandbox.Table, rows-1, rowBytes))
	for id := range rows {
		t.keys = append(t.keys, freshet.Key(sandbox.Table, id))
	}
	for range nodes * appsPerNode {
		t.apps = append(t.apps, connect(b, t.box))
	}
	t.capacity(4 * time.Second)
	return t
}

// capacity returns the answers a second while each application keeps some reads in flight.
func (t *tier) capacity(d time.Duration) float64 {
	var answered atomic.Int64
	var callers sync.WaitGroup
	began := time.Now()
	for _, app := range t.apps {
		callers.Go(func() {
			for time.Since(began) < d {
				var batch sync.WaitGroup
				batch.Add(32)
				app.GetManyAsync(t.Context(), t.keys[rand.N(rows-32):][:32], func(_ int, row freshet.Row, _ error) {
					if len(row) > rowBytes {
						answered.Add(1)
					}
					batch.Done()
				})
				batch.Wait()
			}
		})
	}
	callers.Wait()
	return float64(answered.Load()) / time.Since(began).Seconds()
}

// tally counts the reads that were due in one step, by how they ended.
type tally struct{ asked, answered, timely, took atomic.Int64 }

// offer makes reads at one rate for each step, however they end.
func (t *tier) offer(rates []float64) []tally {
	steps := make([]tally, len(rates))
	var reads sync.WaitGroup
	began := time.Now()
	for _, app := range t.apps {
		reads.Go(func() {
			for due := time.Duration(0); due < time.Duration(len(rates))*step; due += time.Millisecond {
				time.Sleep(due - time.Since(began))
				count, s := int(rates[due/step]/1000/float64(len(t.apps))+rand.Float64()), &steps[due/step]
				s.asked.Add(int64(count))
				reads.Add(count)
				done := func(row freshet.Row, _ error) {
					if len(row) > rowBytes {
						took := time.Since(began) - due
						s.answered.Add(1)
						if s.took.Add(int64(took)); took <= 10*time.Millisecond {
							s.timely.Add(1)
						}
					}
					reads.Done()
				}
				for range count {
					app.GetAsync(t.Context(), t.keys[rand.N(rows)], done)
				}
			}
		})
	}
	reads.Wait()
	return steps
}

// at is a rate for some time.
func at(rate float64, d time.Duration) (rates []float64) {
	for range d / step {
		rates = append(rates, rate)
	}
	return rates
}

// lost adds up the reads that were not answered within 10 ms, in seconds of traffic.
func lost(steps []tally) (seconds float64) {
	for i := range steps {
		seconds += step.Seconds() * (1 - float64(steps[i].timely.Load())/float64(steps[i].asked.Load()))
	}
	return seconds
}

// sustained returns the highest rate at which nine in ten reads are timely. It is below capacity, whose
// callers wait for their answers and so never build a queue.
func (t *tier) sustained() (best float64) {
	for rate, failures := t.capacity(time.Second)/4, 0; failures < 2; rate *= 1.1 {
		if failures++; lost(t.offer(at(rate, time.Second/2))) < 0.05 {
			best, failures = rate, 0
		}
	}
	if best == 0 {
		t.Fatal("this machine is too busy")
	}
	return best
}

// timeline is the mean time, in ms, that each step's answers took.
func timeline(steps []tally) (means []int64) {
	for i := range steps {
		means = append(means, steps[i].took.Load()/max(steps[i].answered.Load(), 1)/1e6)
	}
	return means
}

// BenchmarkOverload offers one node a multiple of its capacity for 5 s, and then half of it.
func BenchmarkOverload(b *testing.B) {
	t := newTier(b, 1)
	for _, times := range []float64{2, 10} {
		b.Run(fmt.Sprint(times, "x"), func(b *testing.B) {
			capacity := t.capacity(2 * time.Second)
			overload := at(times*capacity, 5*time.Second)
			steps := t.offer(append(overload, at(capacity/2, 3*time.Second)...))
			// The first and last second are left out, since their reads fill and drain the queues.
			var answered int64
			for i := 10; i < len(overload)-10; i++ {
				answered += steps[i].answered.Load()
			}
			after, normalAt := steps[len(overload):], 0
			for normalAt < len(after) && lost(after[normalAt:][:1]) > step.Seconds()/20 {
				normalAt++
			}
			b.Log("mean ms, from a second before the end:", timeline(steps[len(overload)-10:]))
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(capacity, "capacity/s")
			b.ReportMetric(100*float64(answered)/3/capacity, "%answered")
			b.ReportMetric(float64(normalAt)*step.Seconds(), "s-to-95%-timely")
			b.ReportMetric(lost(after[10:]), "lost_s-after-1s")
		})
	}
}

// BenchmarkKill kills one of six nodes that are at 70% of what they sustain. It needs about 16 processors.
func BenchmarkKill(b *testing.B) {
	t := newTier(b, 6)
	capacity, victim := t.sustained(), t.box.Info().Nodes[1].PID
	killed := make(chan error)
	time.AfterFunc(6*time.Second, func() { killed <- syscall.Kill(victim, syscall.SIGKILL) })
	steps := t.offer(at(0.7*capacity, 11*time.Second))
	shardtest.Must(b, <-killed)
	b.Log("mean ms, around the kill:", timeline(steps[55:75]))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(capacity, "capacity/s")
	b.ReportMetric(lost(steps[9:59]), "lost_s-before")
	b.ReportMetric(lost(steps[59:109]), "lost_s")
}
