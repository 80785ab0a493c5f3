package keeper

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
)

// A slot lets go of log only at a list of running transactions, and keeps two to three of the intervals between
// them. A primary logs one every 15 s, which would make that 45 s. So while the log grows, the first keeper adds some.
const (
	releaseInterval = 7 * time.Second
	// releaseBytes is far more than such a list takes, so that an idle primary stays idle.
	releaseBytes = 64 << 10
)

// retention is when, and at which position of the primary, a list was last asked for.
type retention struct {
	at  clock.Instant
	lsn wal.LSN
}

func (k *Keeper) releaseLog(now clock.Instant) {
	r, primary := &k.retention, k.ledger.Primary()
	if primary < 0 || k.config.Rank != 0 || k.config.Trial || now.Sub(r.at) < releaseInterval {
		return
	}
	held := k.ledger.Member(primary).Held
	if r.at != 0 && held > r.lsn+releaseBytes {
		k.forceRecordAtMostEvery(now, forceInterval)
	}
	*r = retention{now, held}
}
