//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/cpus"
)

const (
	// firstID gives every key the twelve digits that the floor's server reads.
	firstID = 1_000_000_000_000
	// bodyBytes makes a row as long as the floor's.
	bodyBytes = 540
)

func appendKey(dst []byte, row int) []byte {
	return strconv.AppendInt(append(dst, "trips:"...), firstID+int64(row), 10)
}

// isRow reports whether an answer is the row that was asked for.
func isRow(answer []byte, row int) bool {
	var buffer [32]byte
	want := append(strconv.AppendInt(append(buffer[:0], `{"id":`...), firstID+int64(row), 10), ',')
	return len(answer) > bodyBytes && string(answer[:len(want)]) == string(want)
}

// cluster is a sandbox in which every node holds every row.
type cluster struct {
	box  *sandbox.Sandbox
	info sandbox.Info
	dir  string
}

// startCluster adds what all clusters here have in common to the options.
func startCluster(ctx context.Context, o sandbox.Options) (_ *cluster, err error) {
	c := new(cluster)
	if c.dir, err = os.MkdirTemp("", "freshet-roofline-"); err != nil {
		return nil, err
	}
	o.Dir, o.Binary, o.Shards, o.Copies, o.OriginLimit = c.dir, *binary, *shards, config.AllCopies, 100_000
	if c.box, err = sandbox.Up(ctx, o); err != nil {
		return nil, fmt.Errorf("%w (the logs are in %s)", err, c.dir)
	}
	c.info = c.box.Info()
	return c, nil
}

// startWarmCluster returns a cluster once every node has every row.
func startWarmCluster(ctx context.Context, nodes int, on cpus.Set) (*cluster, error) {
	c, err := startCluster(ctx, sandbox.Options{
		Nodes: nodes, NodeCPUs: on, CacheMB: nodes * (128 + *keys>>9), Prepare: loader(*keys, strconv.Itoa(bodyBytes)), Local: *local,
	})
	if err != nil {
		return nil, err
	}
	for _, n := range c.info.Nodes {
		if err := warm(ctx, n.Addr); err != nil {
			c.close()
			return nil, fmt.Errorf("warm %s: %w", n.Name, err)
		}
	}
	return c, nil
}

func (c *cluster) close() {
	_ = c.box.Close() // The figures stand all the same.
	_ = os.RemoveAll(c.dir)
}

// loader fills the shards with rows whose bodies' length is an SQL expression of id.
func loader(rows int, length string) func(context.Context, *sandbox.Sandbox) error {
	insert := `INSERT INTO trips SELECT id, 'riding', repeat('x', (` + length + `)::int), 1 FROM generate_series($1::bigint, $2) id WHERE id % $3 = $4`
	return func(ctx context.Context, box *sandbox.Sandbox) error {
		var loading errgroup.Group
		for shard := range *shards {
			loading.Go(func() error {
				conn, err := pgx.Connect(ctx, box.PrimaryDSN(shard))
				if err != nil {
					return err
				}
				_, err = conn.Exec(ctx, insert, firstID, firstID+rows-1, *shards, shard)
				return errors.Join(err, conn.Close(ctx))
			})
		}
		return loading.Wait()
	}
}

func (c *cluster) nodePIDs() (pids []int) {
	for _, n := range c.info.Nodes {
		pids = append(pids, n.PID)
	}
	return pids
}

// whileWriting calls measure under the load of commits, and fails if the store fell short of it.
func (c *cluster) whileWriting(ctx context.Context, measure func() error) error {
	const writersPerShard = 12
	writing, stop := context.WithCancel(ctx)
	defer stop()
	var writers errgroup.Group
	var written atomic.Int64
	began, gap := time.Now(), float64(*shards*writersPerShard) / *commits * float64(time.Second)
	for writer := range *shards * writersPerShard {
		writers.Go(func() error {
			shard := writer % *shards
			conn, err := pgx.Connect(ctx, c.box.PrimaryDSN(shard))
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			for due := began; writing.Err() == nil; written.Add(1) {
				due = due.Add(time.Duration(rand.ExpFloat64() * gap))
				time.Sleep(time.Until(due))
				id := firstID + *shards + rand.IntN(*keys-2**shards)
				if _, err := conn.Exec(ctx, "UPDATE trips SET rev = rev + 1 WHERE id = $1", id-id%*shards+shard); err != nil {
					return err
				}
			}
			return nil
		})
	}
	time.Sleep(time.Second)
	err := measure()
	achieved := float64(written.Load()) / time.Since(began).Seconds()
	if stop(); achieved < 0.85**commits {
		err = errors.Join(err, fmt.Errorf("the store took only %.0f commits a second; lower -commits", achieved))
	}
	return errors.Join(err, writers.Wait())
}
