package prober

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

const (
	// ForceInterval is the least time between forced records, each of which costs the primary a write.
	ForceInterval = 200 * time.Millisecond
	// A primary may show a commit that is not flushed yet, and what was read from it is held back until it is. If no
	// other commit flushes the log within FlushPatience, the keeper makes the primary write a record.
	FlushPatience = 20 * time.Millisecond
)

// ForceRecordAtMostEvery forces a record, unless the last time was less than an interval ago.
func (pr *Prober) ForceRecordAtMostEvery(now clock.Instant, interval time.Duration) {
	if primary := pr.ledger.Leadership.Primary(); primary >= 0 && pr.Answering(now, primary) && now.Sub(pr.forcedAt) >= interval {
		pr.forcedAt = now
		pr.effects.ForceRecord(primary)
	}
}
