package keeper

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// A keeper that stalls twice within relapse, as one does under a CPU quota, will likely stall again. If nodes turned from
// it at each silence and back at each answer, reads would wait out every stall. So it asks them to prefer the other
// keeper for a while, and for twice as long each time that it happens again. The keeper decides this itself so that
// all nodes agree: two that prefer different keepers would have every key filled twice.
const (
	relapse                   = time.Second
	shortestShun, longestShun = 2 * time.Second, 32 * time.Second
	// A stall is a Step that comes over stall late. One is due every paceCheck while nodes want fills,
	// and while they keep away, or a keeper could miss its stalls and seem to have mended.
	stall     = 15 * time.Millisecond
	paceCheck = 10 * time.Millisecond
)

// stalls is a keeper's record of its own stalls.
type stalls struct {
	// recurring says that nodes should prefer the other keeper.
	recurring bool
	// mendsAt is shun after the last of them.
	mendsAt clock.Instant
	shun    time.Duration
	// wantedAt is when a node last asked for a fill, and the next Step is expected by due.
	wantedAt, due clock.Instant
}

// judge takes the time of a Step.
func (f *stalls) judge(now clock.Instant) {
	f.recurring = f.recurring && now < f.mendsAt
	if f.due == 0 || now.Sub(f.due) <= stall {
		return
	}
	if f.mendsAt == 0 || now.Sub(f.mendsAt) > relapse {
		f.shun = 0
	} else if !f.recurring {
		f.recurring, f.shun = true, min(max(shortestShun, 2*f.shun), longestShun)
	}
	f.mendsAt = now.Add(f.shun)
}

// expect returns when the next Step is due, given when the keeper's other work needs one.
func (f *stalls) expect(now, wake clock.Instant) clock.Instant {
	if f.recurring || f.wantedAt != 0 && now.Sub(f.wantedAt) < relapse {
		wake = min(wake, now.Next(paceCheck))
	}
	f.due = max(now, wake)
	return wake
}
