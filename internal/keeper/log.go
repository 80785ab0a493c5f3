package keeper

import (
	"slices"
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
)

// log holds every commit of one stream that ends after base and no later than head.
type log struct {
	records []record
	// bytes is what the records hold, and rowBytes the part of that in rows.
	bytes, rowBytes int
	// The first bare records have been stripped of their rows.
	bare       int
	base, head wal.LSN
	// checked is how far probes have validated the stream, and so how far nodes may apply it.
	// It is zero until the first probe of the source, and then lies from base to head.
	checked wal.LSN
}

type record struct {
	origin.Commit
	size, rowBytes int
	arrived        clock.Instant
}

func (l *log) append(now clock.Instant, commits []origin.Commit, through wal.LSN) {
	for _, commit := range commits {
		if commit.End <= l.head {
			continue
		}
		commit.Changes = lastChanges(commit.Changes)
		r := record{Commit: commit, size: protocol.CommitSize(commit), arrived: now}
		for i := range commit.Changes {
			r.rowBytes += len(commit.Changes[i].Row)
		}
		l.records, l.head = append(l.records, r), commit.End
		l.bytes, l.rowBytes = l.bytes+r.size, l.rowBytes+r.rowBytes
	}
	l.head = max(l.head, through)
}

// lastChanges keeps each key's last change, since the earlier ones were never visible.
func lastChanges(changes []origin.Change) []origin.Change {
	if len(changes) < 2 {
		return changes
	}
	seen := make(map[string]bool, len(changes))
	last := make([]origin.Change, 0, len(changes))
	for _, change := range slices.Backward(changes) {
		if !seen[change.Key] {
			seen[change.Key] = true
			last = append(last, change)
		}
	}
	return last
}

// between returns the records that end after from and no later than to.
func (l *log) between(from, to wal.LSN) []record {
	if to <= from {
		return nil
	}
	return l.records[l.count(from):l.count(to)]
}

func (l *log) count(through wal.LSN) int {
	return sort.Search(len(l.records), func(i int) bool { return l.records[i].End > through })
}

// advance returns how far a position can move towards a limit without passing a blocking commit.
func (l *log) advance(from, limit wal.LSN, blocks func(*record) bool) wal.LSN {
	records := l.between(from, limit)
	for i := range records {
		if blocks(&records[i]) {
			return from
		}
		from = records[i].End
	}
	return max(from, limit)
}

func (l *log) ready() bool { return l.checked != 0 }

func (l *log) holdsCommits() bool {
	return len(l.records) > 0 && l.records[len(l.records)-1].End > l.checked
}

// dropWhile forgets records from the oldest on.
func (l *log) dropWhile(drop func(*record) bool) {
	for len(l.records) > 0 && drop(&l.records[0]) {
		r := &l.records[0]
		l.base, l.bytes, l.rowBytes, l.bare = r.End, l.bytes-r.size, l.rowBytes-r.rowBytes, max(0, l.bare-1)
		l.records[0], l.records = record{}, l.records[1:]
	}
}

// shedRows turns the oldest rows into invalidations, until the log fits or has none left.
func (l *log) shedRows(room int) {
	for ; l.bytes > room && l.rowBytes > 0; l.bare++ {
		r := &l.records[l.bare]
		r.Changes = slices.Clone(r.Changes) // messages may share them
		for i := range r.Changes {
			if change := &r.Changes[i]; change.Op == origin.Put {
				change.Op, change.Row = origin.Invalidate, nil
			}
		}
		l.bytes, l.rowBytes = l.bytes-r.rowBytes, l.rowBytes-r.rowBytes
		r.size, r.rowBytes = r.size-r.rowBytes, 0
	}
}
