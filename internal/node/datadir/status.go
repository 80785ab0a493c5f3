package datadir

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// Status says what a node has saved and loaded.
type Status struct {
	// Problem is the disk's, until a save succeeds.
	Problem      string `json:"problem,omitempty"`
	BytesWritten uint64 `json:"bytes_written"`
	// Shards is indexed by shard. It ends after the last that anything is known of.
	Shards []ShardStatus `json:"shards"`
}

// ShardStatus is one shard's part of a Status.
type ShardStatus struct {
	Load  Load  `json:"load"`
	Saved Saved `json:"saved,omitzero"`
	// NotSaved says why the last save left the shard out.
	NotSaved string `json:"not_saved,omitempty"`
}

// LoadState is empty for a shard that had no file.
type LoadState string

// The states of a file that was found at the start.
const (
	Loading LoadState = "loading"
	Loaded  LoadState = "loaded"
	Unused  LoadState = "unused"
)

// Load is what became of the file that a node found when it started.
type Load struct {
	State LoadState `json:"state,omitempty"`
	// Why says what kept the node from using all of it.
	Why string `json:"why,omitempty"`
	// Rows were loaded. The others are as in follow.Tally.
	Rows    uint64 `json:"rows"`
	Changed uint64 `json:"changed"`
	Unfit   uint64 `json:"unfit"`
	// Age is the file's at the start. CatchUp is the part of Took in which the node learned what had changed.
	Age     time.Duration `json:"age_ns"`
	CatchUp time.Duration `json:"catch_up_ns"`
	Took    time.Duration `json:"took_ns"`
}

// Saved describes the last file that this process wrote, while that is on the disk.
type Saved struct {
	Rows  int64     `json:"rows"`
	Bytes int64     `json:"bytes"`
	At    time.Time `json:"at"`
}

// Status returns nil for a node that has no data_dir. It never waits for the disk.
func (d *Dir) Status() *Status {
	if d == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	status := d.status
	status.Shards = slices.Clone(status.Shards)
	return &status
}

// Total sums up the shards. Its time is that of the oldest file.
func (s *Status) Total() (load Load, saved Saved) {
	for _, shard := range s.Shards {
		load.Rows, load.Changed, load.Unfit = load.Rows+shard.Load.Rows, load.Changed+shard.Load.Changed, load.Unfit+shard.Load.Unfit
		if shard.Load.State == Loading {
			load.State = Loading
		}
		saved.Rows, saved.Bytes = saved.Rows+shard.Saved.Rows, saved.Bytes+shard.Saved.Bytes
		if at := shard.Saved.At; !at.IsZero() && (saved.At.IsZero() || at.Before(saved.At)) {
			saved.At = at
		}
	}
	return load, saved
}

func (d *Dir) change(shard keyspace.Shard, change func(*ShardStatus)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.status.Shards = append(d.status.Shards, make([]ShardStatus, max(0, int(shard)+1-len(d.status.Shards)))...)
	change(&d.status.Shards[shard])
}

// noteProblem takes the disk's last error, or nil. It logs only the first of a series.
func (d *Dir) noteProblem(err error) {
	d.mu.Lock()
	was := d.status.Problem
	if d.status.Problem = ""; err != nil {
		d.status.Problem = err.Error()
	}
	d.mu.Unlock()
	if err != nil && (was == "" || was == unanswered) {
		d.Logger.Error("the node cannot save its rows, so a restart may find it cold", "data_dir", d.disk.path, "error", err)
	}
}

const unanswered = "the disk has not answered yet"

// Loading reports whether files are being loaded, and how many of their rows have been. A disk that has yet to give a
// file's header counts only for startPatience.
func (d *Dir) Loading() (loading bool, rows uint64) {
	if d == nil {
		return false, 0
	}
	load, _ := d.Status().Total()
	opening := time.Since(d.startedAt) < startPatience && (load.State == Loading || !d.listed.Load())
	return opening || d.openFiles.Load() > 0, load.Rows
}
