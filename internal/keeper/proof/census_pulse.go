package proof

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A connection outlives its standby, or the link to it, until wal_sender_timeout. Its slot shows that sooner.

// silenceLimit is how long a standby may confirm nothing while there is log to confirm.
const silenceLimit = time.Second

// pulse is a connection with its signs of life.
type pulse struct {
	protocol.Connection
	neverPromoted bool
	flushed       wal.LSN
	// owesSince is since when it has been behind and has confirmed nothing, or zero. silent says that this is too long.
	owesSince clock.Instant
	silent    bool
	// moved says that it has confirmed more log since watchedAt.
	watchedAt clock.Instant
	moved     bool
	// prompt says that it has confirmed part of a segment, which tools that archive the log do not. So it owes more at a segment's end too.
	prompt bool
}

func (p *pulse) watchFrom(now clock.Instant) { p.watchedAt, p.moved = now, false }

// lively reports whether it has confirmed log, or has none to confirm.
func (p *pulse) lively() bool { return !p.silent && (p.moved || p.owesSince == 0) }

// takePulses returns those of a member's standbys, given the ones from its answer before.
func takePulses(before []pulse, sent clock.Instant, sample *origin.Sample) []pulse {
	pulses := make([]pulse, len(sample.Standbys))
	for i, standby := range sample.Standbys {
		p := pulse{Connection: protocol.Connection{PID: standby.PID, Booted: sample.Booted, Name: standby.Name, Slot: standby.Slot}, flushed: standby.Flushed, watchedAt: sent}
		if j := slices.IndexFunc(before, func(old pulse) bool { return old.Connection == p.Connection }); j >= 0 {
			p = before[j]
		}
		// A slot that is behind may stand where it was before this connection.
		whole := standby.Flushed%wal.SmallestSegment == 0
		p.prompt = p.prompt || !whole && (p.flushed != standby.Flushed || p.flushed >= sample.Held)
		if p.flushed != standby.Flushed {
			p.flushed, p.moved, p.owesSince = standby.Flushed, true, 0
		}
		if p.flushed >= sample.Held || p.flushed == 0 || whole && !p.prompt {
			p.owesSince = 0
		} else if p.owesSince == 0 {
			p.owesSince = sent
		}
		p.neverPromoted, p.silent = standby.NeverPromoted, p.owesSince != 0 && sent.Sub(p.owesSince) >= silenceLimit
		pulses[i] = p
	}
	return pulses
}
