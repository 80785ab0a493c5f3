//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox"
)

// tramlineBody is SQL for the length of a row's body, with the sizes of workloads/tramline.yaml.
const tramlineBody = `CASE WHEN id * 37 % 1000 < 800 THEN 140 + id % 500 WHEN id * 37 % 1000 < 995 THEN 640 + id % 1100 ELSE 4000 + id % 12000 END`

// localGets compares a hit in a node's shared memory with the floor's, at Tramline's size and write rate.
// It has a cluster of its own: one node, and shards with no replicas.
func localGets(ctx context.Context) error {
	c, err := startCluster(ctx, sandbox.Options{
		Nodes: 1, Replicas: sandbox.NoReplicas, CacheMB: 128 + *getKeys>>10, Local: true, Prepare: loader(*getKeys, tramlineBody),
	})
	if err != nil {
		return err
	}
	defer c.close()
	if err := c.warmLocally(ctx); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return compare(func() ([]float64, error) {
		ns, err := figuresOf(floorCommand(ctx, "get", fmt.Sprint("-keys=", *getKeys), fmt.Sprint("-changes=", *getChanges), fmt.Sprint("-duration=", *duration)), 1)
		return append(slices.Repeat(ns, 3), 100), err
	}, func() (figures []float64, err error) {
		err = c.whileRewriting(ctx, func() error {
			figures, err = figuresOf(exec.CommandContext(ctx, self, append(os.Args[1:], "-getter-of", c.info.Nodes[0].Local)...), 4)
			return err
		})
		return figures, err
	}, fmt.Sprintf("a local Get among %d rows: ns", *getKeys), "  lent to a callback", "  in a new session", "  answered locally, %")
}

// figuresOf runs a program that prints so many numbers.
func figuresOf(cmd *exec.Cmd, count int) ([]float64, error) {
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	if err = errors.Join(err, cmd.Start()); err != nil {
		return nil, err
	}
	figures := make([]float64, count)
	for i := 0; i < count && err == nil; i++ {
		_, err = fmt.Fscan(out, &figures[i])
	}
	return figures, errors.Join(cmd.Wait(), err)
}

// warmLocally reads every row, and waits until the node has stopped merging its pages into huge ones.
func (c *cluster) warmLocally(ctx context.Context) error {
	const step = 1000
	client, err := freshet.Connect(ctx, freshet.Options{Local: c.info.Nodes[0].Local, Timeout: time.Minute})
	if err != nil {
		return err
	}
	defer client.Close()
	var readers errgroup.Group
	readers.SetLimit(4)
	for first := 0; first < *getKeys; first += step {
		readers.Go(func() error {
			var names []string
			for row := first; row < min(first+step, *getKeys); row++ {
				names = append(names, string(appendKey(nil, row)))
			}
			for ctx.Err() == nil && slices.ContainsFunc(client.GetMany(ctx, names), func(r freshet.Result) bool { return freshet.Retryable(r.Err) }) {
				time.Sleep(50 * time.Millisecond)
			}
			return ctx.Err()
		})
	}
	err = readers.Wait()
	for before := -1; err == nil && ctx.Err() == nil; time.Sleep(time.Second) {
		var now int
		if now, err = hugeSharedKB(c.info.Nodes[0].PID); now == before {
			break
		}
		before = now
	}
	return err
}

// drawRow picks a row with a weight of about 1/rank^skew within each of 64 shards, as the floor does.
func drawRow(skew float64) int {
	top := math.Pow(float64(*getKeys/64), 1-skew) - 1
	return int(math.Pow(1+rand.Float64()*top, 1/(1-skew))-1)*64 + rand.IntN(64)
}

// whileRewriting calls measure while rows change at the full rate. To spare the store, a commit has many.
func (c *cluster) whileRewriting(ctx context.Context, measure func() error) error {
	const perCommit = 50
	writing, stop := context.WithCancel(ctx)
	defer stop()
	var writers errgroup.Group
	var written atomic.Int64
	began, gap := time.Now(), time.Duration(float64(*shards*perCommit) / *getChanges * float64(time.Second))
	for shard := range *shards {
		writers.Go(func() error {
			conn, err := pgx.Connect(ctx, c.box.PrimaryDSN(shard))
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			for due := began; writing.Err() == nil; due = due.Add(gap) {
				time.Sleep(time.Until(due))
				var ids []int
				for len(ids) < perCommit {
					if id := firstID + drawRow(0.7); id%*shards == shard && !slices.Contains(ids, id) {
						ids = append(ids, id)
					}
				}
				tag, err := conn.Exec(ctx, "UPDATE trips SET rev = rev + 1 WHERE id = ANY($1)", ids)
				if err != nil {
					return err
				}
				written.Add(tag.RowsAffected())
			}
			return nil
		})
	}
	err := measure()
	achieved := float64(written.Load()) / time.Since(began).Seconds()
	if stop(); achieved < 0.95**getChanges {
		err = errors.Join(err, fmt.Errorf("the store took only %.0f changes a second; lower -get-changes", achieved))
	}
	return errors.Join(err, writers.Wait())
}

// runGetter prints its whole process's nanoseconds for each way of reading, the collector's included,
// and then the percentage of reads that were local.
func runGetter() {
	ctx := context.Background()
	client, err := freshet.Connect(ctx, freshet.Options{Local: *getterOf})
	if err != nil {
		log.Fatal(err)
	}
	// The keys lie in the order of their reads, so that fetching one costs no miss of its own.
	const drawn = 1 << 22
	keyBytes, spelt := len(appendKey(nil, 0)), []byte(nil)
	for range drawn {
		spelt = appendKey(spelt, drawRow(0.9))
	}
	names, next := string(spelt), 0
	var key string
	check := func(answer freshet.Row, err error) {
		if id := key[len("trips:"):]; err != nil || len(answer) < 100 || string(answer[len(`{"id":`):][:len(id)]) != id {
			log.Fatalf("%s is %.60q (%v)", key, answer, err)
		}
	}
	answered := make(chan struct{}, 1)
	var calledBack atomic.Int32
	lent := func(answer freshet.Row, err error) {
		if check(answer, err); calledBack.Add(1) == 2 {
			answered <- struct{}{}
		}
	}
	ways := []func(){
		func() { check(client.Get(ctx, key)) },
		func() {
			// Whichever of the call and its callback ends last finds 2. For a hit that is the call, which need not wait.
			calledBack.Store(0)
			if client.GetAsync(ctx, key, lent); calledBack.Add(1) == 1 {
				<-answered
			}
		},
		func() { check(client.NewSession().Get(ctx, key)) },
	}
	cost := func(way func(), length time.Duration) float64 {
		first, before := next, usageOf([]int{os.Getpid()})
		for began := time.Now(); next%1024 != 0 || time.Since(began) < length; next++ {
			key = names[next%drawn*keyBytes:][:keyBytes]
			way()
		}
		return float64(usageOf([]int{os.Getpid()}).cpu-before.cpu) / float64(next-first)
	}
	cost(ways[0], time.Second) // maps the pages, and grows the heap
	for _, way := range ways {
		fmt.Println(cost(way, *duration))
	}
	stats := client.Stats()
	fmt.Println(100 * float64(stats.Local) / float64(stats.Reads))
}
