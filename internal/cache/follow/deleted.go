package follow

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/model/clock"
)

const (
	// copyLag is how long a move's copy may keep a row that its owner has deleted, before that looks like a mistake.
	copyLag = 30 * time.Second
	// maxDeleted bounds each half of deletions.
	maxDeleted = 16 << 10
)

// deletions remembers, by their hashes, the keys that the shard has lately deleted in its own buckets.
type deletions struct {
	newer, older map[uint64]clock.Instant
	// since is when newer was begun.
	since clock.Instant
}

func (d *deletions) note(now clock.Instant, key string) {
	if d.newer == nil || len(d.newer) >= maxDeleted || now.Sub(d.since) > copyLag {
		d.older, d.newer, d.since = d.newer, map[uint64]clock.Instant{}, now
	}
	d.newer[xxhash.Sum64String(key)] = now
}

// JustDeleted reports whether the shard may have deleted a row so recently that a copy elsewhere could still have it.
func (s *Shard) JustDeleted(now clock.Instant, key string) bool {
	hash := xxhash.Sum64String(key)
	at := max(s.deleted.newer[hash], s.deleted.older[hash])
	return at != 0 && now.Sub(at) < copyLag
}
