package stream

import (
	"sort"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// The log keeps commits so that a node can come over from the other keeper, or back from a
// pause, without a gap.
const (
	logAge = 20 * time.Second
	// feedAge is time enough for the nodes that follow to take a commit.
	feedAge = time.Second
	// leastSpace is how many records the smallest array has.
	leastSpace = 16
)

// Log holds every commit of one stream that ends after Base and no later than Head.
type Log struct {
	Records []Record
	// bytes is what the records hold, and rowBytes the part of that in rows.
	bytes, rowBytes int
	// The first bare records have been stripped of their rows.
	bare       int
	Base, Head wal.LSN
	// Checked is how far probes have validated the stream, and so how far nodes may apply it.
	// It is zero until the first probe of the source, and then lies from Base to Head.
	Checked wal.LSN
	// dropped is the last commit that it no longer holds.
	dropped origin.Landmark
	// space is the array that Records lie in.
	space  []Record
	packer packer
}

// Record is a commit in the log.
type Record struct {
	origin.Commit
	size, rowBytes int
	arrived        clock.Instant
	// stripped says that its rows have been left out, since it may have run DDL.
	stripped bool
}

// Arrived is when the keeper got the commit.
func (r *Record) Arrived() clock.Instant { return r.arrived }

func (r *Record) landmark() origin.Landmark { return origin.Landmark{Through: r.End, Stamp: r.Stamp} }

// LastCommit returns the last that ends at or before a position, or zero if the log has had none.
func (l *Log) LastCommit(at wal.LSN) (last origin.Landmark) {
	if l.dropped.Through <= at {
		last = l.dropped
	}
	if n := l.count(at); n > 0 {
		return last.Later(l.Records[n-1].landmark())
	}
	return last
}

// Append adds commits, after which none is missing up to through.
func (l *Log) Append(now clock.Instant, commits []origin.Commit, through wal.LSN) {
	for _, commit := range commits {
		if commit.End <= l.Head {
			continue
		}
		commit.Changes = l.packer.pack(mergeChanges(commit.Changes))
		r := Record{Commit: commit, size: protocol.CommitSize(commit), arrived: now}
		for i := range commit.Changes {
			r.rowBytes += len(commit.Changes[i].Row)
		}
		l.makeSpace()
		l.Records, l.Head = append(l.Records, r), commit.End
		l.bytes, l.rowBytes = l.bytes+r.size, l.rowBytes+r.rowBytes
	}
	l.Head = max(l.Head, through)
}

// makeSpace moves records that have reached the end of their array back to its start. A new array each time would be most of the log's garbage.
func (l *Log) makeSpace() {
	count := len(l.Records)
	if count < cap(l.Records) {
		return
	}
	if fits := count+count/4 < len(l.space) && len(l.space) <= 4*count+leastSpace; !fits {
		l.space = make([]Record, count+count/2+leastSpace)
	}
	copy(l.space, l.Records)
	clear(l.space[count:])
	l.Records = l.space[:count]
}

// Between returns the records that end after from and no later than to. They are valid until the next Append.
func (l *Log) Between(from, to wal.LSN) []Record {
	if to <= from {
		return nil
	}
	return l.Records[l.count(from):l.count(to)]
}

// count searches from the end, near which nearly all positions lie. Halving the whole log would wait for memory at each step.
func (l *Log) count(through wal.LSN) int {
	high, low := len(l.Records), len(l.Records)
	for stride := 1; low > 0 && l.Records[low-1].End > through; stride *= 4 {
		high, low = low-1, max(0, low-stride)
	}
	return low + sort.Search(high-low, func(i int) bool { return l.Records[low+i].End > through })
}

// advance returns how far a position can move towards a limit without passing a blocking commit.
func (l *Log) advance(from, limit wal.LSN, blocks func(*Record) bool) wal.LSN {
	records := l.Between(from, limit)
	for i := range records {
		if blocks(&records[i]) {
			return from
		}
		from = records[i].End
	}
	return max(from, limit)
}

// Ready reports whether a probe has validated the stream at all.
func (l *Log) Ready() bool { return l.Checked != 0 }

// HoldsCommits reports whether some commits wait for a probe.
func (l *Log) HoldsCommits() bool {
	return len(l.Records) > 0 && l.Records[len(l.Records)-1].End > l.Checked
}

// dropWhile forgets records from the oldest on.
func (l *Log) dropWhile(drop func(*Record) bool) {
	for len(l.Records) > 0 && drop(&l.Records[0]) {
		r := &l.Records[0]
		l.Base, l.bytes, l.rowBytes, l.bare = r.End, l.bytes-r.size, l.rowBytes-r.rowBytes, max(0, l.bare-1)
		l.dropped = r.landmark()
		l.Records[0], l.Records = Record{}, l.Records[1:]
	}
}

// shedRows turns the oldest rows into invalidations, until the log fits or has none left.
func (l *Log) shedRows(room int) {
	for ; l.bytes > room && l.rowBytes > 0; l.bare++ {
		r := &l.Records[l.bare]
		r.Changes = l.packer.bare.copyOf(r.Changes) // messages may share them
		for i := range r.Changes {
			if change := &r.Changes[i]; change.Op != origin.Delete {
				change.Op, change.Row = origin.Invalidate, nil
			}
		}
		l.bytes, l.rowBytes = l.bytes-r.rowBytes, l.rowBytes-r.rowBytes
		r.size, r.rowBytes = r.size-r.rowBytes, 0
	}
}
