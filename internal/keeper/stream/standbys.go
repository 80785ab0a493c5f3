package stream

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A lone primary's standbys are no members, but a failover promotes one. So a write stays in tokens until the primary says that they all have it.

// standbyMemory is how long a standby that has gone counts, unless it returns. Nothing tells a lost connection from a server that
// was taken away. One that has a slot counts for as long as that exists.
const standbyMemory = time.Hour

// standbys are the connections that one run of the primary has been seen with.
type standbys []standby

type standby struct {
	origin.Standby
	// It was first shown at since and last at seenAt, and last confirmed more at movedAt.
	since, seenAt, movedAt clock.Instant
	// returned says that it has been taken for the new connection of one that went.
	returned bool
}

func (all *standbys) observe(now clock.Instant, shown []origin.Standby) {
	for _, s := range shown {
		i := slices.IndexFunc(*all, func(known standby) bool { return known.PID == s.PID && known.Name == s.Name })
		if i < 0 {
			i, *all = len(*all), append(*all, standby{Standby: s, since: now, movedAt: now})
		}
		known := &(*all)[i]
		if known.seenAt, known.Backup = now, s.Backup; s.Flushed > known.Flushed {
			known.Flushed, known.movedAt = s.Flushed, now
		}
	}
	for i := len(*all) - 1; i >= 0; i-- {
		if s := (*all)[i]; s.seenAt != now && (s.Backup || now.Sub(s.seenAt) > standbyMemory || all.noteReturn(now, s)) {
			*all = slices.Delete(*all, i, i+1)
		}
	}
}

// noteReturn reports whether a standby that has gone has a new connection. That may have come while the old one lingered.
func (all standbys) noteReturn(now clock.Instant, gone standby) bool {
	for i := range all {
		if s := &all[i]; s.seenAt == now && s.Name == gone.Name && s.since > gone.movedAt && !s.returned && !s.Backup {
			s.returned = true
			return true
		}
	}
	return false
}

// hold returns how much of the log each of them has confirmed.
func (all standbys) hold() wal.LSN {
	lsn := wal.Never
	for _, s := range all {
		if !s.Backup {
			lsn = min(lsn, s.Flushed)
		}
	}
	return lsn
}
