package datadir

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/cache/saved"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// A load looks whether the node has caught up after each hundredth of the time that it has waited, within these bounds.
const shortestCatchUpTick, longestCatchUpTick = 5 * time.Millisecond, 100 * time.Millisecond

// readPatience is how long a node tries to read a file. No save replaces it meanwhile.
const readPatience = 20 * time.Second

var (
	errCrashLoop = errors.New("the node has twice crashed within a minute of loading it")
	errExpired   = errors.New("it expired before the node could catch up on it")
)

// startLoads loads the shards side by side. It leaves a processor to the reads.
func (d *Dir) startLoads(ctx context.Context, loads *sync.WaitGroup) {
	shards, err := d.disk.list(d.Shards)
	if len(shards) == 0 {
		d.noteProblem(err)
		return
	}
	crashes, err := d.disk.countLoad()
	if d.noteProblem(err); err != nil {
		return
	}
	if crashes >= mostCrashes {
		for _, shard := range shards {
			d.reject(shard, errCrashLoop)
		}
		d.disk.clearLoads()
		return
	}
	turns := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1))
	loads.Go(func() { d.reserve(ctx, turns) })
	for _, shard := range shards {
		d.change(shard, func(s *ShardStatus) { s.Load.State = Loading })
		loads.Go(func() { d.load(ctx, shard, turns) })
	}
}

// reserve gets the memory ready for the rows, while the node waits to hear what has changed.
func (d *Dir) reserve(ctx context.Context, turns chan struct{}) {
	held := d.hints.Load()
	if held == nil {
		return
	}
	sideBySide(cap(turns), d.Memory.Parts(), func(part int) {
		turns <- struct{}{}
		if ctx.Err() == nil {
			d.Memory.Reserve(part, held.Entries, held.Bytes)
		}
		<-turns
	})
}

// reject removes a file that will never be of use.
func (d *Dir) reject(shard keyspace.Shard, why error) {
	d.Logger.Warn("the saved rows were not used", "shard", shard, "why", why)
	_ = d.disk.remove(shard) // The next save replaces it.
	d.change(shard, func(s *ShardStatus) { s.Load = Load{State: Unused, Why: why.Error()} })
}

// open reads the header of a shard's file.
func (d *Dir) open(shard keyspace.Shard) (*os.File, *saved.Load, error) {
	file, err := os.Open(d.disk.file(shard))
	if err != nil {
		return nil, nil, err
	}
	load, err := saved.Open(file, d.Owner(), shard, time.Now())
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return file, load, nil
}

// mayPass reports whether an error is the system's, such as a lack of descriptors, and so says nothing of the file.
func mayPass(err error) bool {
	var failed *fs.PathError
	return errors.As(err, &failed) && !errors.Is(err, fs.ErrNotExist)
}

func (d *Dir) load(ctx context.Context, shard keyspace.Shard, turns chan struct{}) {
	began := time.Now()
	file, load, err := d.open(shard)
	if mayPass(err) {
		d.Logger.Warn("the saved rows cannot be read yet", "shard", shard, "why", err)
	}
	for mayPass(err) && time.Since(began) < readPatience && ctx.Err() == nil {
		time.Sleep(longestCatchUpTick)
		file, load, err = d.open(shard)
	}
	if mayPass(err) {
		d.endLoad(shard, Load{}, time.Since(began), err)
		return
	} else if err != nil {
		d.reject(shard, err)
		return
	}
	defer file.Close()
	if ctx.Err() != nil {
		return
	}
	d.openFiles.Add(1)
	defer d.openFiles.Add(-1)
	load.Begin(clock.Now(), d.Cache, d.dropsAtStart[shard])
	written, expires := load.Times()
	d.mu.Lock()
	d.files[shard] = fileOnDisk{load.Drops(), expires}
	d.mu.Unlock()

	outcome := Load{State: Loading, Age: began.Sub(written)}
	for progress := saved.Stored; progress != saved.Ended; {
		if load.Read(); ctx.Err() != nil {
			return
		}
		turns <- struct{}{}
		progress = load.Store(clock.Now())
		<-turns
		if progress == saved.CatchingUp && time.Now().After(expires) {
			load.Abandon(errExpired)
			break
		} else if progress == saved.CatchingUp {
			time.Sleep(min(max(time.Since(began)/100, shortestCatchUpTick), longestCatchUpTick))
			outcome.CatchUp = time.Since(began)
			continue
		}
		outcome.Rows, outcome.Changed, outcome.Unfit = load.Loaded, load.Changed, load.Unfit
		d.change(shard, func(s *ShardStatus) { s.Load = outcome })
		runtime.Gosched()
	}
	d.endLoad(shard, outcome, time.Since(began), load.Err)
}

func (d *Dir) endLoad(shard keyspace.Shard, outcome Load, took time.Duration, err error) {
	outcome.State, outcome.Took = Loaded, took
	if err != nil {
		outcome.Why = err.Error()
	}
	if err != nil && outcome.Rows+outcome.Changed+outcome.Unfit == 0 {
		outcome.State = Unused
		d.Logger.Warn("the saved rows were not used", "shard", shard, "why", err)
	} else {
		d.Logger.Info("loaded the saved rows", "shard", shard, "rows", outcome.Rows, "changed", outcome.Changed, "unfit", outcome.Unfit,
			"age", outcome.Age.Round(time.Millisecond), "caught_up_in", outcome.CatchUp.Round(time.Millisecond), "took", took.Round(time.Millisecond), "cut_short", outcome.Why)
	}
	d.change(shard, func(s *ShardStatus) { s.Load = outcome })
}
