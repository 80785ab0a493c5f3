// Package datadir keeps a node's saved rows in its data_dir. Package saved has the files' form and the rules.
//
// Only this package's own goroutines touch the disk, and they hold no lock meanwhile. Whoever waits for them
// stops when they make no progress, so a full, slow or hung disk costs no read, and holds up no start or stop.
package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cache/saved"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// A node saves every shortestPeriod, or less often if it would otherwise write over meanRate bytes a second, which is 1.7 TB a day.
	shortestPeriod = 30 * time.Second
	meanRate       = 20e6
	// A file expires this long after the next was due.
	lifetime = 10 * time.Minute
	// A start waits this long to hear whether the directory is usable.
	startPatience = 200 * time.Millisecond
	// A stop allows its save shortestStop and the time that its bytes take at stopRate, up to longestStop.
	shortestStop, longestStop = 3 * time.Second, time.Minute
	stopRate                  = 200e6
	// stallPatience is how long it waits for a disk that makes no progress. To replace a file of gigabytes can take a second.
	stallPatience = 3 * time.Second
	// dropPatience is how long an operator's drop waits for the files to go.
	dropPatience = time.Second
	// reviewTick is how soon a file goes once it has expired, or a spot check has dropped a table.
	reviewTick = time.Second
)

// Options are what a Dir needs from a node that has joined.
type Options struct {
	Cache  *cache.Cache
	Shards int
	Owner  func() saved.Owner
	// Memory is the cache's.
	Memory *memory.Memory
	// Seating is for the next process.
	Seating func() Seating
	// Held reports whether a benchmark keeps a periodic save waiting.
	Held   func() bool
	Logger *slog.Logger
}

// Dir is a node's data_dir. A nil Dir is that of a node which has none, and does nothing.
type Dir struct {
	Options
	disk *disk
	// claimed is closed once the first attempt to claim the directory has ended, with claimErr.
	claimed  chan struct{}
	claimErr error
	hints    atomic.Pointer[hints]

	// ctx ends all work. stopping asks for the last save, and ended says that nothing more will be done.
	ctx             context.Context
	cancel          context.CancelFunc
	stopping, ended chan struct{}
	// reviews takes a channel, with room for the outcome of a review of the files.
	reviews chan chan error
	// dropsAtStart is indexed by shard.
	dropsAtStart []protocol.Drops
	startedAt    time.Time
	// listed says that the status has every file which will be loaded. openFiles counts those whose header has been read, until their end.
	listed    atomic.Bool
	openFiles atomic.Int64
	// progress counts the steps of saves.
	progress atomic.Uint64

	mu     sync.Mutex
	status Status
	// files has each shard that may have one.
	files map[keyspace.Shard]fileOnDisk
}

// fileOnDisk is what decides when a file must go.
type fileOnDisk struct {
	drops   protocol.Drops
	expires time.Time
}

// Open returns nil for an empty path. It fails only if the path can never be used. Trouble with the disk shows in the Status.
func Open(path string) (*Dir, error) {
	if path == "" {
		return nil, nil //nolint:nilnil // a nil Dir is valid
	}
	d := &Dir{disk: &disk{path: path}, claimed: make(chan struct{}), stopping: make(chan struct{}), ended: make(chan struct{}),
		reviews: make(chan chan error), files: map[keyspace.Shard]fileOnDisk{}}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.status.Problem = unanswered
	go func() {
		if d.claimErr = d.disk.claim(); d.claimErr == nil {
			d.hints.Store(d.disk.readHints())
		}
		close(d.claimed)
		<-d.ctx.Done()
		d.disk.release()
	}()
	select {
	case <-d.claimed:
		if isMistake(d.claimErr) {
			d.cancel()
			return nil, fmt.Errorf("data_dir must be a directory that the node's user can make or write to: %w", d.claimErr)
		}
	case <-time.After(startPatience):
	}
	return d, nil
}

// isMistake reports whether an error comes of the configuration. A disk that has failed must not keep a node from starting.
func isMistake(err error) bool {
	mistakes := []error{fs.ErrPermission, fs.ErrExist, fs.ErrNotExist, syscall.ENOTDIR, syscall.ENAMETOOLONG, syscall.ELOOP, syscall.EINVAL}
	return slices.ContainsFunc(mistakes, func(mistake error) bool { return errors.Is(err, mistake) })
}

