package guard

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// ended remembers which transactions the primary had ended a few seconds ago. A row that one of them wrote is that old,
// however far the log had got when it was filled. See protocol.Entry.Since.
type ended struct {
	// The marks are of one connection to one history. A crash, a rollback or a failover may give their ids out again.
	connection   origin.ConnectionID
	history      wal.History
	older, newer endMark
	flushed      wal.LSN
}

// endMark says that every transaction before an id had ended by a position.
type endMark struct {
	before origin.XID
	by     wal.LSN
	at     clock.Instant
}

// After markInterval the nodes have normally applied a mark's position. Ids cannot wrap around within markLife.
const markInterval, markLife = 2 * time.Second, time.Minute

// observe takes the primary's next sample.
func (e *ended) observe(now clock.Instant, s *origin.Sample) {
	mark := endMark{before: s.Snapshot.Next, by: s.After, at: now}
	if s.OldestWriter != 0 && s.OldestWriter.Before(mark.before) {
		mark.before = s.OldestWriter
	}
	if s.Connection != e.connection || !s.History.Equal(e.history) {
		*e = ended{connection: s.Connection, history: s.History, older: mark, newer: mark}
	} else if now.Sub(e.newer.at) > markInterval {
		e.older, e.newer = e.newer, mark
	}
	e.flushed = s.Held
}

// since returns a position by which a fill's row had been written, or zero.
func (e *ended) since(now clock.Instant, g *grant) wal.LSN {
	mark, writer := e.older, g.fill.Writer
	sameLog := g.terms.System == e.history.System && g.terms.Timeline == e.history.Timeline
	holds := sameLog && mark.by <= e.flushed && now.Sub(mark.at) < markLife
	if holds && writer != 0 && writer.Before(mark.before) {
		return mark.by
	}
	return 0
}
