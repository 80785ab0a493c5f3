package proof

import (
	"cmp"
	"slices"
	"strings"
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
	neverPromoted, backup bool
	// Its server last answered without it at absentAt, if ever. It has been watched since shownAt.
	absentAt, shownAt clock.Instant
	// A probe that cannot see how far it has flushed shows zero, so furthest is the most that any has shown.
	flushed, furthest wal.LSN
	// owesSince is since when it has been behind and has confirmed nothing, or zero. silent says that this is too long.
	owesSince clock.Instant
	silent    bool
	// moved says that it has confirmed more log since shownAt.
	moved bool
}

// watchFrom forgets what it has confirmed, and gives it its time to be tied anew.
func (p *pulse) watchFrom(at clock.Instant) { p.shownAt, p.moved = at, false }

// tool reports whether it is a backup tool's, which is no server and feeds none.
func (p *pulse) tool() bool {
	return p.backup || p.neverPromoted && !strings.Contains(p.Name, origin.NeverPromotedName)
}

// lively reports whether it has confirmed log, or has none to confirm.
func (p *pulse) lively() bool { return !p.silent && (p.moved || p.owesSince == 0) }

func findPulse(pulses []*pulse, c protocol.Connection) *pulse {
	if i := slices.IndexFunc(pulses, func(p *pulse) bool { return p.Is(c) }); i >= 0 {
		return pulses[i]
	}
	return nil
}

// takePulses takes a member's next answer, and reports whether a connection has ended.
func (a *attachment) takePulses(sent, received clock.Instant, sample *origin.Sample) (ended bool) {
	pulses, kept := make([]*pulse, len(sample.Standbys)), 0
	for i, standby := range sample.Standbys {
		connection := protocol.Connection{PID: standby.PID, Booted: sample.Booted, Name: standby.Name}
		p := findPulse(a.pulses, connection)
		if p == nil {
			p = &pulse{Connection: connection, flushed: standby.Flushed, absentAt: a.sent, shownAt: received}
		} else {
			kept++
		}
		if p.flushed != standby.Flushed {
			p.flushed, p.owesSince = standby.Flushed, 0
		}
		p.moved = p.moved || p.furthest != 0 && p.flushed > p.furthest && sent >= p.shownAt
		p.furthest = max(p.furthest, p.flushed)
		if p.flushed >= sample.Held || p.flushed == 0 {
			p.owesSince = 0
		} else if p.owesSince == 0 {
			p.owesSince = sent
		}
		p.Slot, p.neverPromoted, p.backup = cmp.Or(standby.Slot, p.Slot), standby.NeverPromoted, standby.Backup
		p.silent = p.owesSince != 0 && sent.Sub(p.owesSince) >= silenceLimit
		pulses[i] = p
	}
	ended, a.pulses = kept < len(a.pulses), pulses
	return ended
}
