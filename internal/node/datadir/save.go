package datadir

import (
	"cmp"
	"io"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/cache/saved"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// peakRate is the most bytes a second that a periodic save writes. At 150 MB/s, reads had a p99 a third higher meanwhile.
const peakRate = 60e6

// A save waits this long for its shards to have a place, as they lack for a moment when their keepers change.
const placePatience = 500 * time.Millisecond

const (
	errInterrupted = saved.NoPlace("the node is stopping")
	errLoading     = saved.NoPlace("the rows that were saved before are still being loaded")
)

// occasion is why a node saves.
type occasion uint8

const (
	// A periodic save is paced and synced, and gives way to a stop.
	periodic occasion = iota
	// A final save is neither. A reboot that follows a clean stop flushes the files, and a torn one is safe.
	final
)

// workers is how many goroutines share a save. Whatever is written during a final one must be read from the origin
// after the restart, so it takes all the processors that reads can spare.
func (why occasion) workers() int {
	if why == periodic {
		return 1
	}
	return max(1, runtime.GOMAXPROCS(0)*3/4)
}

func (d *Dir) takePlaces() *saved.Save {
	save := saved.BeginSave(d.Cache)
	for began := time.Now(); save.LacksPlace() && time.Since(began) < placePatience && d.ctx.Err() == nil; {
		time.Sleep(placePatience / 20)
		d.progress.Add(1)
		save = saved.BeginSave(d.Cache)
	}
	return save
}

// save replaces the file of each shard that has a place. Any failure leaves the earlier file.
func (d *Dir) save(why occasion) {
	if err := d.disk.claim(); err != nil || d.ctx.Err() != nil {
		d.noteProblem(err)
		return
	}
	held := d.Memory.Stats()
	d.disk.writeHints(hints{d.Seating(), held.Entries, held.Bytes})
	save, loads := d.takePlaces(), d.Status().Shards
	began, files := time.Now(), make([]*os.File, len(save.Files))
	expires := began.Add(d.nextPeriod() + lifetime)
	save.Create(d.Owner(), began, expires, func(shard keyspace.Shard) (_ io.Writer, err error) {
		if int(shard) < len(loads) && loads[shard].Load.State == Loading {
			return nil, errLoading // The memory lacks rows that the file has.
		}
		d.progress.Add(1)
		files[shard], err = os.OpenFile(d.disk.file(shard)+newSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if why == periodic {
			return &flushingWriter{file: files[shard]}, err
		}
		return files[shard], err
	})
	interruption := d.scanAll(save, why)
	// To replace a file frees the pages of the earlier one, which takes about half as long as to write them.
	errs := make([]error, len(files))
	sideBySide(why.workers(), len(files), func(i int) {
		if errs[i] = cmp.Or(save.Files[i].Err, interruption); files[i] != nil {
			errs[i] = d.finish(files[i], keyspace.Shard(i), errs[i], why)
		}
	})

	var problem error
	var total Saved
	for i := range save.Files {
		shard, f := keyspace.Shard(i), &save.Files[i]
		if err := errs[i]; err != nil {
			d.change(shard, func(s *ShardStatus) { s.NotSaved = err.Error() })
			if !saved.IsNoPlace(err) {
				problem = err
			}
			if why == final {
				d.Logger.Warn("a shard's rows were not saved", "shard", shard, "why", err) // No status will say so.
			}
			continue
		}
		d.mu.Lock()
		d.files[shard] = fileOnDisk{f.Drops, expires}
		d.status.BytesWritten += uint64(f.Bytes)
		d.mu.Unlock()
		d.change(shard, func(s *ShardStatus) { s.Saved, s.NotSaved = Saved{Rows: f.Rows, Bytes: f.Bytes, At: began}, "" })
		total.Rows, total.Bytes = total.Rows+f.Rows, total.Bytes+f.Bytes
	}
	if d.noteProblem(problem); d.ctx.Err() == nil {
		_ = d.review() // A drop may have come since the scan's end.
	}
	if why == final {
		d.Logger.Info("saved the rows", "rows", total.Rows, "bytes", total.Bytes, "took", time.Since(began).Round(time.Millisecond))
	}
}

// scanAll runs a save to its end, or says why it did not.
func (d *Dir) scanAll(save *saved.Save, why occasion) error {
	interruptions := make([]error, why.workers())
	sideBySide(why.workers(), len(interruptions), func(i int) { interruptions[i] = d.scan(save.Scanner(), why) })
	if err := cmp.Or(interruptions...); err != nil {
		return err
	}
	save.End()
	return nil
}

// sideBySide does so many jobs, on some goroutines.
func sideBySide(workers, jobs int, do func(job int)) {
	var group errgroup.Group
	group.SetLimit(workers)
	for job := range jobs {
		group.Go(func() error { do(job); return nil })
	}
	_ = group.Wait()
}

func (d *Dir) scan(scanner *saved.Scanner, why occasion) error {
	var stopping <-chan struct{}
	if why == periodic {
		stopping = d.stopping
	}
	for due := time.Now(); d.ctx.Err() == nil; {
		if why == periodic && d.Held() {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		taken, done := scanner.Step()
		if d.progress.Add(1); done {
			return nil
		}
		select {
		case <-stopping:
			return errInterrupted
		case reviewed := <-d.reviews:
			reviewed <- d.review()
		default:
		}
		if why == periodic {
			// Time that a slow disk has taken is not made up for.
			due = slices.MaxFunc([]time.Time{due, time.Now().Add(-time.Millisecond)}, time.Time.Compare)
			due = due.Add(timeFor(taken, peakRate))
			time.Sleep(time.Until(due))
		} else {
			runtime.Gosched()
		}
	}
	return errInterrupted
}

// finish puts a new file in the earlier one's place, unless it has failed.
func (d *Dir) finish(file *os.File, shard keyspace.Shard, err error, why occasion) error {
	defer d.progress.Add(1)
	if err == nil && why == periodic {
		err = file.Sync()
	}
	if err = cmp.Or(err, file.Close()); err == nil && d.ctx.Err() != nil {
		err = errInterrupted // The directory may be another process's by now.
	}
	if err == nil {
		err = os.Rename(file.Name(), d.disk.file(shard))
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The next save or start does it otherwise.
	}
	return err
}

// flushingWriter sends each block on to the disk. To flush megabytes at once delays reads, and a sync of gigabytes would seem to hang.
type flushingWriter struct {
	file             *os.File
	written, flushed int64
}

func (w *flushingWriter) Write(block []byte) (n int, err error) {
	n, err = w.file.Write(block)
	w.written += int64(n)
	if wholePages := w.written - w.written%int64(os.Getpagesize()); wholePages > w.flushed {
		beginFlush(w.file, w.flushed, wholePages)
		w.flushed = wholePages
	}
	return n, err
}
