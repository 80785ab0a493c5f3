package rollout

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/token"
)

// To a primary, its own crash looks like that of a restored copy. Nodes tell the two apart by watching. While none
// is there to watch, the database records each witness, as it does a writer's token.

// recordInterval spaces a process's records on one primary, since each takes a transaction id and a flush.
const recordInterval = 10 * time.Millisecond

var errNoRecord = errors.New("its role or server can record nothing")

// askRecord returns the position that is now recorded.
func (p *primary) askRecord(ctx context.Context) (token.Part, error) {
	time.Sleep(recordInterval - time.Since(p.recordedAt))
	p.recordedAt = time.Now()
	var text string
	if err := p.ask(ctx, "SELECT freshet.token()", &text); err != nil {
		return token.Part{}, err
	}
	parts, _ := token.Parse(nil, []byte(text)) // A malformed one has no record.
	if i := slices.IndexFunc(parts, func(part token.Part) bool { return part.Recorded() }); i >= 0 {
		return parts[i], nil
	}
	return token.Part{}, errNoRecord
}

// record covers an answer of the primary. Without it a crash only brings a needless report, so no read fails for it.
func (p *primary) record(ctx context.Context, of run) {
	if p.recording.failed.Load() || p.recording.overdue() {
		p.recording.join(ctx, time.Now().Add(-bound))
		return
	}
	ctx, cancel := context.WithTimeout(ctx, spare(ctx, shortWait))
	defer cancel()
	_, _ = p.recording.since(ctx, of.at)
}