// Start loads the files, and from then on saves. The cache must have been configured, and have etcd's drops.
func (d *Dir) Start(options Options) {
	if d == nil {
		return
	}
	d.Options, d.startedAt = options, time.Now()
	for shard := range keyspace.Shard(d.Shards) {
		drops, _ := d.Cache.LastDrops(clock.Now(), shard)
		d.dropsAtStart = append(d.dropsAtStart, drops)
		// A file must go at a drop even if the node never gets to open it.
		d.files[shard] = fileOnDisk{drops, time.Now().Add(shortestPeriod + lifetime)}
	}
	go d.run()
}

func (d *Dir) run() {
	defer close(d.ended)
	<-d.claimed
	loadCtx, endLoads := context.WithCancel(d.ctx)
	var loads sync.WaitGroup
	defer loads.Wait()
	defer endLoads()
	if d.noteProblem(d.claimErr); d.claimErr == nil {
		d.startLoads(loadCtx, &loads)
	}
	d.listed.Store(true)
	// Nodes that start together should not save together.
	due := time.After(shortestPeriod - rand.N(shortestPeriod/5))
	trusted, ticks := time.After(crashWindow), time.Tick(reviewTick)
	for {
		select {
		case <-d.ctx.Done():
			return
		case <-d.stopping:
			d.disk.clearLoads()
			d.save(final)
			return
		case <-trusted:
			d.disk.clearLoads()
		case <-ticks:
			_ = d.review() // The status shows a failure, and the next tick tries again.
		case reviewed := <-d.reviews:
			reviewed <- d.review()
		case <-due:
			due = time.After(d.nextPeriod())
			d.save(periodic)
		}
	}
}

func (d *Dir) nextPeriod() time.Duration {
	return max(shortestPeriod, timeFor(d.Memory.Stats().Bytes, meanRate))
}

// timeFor takes a rate in bytes a second.
func timeFor(bytes int64, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// review removes the files that have expired, and those from before a drop. A drop says that rows may be wrong, and a node
// that has no etcd forgets it when it restarts.
func (d *Dir) review() (failure error) {
	d.mu.Lock()
	var outdated []keyspace.Shard
	for shard, file := range d.files {
		drops, _ := d.Cache.LastDrops(clock.Now(), shard)
		if _, news := file.drops.Merge(drops); len(news) > 0 || time.Now().After(file.expires) {
			outdated = append(outdated, shard)
		}
	}
	d.mu.Unlock()
	for _, shard := range outdated {
		if err := d.disk.remove(shard); err != nil {
			d.noteProblem(err)
			failure = err
			continue
		}
		d.mu.Lock()
		delete(d.files, shard)
		d.mu.Unlock()
		d.change(shard, func(s *ShardStatus) { s.Saved = Saved{} })
	}
	return failure
}

// Dropped returns once the files from before a drop have been removed, or fails if the disk refuses or is too slow.
func (d *Dir) Dropped(ctx context.Context) (err error) {
	if d == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, dropPatience)
	defer cancel()
	reviewed := make(chan error, 1)
	select {
	case d.reviews <- reviewed:
	case <-ctx.Done():
	}
	select {
	case err = <-reviewed:
	case <-ctx.Done():
		err = errors.New(unanswered)
	}
	if err != nil {
		return fmt.Errorf("the rows in data_dir could not be removed, and a restart could bring them back; run this again: %w", err)
	}
	return nil
}

// Stop saves once more, while the node still serves.
func (d *Dir) Stop() {
	if d == nil {
		return
	}
	defer d.cancel()
	close(d.stopping)
	for deadline := time.After(min(shortestStop+timeFor(d.Memory.Stats().Bytes, stopRate), longestStop)); ; {
		progress := d.progress.Load()
		select {
		case <-d.ended:
			return
		case <-deadline:
		case <-time.After(stallPatience):
			if d.progress.Load() != progress {
				continue
			}
		}
		d.Logger.Warn("stopping without saving the rows, since the disk is too slow; the earlier files stay", "data_dir", d.disk.path)
		return
	}
}

// Close ends all work, and must come before the cache's memory is closed. Work that waits for the disk no longer touches the cache.
func (d *Dir) Close() {
	if d == nil {
		return
	}
	d.cancel()
	if d.Cache != nil {
		select {
		case <-d.ended:
		case <-time.After(startPatience):
		}
	}
}
