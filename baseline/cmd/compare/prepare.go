package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/bench"
	"github.com/freshet/freshet/internal/lab/bench/rig"
	"github.com/freshet/freshet/internal/lab/bench/traffic"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/bench/watch"
)

// withNodeProcs returns a program that runs freshet, with a GOMAXPROCS for its nodes alone. The
// sandbox's relays are the same program, and must not slow down with them.
func withNodeProcs(freshet string, procs int, dir string) (string, error) {
	if procs == 0 {
		return freshet, nil
	}
	freshet, err := filepath.Abs(freshet)
	if err != nil {
		return "", err
	}
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" != node ] || export GOMAXPROCS=%d\nexec '%s' \"$@\"\n", procs, strings.ReplaceAll(freshet, "'", `'\''`))
	path := filepath.Join(dir, "freshet")
	return path, os.WriteFile(path, []byte(script), 0o700)
}

// pin confines Freshet's nodes, or a baseline's servers and updater.
func pin(ctx context.Context, processors string, store *rig.Rig, peer bench.Peer) error {
	if processors == "" {
		return nil
	}
	info, err := store.Info(ctx)
	if err != nil {
		return err
	}
	var pids []int
	for _, n := range info.Nodes {
		pids = append(pids, n.PID)
	}
	if peer != nil {
		for _, n := range peer.Nodes() {
			pids = append(pids, n.PID)
		}
	}
	for _, pid := range pids {
		if out, err := exec.Command("taskset", "--all-tasks", "-cp", processors, strconv.Itoa(pid)).CombinedOutput(); err != nil {
			return fmt.Errorf("taskset: %w: %s", err, out)
		}
	}
	return nil
}

// preload reads the rows with the lowest ids until the cache holds them. Once is not
// always enough: a baseline drops the fills that reach its server after their leases have ended.
func preload(ctx context.Context, store *rig.Rig, cache traffic.Reader, rows int) error {
	const mostPasses = 8
	missed := rows
	for range mostPasses {
		first := time.Now().Unix()
		if err := readAll(ctx, cache, rows); err != nil {
			return err
		}
		end := time.Now().Unix() + 1
		watch.Until(ctx, time.Unix(end, 0))
		missed = 0
		for second := first; second < end; second++ {
			keys, err := store.OriginReads(ctx, second)
			if err != nil {
				return err
			}
			missed += keys
		}
		if missed <= rows/1000 {
			return nil
		}
	}
	return fmt.Errorf("after %d passes, %d of the %d active rows still missed; raise cache_mb", mostPasses, missed, rows)
}

func readAll(ctx context.Context, cache traffic.Reader, rows int) error {
	const step = 250
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(16)
	for first := 0; first < rows; first += step {
		group.Go(func() error {
			var keys []string
			for id := first; id < min(first+step, rows); id++ {
				keys = append(keys, trips.ID(id).CacheKey())
			}
			for ctx.Err() == nil && slices.ContainsFunc(cache.GetMany(ctx, keys), func(r freshet.Result) bool { return r.Err != nil }) {
				time.Sleep(50 * time.Millisecond)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
