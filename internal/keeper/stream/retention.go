package stream

import (
	"time"

	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A slot lets go of log only at a list of running transactions, and keeps two to three of the intervals between
// them. A primary logs one every 15 s, which would make that 45 s. So while the log grows, the first keeper adds some.
const (
	ReleaseInterval = 7 * time.Second
	// releaseBytes is far more than such a list takes, so that an idle primary stays idle.
	releaseBytes = 64 << 10
)

// retention is when, and at which position of the primary, a list was last asked for.
type retention struct {
	at  clock.Instant
	lsn wal.LSN
}

func (rd *Reader) releaseLog(now clock.Instant) {
	r, primary := &rd.retention, rd.ledger.Leadership.Primary()
	if primary < 0 || rd.config.Rank != 0 || rd.config.Trial || now.Sub(r.at) < ReleaseInterval {
		return
	}
	held := rd.ledger.Member(primary).Held
	if r.at != 0 && held > r.lsn+releaseBytes {
		rd.prober.ForceRecordAtMostEvery(now, prober.ForceInterval)
	}
	*r = retention{now, held}
}

// unawaited finds positions of a primary for which no commit waits, or ever will, so that confirming one acknowledges nothing.
// A commit counts as open while it waits for a replica. So that holds once every transaction that had begun by a position has ended.
type unawaited struct {
	stream ID
	lsn    wal.LSN
	// next, which was chosen at chosenAt, takes its place when no transaction before unused is open.
	next     wal.LSN
	unused   origin.XID
	chosenAt clock.Instant
}

// advance returns such a position, no later than a limit, or zero. It moves once in ReleaseInterval,
// since for an instant each confirmation may take a real standby's place.
func (u *unawaited) advance(now clock.Instant, s *stream, primary *origin.Sample, limit wal.LSN) wal.LSN {
	if u.stream != s.id {
		*u = unawaited{stream: s.id}
	}
	if u.next == 0 && now.Sub(max(u.chosenAt, s.unmutedAt)) >= ReleaseInterval {
		u.next, u.unused, u.chosenAt = min(limit, primary.Replayed), primary.UnusedXID, now
	}
	if u.next != 0 && (primary.OldestWriter == 0 || !primary.OldestWriter.Before(u.unused)) {
		u.lsn, u.next = u.next, 0
	}
	return min(u.lsn, limit)
}
